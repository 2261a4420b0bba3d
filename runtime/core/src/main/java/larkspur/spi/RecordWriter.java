package larkspur.spi;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/**
 * Writes a record's fields one after another, with no names, into a buffer that is used again and again. Each takes at least a byte, so a
 * record with rare fields begins with a number whose bits say which of them follow.
 */
public final class RecordWriter {
    private static final int LONGEST_NUMBER_BYTES = 10;

    private byte[] bytes;
    private int end;

    public RecordWriter() {
        this(256);
    }

    public RecordWriter(int expectedBytes) {
        this.bytes = new byte[expectedBytes];
    }

    public RecordWriter clear() {
        end = 0;
        return this;
    }

    public int size() {
        return end;
    }

    public RecordWriter flag(boolean flag) {
        return number(flag ? 1 : 0);
    }

    /** A varint, as in Protocol Buffers. */
    public RecordWriter number(long number) {
        reserve(LONGEST_NUMBER_BYTES);
        int at = end;
        long rest = number;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            bytes[at++] = (byte) (rest | 0x80);
        }
        bytes[at] = (byte) rest;
        end = at + 1;
        return this;
    }

    public RecordWriter bytes(ByteString value) {
        return number(value.size()).append(value);
    }

    /** Writes the other's fields as bytes, so that a reader can pass over them. */
    public RecordWriter nested(RecordWriter other) {
        return bytes(other.bytes, other.end);
    }

    public RecordWriter text(String text) {
        byte[] encoded = text.getBytes(UTF_8);
        return bytes(encoded, encoded.length);
    }

    private RecordWriter bytes(byte[] source, int length) {
        number(length).reserve(length);
        System.arraycopy(source, 0, bytes, end, length);
        end += length;
        return this;
    }

    /** Adds fields that are encoded already. */
    public RecordWriter append(ByteString fields) {
        int size = fields.size();
        reserve(size);
        fields.copyTo(bytes, end);
        end += size;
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
