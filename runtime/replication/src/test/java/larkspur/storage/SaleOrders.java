package larkspur.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/** The keys of one shard's orders, by an order's number, with customers drawn as the {@code flash} workload draws them. */
final class SaleOrders {
    static final int PAGE = 20;

    private static final int SHARDS = 24;
    private static final int CUSTOMERS = 40_000_000 / SHARDS;
    private static final int HOT_ACCOUNTS = 100 / SHARDS;

    private final SplittableRandom noise = new SplittableRandom(2);

    Key idempotencyKey(int order) {
        SplittableRandom random = new SplittableRandom(~order);
        return new Key(ByteBuffer.allocate(17)
                .put((byte) 'k')
                .putShort((short) random.nextInt(65_536 / SHARDS))
                .putShort((short) random.nextInt())
                .putInt(random.nextInt())
                .putLong(random.nextLong())
                .array());
    }

    Key orderKey(int order) {
        return new Key(
                customerOf(order, Long.BYTES).putLong(~(order * 1_000_003L)).array());
    }

    /** What the keys of the order's customer begin with. */
    Key listStart(int order) {
        return new Key(customerOf(order, 0).array());
    }

    /** The fixed bytes stand for what compression removes. */
    ByteString value(int randomBytes, int fixedBytes) {
        ByteBuffer value = ByteBuffer.allocate(randomBytes + fixedBytes);
        for (int at = 0; at < randomBytes; at += Integer.BYTES) {
            value.putInt(noise.nextInt());
        }
        return UnsafeByteOperations.unsafeWrap(value.array());
    }

    private static ByteBuffer customerOf(int order, int moreBytes) {
        SplittableRandom random = new SplittableRandom(order);
        // The square of a uniform number follows Zipf's law with an exponent of a half.
        double uniform = random.nextDouble();
        int customer = random.nextInt(100) == 0 ? random.nextInt(HOT_ACCOUNTS) : (int) (uniform * uniform * CUSTOMERS);
        SplittableRandom hash = new SplittableRandom(customer);
        byte[] name = ("customer-" + customer + "\0").getBytes(US_ASCII);
        return ByteBuffer.allocate(Key.PREFIX_BYTES + name.length + moreBytes)
                .put((byte) 'o')
                .putShort((short) hash.nextInt(65_536 / SHARDS))
                .putShort((short) hash.nextInt())
                .put(name);
    }
}
