package larkspur.spi;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/**
 * Writes a record's fields one after another, with no names, into a buffer that is used again and again.
 *
 * <p>Each field has a bit, which says whether its value follows. It doesn't if it is the usual one: zero, empty, or whatever writer and
 * reader both name. Eight bits share a byte, which lies where the first of them is needed.
 */
public final class RecordWriter {
    private static final int LONGEST_NUMBER_BYTES = 10;
    private static final int FULL = 1 << Byte.SIZE;

    private byte[] bytes = new byte[256];
    private int end;
    private int bitsAt;
    private int nextBit = FULL;

    public RecordWriter clear() {
        end = 0;
        nextBit = FULL;
        return this;
    }

    public int size() {
        return end;
    }

    public RecordWriter flag(boolean flag) {
        if (nextBit == FULL) {
            beginBits();
        }
        if (flag) {
            bytes[bitsAt] |= (byte) nextBit;
        }
        nextBit <<= 1;
        return this;
    }

    public RecordWriter number(long number) {
        return number(number, 0);
    }

    public RecordWriter number(long number, long usual) {
        return number == usual ? flag(false) : flag(true).putNumber(number);
    }

    public RecordWriter bytes(ByteString value) {
        return value.isEmpty() ? flag(false) : flag(true).putBytes(value);
    }

    public RecordWriter bytes(ByteString value, ByteString usual) {
        return value.equals(usual) ? flag(false) : flag(true).putBytes(value);
    }

    public RecordWriter text(String text) {
        return text(text, "");
    }

    public RecordWriter text(String text, String usual) {
        return text.equals(usual) ? flag(false) : flag(true).putText(text);
    }

    private void beginBits() {
        reserve(1);
        bitsAt = end++;
        bytes[bitsAt] = 0;
        nextBit = 1;
    }

    /** A varint, as in Protocol Buffers. */
    private RecordWriter putNumber(long number) {
        reserve(LONGEST_NUMBER_BYTES);
        long rest = number;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            bytes[end++] = (byte) (rest | 0x80);
        }
        bytes[end++] = (byte) rest;
        return this;
    }

    private RecordWriter putBytes(ByteString value) {
        int size = value.size();
        putNumber(size).reserve(size);
        value.copyTo(bytes, end);
        end += size;
        return this;
    }

    private RecordWriter putText(String text) {
        int start = end;
        putNumber(text.length()).reserve(text.length());
        // Nearly all text is ASCII, which is its own encoding.
        for (int index = 0; index < text.length(); index++) {
            char letter = text.charAt(index);
            if (letter > Byte.MAX_VALUE) {
                end = start;
                return putBytes(ByteString.copyFromUtf8(text));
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
