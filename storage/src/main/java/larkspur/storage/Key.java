package larkspur.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * A row's key, whose first byte names its table. {@link ByteString} would not do: it compares a byte at a time, its hash
 * collides on counters, and a hash map can't defend itself against keys that are not comparable.
 */
public final class Key implements Comparable<Key> {
    static final int TABLES = 256;

    private final byte[] bytes;
    private final int hash;

    /** Keeps the array. */
    Key(byte[] bytes) {
        if (bytes.length == 0) {
            throw new IllegalArgumentException("A key needs at least the byte that names its table");
        }
        this.bytes = bytes;
        this.hash = Checksum.of(bytes);
    }

    public static Key of(ByteString bytes) {
        return new Key(bytes.toByteArray());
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
        return hash;
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes);
    }
}
