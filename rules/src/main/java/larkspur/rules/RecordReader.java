package larkspur.rules;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;

/** Reads what a {@link RecordWriter} wrote. Every method throws {@link UnreadableException} if the record has ended. */
public final class RecordReader {
    private final CodedInputStream in;

    public RecordReader(ByteString record) {
        this.in = record.newCodedInput();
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
