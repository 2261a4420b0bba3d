package larkspur.spi;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;

/** Reads what a {@link RecordWriter} wrote. Every method throws {@link UnreadableException} if the record has ended. */
public final class RecordReader {
    /** The format in which this version writes records. Format 1 was release 0.2.0's, 2 was 0.3.0's, and 3 and 4 those of builds after it. */
    public static final int FORMAT = 5;

    /** In this format each field has a bit, which says whether its value follows or is the usual one. Eight bits share a byte. */
    private static final int WITH_BITS = 3;

    private final CodedInputStream in;
    private final int format;
    private final int size;

    /** Those that have yet to be read of the latest byte of bits, below a 1. */
    private int bits;

    public RecordReader(ByteString record) {
        this(record, FORMAT);
    }

    public RecordReader(ByteString record, int format) {
        this.in = record.newCodedInput();
        this.format = format;
        this.size = record.size();
    }

    /** Fields have no names, so their reader must know which ones an earlier format lacks. */
    public int format() {
        return format;
    }

    public boolean hasMore() {
        return in.getTotalBytesRead() < size;
    }

    public long number() {
        return number(0);
    }

    public long number(long usual) {
        try {
            return hasValue() ? in.readRawVarint64() : usual;
        } catch (IOException e) {
            throw ended();
        }
    }

    public int count() {
        return Math.toIntExact(number());
    }

    /** Passes over so many numbers. */
    public void skip(int numbers) {
        for (int index = 0; index < numbers; index++) {
            number();
        }
    }

    public boolean flag() {
        if (format != WITH_BITS) {
            return number() != 0;
        }
        try {
            bits = bits > 1 ? bits : Byte.toUnsignedInt(in.readRawByte()) | 1 << Byte.SIZE;
        } catch (IOException e) {
            throw ended();
        }
        boolean flag = (bits & 1) != 0;
        bits >>= 1;
        return flag;
    }

    public ByteString bytes() {
        return bytes(ByteString.EMPTY);
    }

    public ByteString bytes(ByteString usual) {
        try {
            return hasValue() ? in.readBytes() : usual;
        } catch (IOException e) {
            throw ended();
        }
    }

    public String text() {
        return text("");
    }

    public String text(String usual) {
        return bytes(ByteString.copyFromUtf8(usual)).toStringUtf8();
    }

    private boolean hasValue() {
        return format != WITH_BITS || flag();
    }

    private static UnreadableException ended() {
        return new UnreadableException("a record ends too soon");
    }
}
