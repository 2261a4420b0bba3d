package larkspur.client;

import java.util.UUID;

/** Makes keys for {@link OrderClient#place}. */
public final class IdempotencyKeys {
    private static final long VERSION_7 = 0x7000;
    private static final long RANDOM_BITS = 0xfff;

    private IdempotencyKeys() {}

    /**
     * A new UUIDv7. It holds the time, so a cluster that has forgotten it refuses a repeat, where any other key would make a second
     * order. Store it with the purchase before you first send it.
     */
    public static String next() {
        UUID random = UUID.randomUUID();
        long high = System.currentTimeMillis() << 16 | VERSION_7 | (random.getMostSignificantBits() & RANDOM_BITS);
        return new UUID(high, random.getLeastSignificantBits()).toString();
    }
}
