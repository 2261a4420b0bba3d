package larkspur.spi;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Builds keys that sort as their parts do, and decodes values. */
public final class Bytes {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private Bytes() {}

    /** Big-endian, so that numbers which are not negative sort by size. */
    public static ByteString of(long number) {
        byte[] bytes = new byte[Long.BYTES];
        LONG.set(bytes, 0, number);
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    public static ByteString of(long first, long second) {
        return of(ByteString.EMPTY, first, second);
    }

    public static ByteString of(ByteString prefix, long first, long second) {
        byte[] bytes = new byte[prefix.size() + 2 * Long.BYTES];
        prefix.copyTo(bytes, 0);
        LONG.set(bytes, prefix.size(), first);
        LONG.set(bytes, prefix.size() + Long.BYTES, second);
        return UnsafeByteOperations.unsafeWrap(bytes);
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

    /** The result's fields of bytes are views of the input, and keep all of it in the heap. */
    public static <M> M decode(Parser<M> parser, ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        try {
            M message = parser.parseFrom(input);
            input.checkLastTagWas(0);
            return message;
        } catch (InvalidProtocolBufferException e) {
            throw new UnreadableException("can't be decoded: " + e.getMessage());
        }
    }
}
