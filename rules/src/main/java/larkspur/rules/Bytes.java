package larkspur.rules;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;

/** Builds keys that sort as their parts do, and decodes values. */
public final class Bytes {
    private Bytes() {}

    /** Big-endian, so that numbers which are not negative sort by size. */
    public static ByteString of(long number) {
        return UnsafeByteOperations.unsafeWrap(
                ByteBuffer.allocate(Long.BYTES).putLong(number).array());
    }

    public static ByteString of(long first, long second) {
        return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(first)
                .putLong(second)
                .array());
    }

    public static ByteString ofByte(int value) {
        return UnsafeByteOperations.unsafeWrap(new byte[] {(byte) value});
    }

    public static long longAt(ByteString bytes, int offset) {
        long number = 0;
        for (int i = 0; i < Long.BYTES; i++) {
            number = number << Byte.SIZE | Byte.toUnsignedLong(bytes.byteAt(offset + i));
        }
        return number;
    }

    /** The least key after all that start with the prefix, which must have a byte below 0xFF. */
    public static ByteString after(ByteString prefix) {
        int last = prefix.size() - 1;
        while (prefix.byteAt(last) == (byte) 0xFF) {
            last--;
        }
        return prefix.substring(0, last).concat(ofByte(prefix.byteAt(last) + 1));
    }

    /** The least key after this one. */
    public static ByteString next(ByteString key) {
        return key.concat(ofByte(0));
    }

    public static int compare(ByteString left, ByteString right) {
        return ByteString.unsignedLexicographicalComparator().compare(left, right);
    }

    public static <M> M decode(Parser<M> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new UnreadableException("can't be decoded: " + e.getMessage());
        }
    }
}
