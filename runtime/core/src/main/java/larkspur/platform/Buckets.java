package larkspur.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.zip.CRC32;

/** The routing rule: a customer hashes to a bucket, and a shard is a range of buckets. */
public final class Buckets {
    public static final int COUNT = 1 << 16;

    private Buckets() {}

    /** The low 16 bits of the id's CRC-32, which every language has. */
    public static int of(String customer) {
        return hashOf(customer.getBytes(UTF_8)) & (COUNT - 1);
    }

    /** The whole CRC-32, of which the bucket is a part. */
    public static int hashOf(byte[] customerUtf8) {
        CRC32 crc = new CRC32();
        crc.update(customerUtf8);
        return (int) crc.getValue();
    }

    /** The shard's first bucket, or {@link #COUNT} for the one after the last. */
    public static int firstOf(int shard, int shards) {
        return (int) Math.ceilDiv((long) shard * COUNT, shards);
    }

    public static int shardOf(int bucket, int shards) {
        return (int) ((long) bucket * shards / COUNT);
    }
}
