package larkspur.spi;

import com.google.protobuf.ByteString;

/**
 * Takes a record's fields one after another, with no names. Only the fields that differ from the record's last version are logged, and
 * they are compared by position. So put a list that grows at the end.
 */
public interface RecordWriter {
    RecordWriter number(long number);

    RecordWriter bytes(ByteString value);

    RecordWriter text(String text);

    default RecordWriter flag(boolean flag) {
        return number(flag ? 1 : 0);
    }
}
