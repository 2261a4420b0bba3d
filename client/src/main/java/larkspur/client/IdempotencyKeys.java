package larkspur.client;

import java.security.SecureRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** Makes keys for orders, refunds and shipments. */
public final class IdempotencyKeys {
    private static final long VERSION_7 = 0x7000;
    private static final long RANDOM_BITS = 0xfff;
    private static final SecureRandom RANDOM = new SecureRandom();

    private IdempotencyKeys() {}

    /**
     * A new UUIDv7. It holds the time, so a cluster that has forgotten it refuses a repeat, where any other key would make a second
     * order. Store it with the purchase before you first send it.
     */
    public static String next() {
        return of(System.currentTimeMillis(), RANDOM);
    }

    /** The UUIDv7 with this time, in milliseconds since 1970, and random bits from this source. */
    public static String of(long millis, RandomGenerator random) {
        long high = millis << 16 | VERSION_7 | (random.nextLong() & RANDOM_BITS);
        // The first two bits name the variant of RFC 9562.
        return new UUID(high, Long.MIN_VALUE | random.nextLong() >>> 2).toString();
    }
}
