package larkspur.spi;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;

/** Reads what a {@link RecordBuffer} wrote. Every method throws {@link UnreadableException} if the record has ended. */
public final class RecordReader {
    /** The format in which this version writes records. Format 1 was release 0.2.0's, and 2 was 0.3.0's. */
    public static final int FORMAT = 3;

    private final CodedInputStream in;
    private final int format;
    private final int size;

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
        try {
            return in.readRawVarint64();
        } catch (IOException e) {
            throw new UnreadableException("a record ends too soon");
        }
    }

    public int count() {
        return Math.toIntExact(number());
    }

    /** Passes over so many numbers or flags. */
    public void skip(int numbers) {
        for (int index = 0; index < numbers; index++) {
            number();
        }
    }

    public boolean flag() {
        return number() != 0;
    }

    public ByteString bytes() {
        try {
            return in.readBytes();
        } catch (IOException e) {
            throw new UnreadableException("a record ends too soon");
        }
    }

    public String text() {
        return bytes().toStringUtf8();
    }
}
