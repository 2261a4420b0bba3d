package larkspur.spi;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/** Encodes fields as a {@link RecordReader} reads them, into a buffer that is used again and again. */
public final class RecordBuffer implements RecordWriter {
    private static final int LONGEST_NUMBER_BYTES = 10;

    private byte[] bytes = new byte[256];
    private int end;

    public RecordBuffer clear() {
        end = 0;
        return this;
    }

    /** A varint, as in Protocol Buffers. */
    @Override
    public RecordBuffer number(long number) {
        reserve(LONGEST_NUMBER_BYTES);
        long rest = number;
        int at = end;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            bytes[at++] = (byte) (rest | 0x80);
        }
        bytes[at] = (byte) rest;
        end = at + 1;
        return this;
    }

    public int size() {
        return end;
    }

    @Override
    public RecordBuffer bytes(ByteString value) {
        number(value.size()).reserve(value.size());
        value.copyTo(bytes, end);
        end += value.size();
        return this;
    }

    @Override
    public RecordBuffer text(String text) {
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
