package larkspur.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * A row's key, whose first byte names its table. {@link ByteString} would not do: it compares a byte at a time, and its
 * hash collides on counters and on ids that somebody has chosen to.
 */
public final class Key implements Comparable<Key> {
    static final int TABLES = 256;
    /** A scan whose bounds share this many bytes, as a customer's orders do, looks only where there are such keys. */
    static final int PREFIX_BYTES = 5;

    /** A table's byte and an int. Two keys of this length in one table are equal if their hashes are. */
    static final int SHORT_BYTES = 1 + Integer.BYTES;

    /** Secret, so that nobody can choose keys that collide. No result depends on it, so simulations still repeat. */
    private static final long SEED = new SecureRandom().nextLong();

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private final byte[] bytes;
    /** Zero until it is first needed. */
    private int hash;

    /** Keeps the array. */
    Key(byte[] bytes) {
        requireTable(bytes.length);
        this.bytes = bytes;
    }

    static void requireTable(int length) {
        if (length == 0) {
            throw new IllegalArgumentException("A key needs at least the byte that names its table");
        }
    }

    static int tableOf(ByteString key) {
        requireTable(key.size());
        return Byte.toUnsignedInt(key.byteAt(0));
    }

    static int hash(byte[] bytes, int from, int to) {
        return to - from == SHORT_BYTES
                ? permute((int) INT.get(bytes, from + 1))
                : Long.hashCode(hash(SEED, bytes, from, to));
    }

    /** Each step can be undone, so no two numbers have the same result. */
    private static int permute(int number) {
        int mixed = (number ^ (int) SEED) * (int) GOLDEN_RATIO;
        mixed = (mixed ^ mixed >>> Short.SIZE ^ (int) (SEED >>> Integer.SIZE)) * (int) GOLDEN_RATIO;
        return mixed ^ mixed >>> Short.SIZE;
    }

    /** Sorted files' filters use it too, so it is part of the stored format. */
    static long hash(long seed, byte[] bytes, int from, int to) {
        long hash = mix(seed + (to - from));
        long last = 0;
        if (to - from < Long.BYTES) {
            for (int at = from; at < to; at++) {
                last = (last | Byte.toUnsignedLong(bytes[at])) << Byte.SIZE;
            }
        } else {
            for (int at = from; at < to - Long.BYTES; at += Long.BYTES) {
                hash = mix(hash ^ (long) WORD.get(bytes, at));
            }
            // It may overlap the word before.
            last = (long) WORD.get(bytes, to - Long.BYTES);
        }
        return mix(hash ^ last);
    }

    /** A key's first eight bytes, as a number. Keys whose heads differ are in the order of their heads. */
    static long head(byte[] bytes, int from, int to) {
        long head = 0;
        if (to - from >= Long.BYTES) {
            head = (long) WORD.get(bytes, from);
        } else {
            for (int at = from; at < to; at++) {
                head |= Byte.toUnsignedLong(bytes[at]) << (Long.SIZE - Byte.SIZE * (at - from + 1));
            }
        }
        return head ^ Long.MIN_VALUE;
    }

    long head() {
        return head(bytes, 0, bytes.length);
    }

    static long mix(long word) {
        return word * GOLDEN_RATIO ^ Math.unsignedMultiplyHigh(word, GOLDEN_RATIO);
    }

    public static Key of(ByteString bytes) {
        return new Key(bytes.toByteArray());
    }

    /** Before all keys of the table, and after those of the one before. */
    static Key startOf(int table) {
        return new Key(new byte[] {(byte) table});
    }

    static Key in(int table, ByteString rest) {
        byte[] bytes = new byte[1 + rest.size()];
        bytes[0] = (byte) table;
        rest.copyTo(bytes, 1);
        return new Key(bytes);
    }

    /** Without its table's byte. */
    ByteString inTable() {
        return UnsafeByteOperations.unsafeWrap(bytes, 1, bytes.length - 1);
    }

    public ByteString toByteString() {
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    byte[] bytes() {
        return bytes;
    }

    int table() {
        return Byte.toUnsignedInt(bytes[0]);
    }

    boolean sharesPrefix(Key other) {
        return Math.min(bytes.length, other.bytes.length) >= PREFIX_BYTES
                && Arrays.equals(bytes, 0, PREFIX_BYTES, other.bytes, 0, PREFIX_BYTES);
    }

    /** The bytes of the prefix that follow the table's, as a number. A table's keys whose prefixes differ are in their order. */
    int prefix() {
        return prefix(bytes, 0, bytes.length);
    }

    static int prefix(byte[] bytes, int at, int keyLength) {
        return (int) (head(bytes, at + 1, at + keyLength) >> Integer.SIZE);
    }

    boolean isBefore(Key other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(Key other) {
        return Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Key key && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        if (hash == 0) {
            hash = hash(bytes, 0, bytes.length);
        }
        return hash;
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes);
    }
}
