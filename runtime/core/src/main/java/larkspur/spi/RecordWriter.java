package larkspur.spi;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/** Writes a record's fields one after another, with no names, into a buffer that is used again and again. */
public final class RecordWriter {
    private static final int LONGEST_NUMBER_BYTES = 10;

    private byte[] bytes = new byte[256];
    private int end;

    public RecordWriter clear() {
        end = 0;
        return this;
    }

    /** A varint, as in Protocol Buffers. */
    public RecordWriter number(long number) {
        reserve(LONGEST_NUMBER_BYTES);
        long rest = number;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            bytes[end++] = (byte) (rest | 0x80);
        }
        bytes[end++] = (byte) rest;
        return this;
    }

    public RecordWriter flag(boolean flag) {
        return number(flag ? 1 : 0);
    }

    public RecordWriter bytes(ByteString value) {
        number(value.size()).reserve(value.size());
        value.copyTo(bytes, end);
        end += value.size();
        return this;
    }

    public RecordWriter text(String text) {
        int start = end;
        number(text.length()).reserve(text.length());
        // Nearly all text is ASCII, which is its own encoding.
        for (int index = 0; index < text.length(); index++) {
            char letter = text.charAt(index);
            if (letter > Byte.MAX_VALUE) {
                end = start;
                return bytes(ByteString.copyFromUtf8(text));
            }
            bytes[end++] = (byte) letter;
        }
        return this;
    }

    /** Good until the next write. */
    public ByteString view() {
        return UnsafeByteOperations.unsafeWrap(bytes, 0, end);
    }

    private void reserve(int more) {
        if (more > bytes.length - end) {
            bytes = Arrays.copyOf(bytes, 2 * end + more);
        }
    }
}
