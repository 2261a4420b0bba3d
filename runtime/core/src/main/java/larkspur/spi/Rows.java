package larkspur.spi;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** One service's tables, each sorted by key. {@link Table} is the handier way to them. */
public interface Rows {
    <M extends MessageLite> @Nullable M get(Table<M> table, ByteString key);

    /** The same row as it is stored, for a reader that can't afford to make the message. */
    default @Nullable ByteString getEncoded(Table<?> table, ByteString key) {
        MessageLite row = get(table, key);
        return row == null ? null : row.toByteString();
    }

    /** Visits rows in order, up to but excluding {@code to}, until the visitor returns false. The visitor must not write. */
    <M extends MessageLite> void scan(
            Table<M> table, ByteString from, ByteString to, BiPredicate<ByteString, M> visitor);

    /** Writes a row that is known to be absent, which makes it cheap to delete soon after. */
    <M extends MessageLite> void insert(Table<M> table, ByteString key, M row);

    <M extends MessageLite> void put(Table<M> table, ByteString key, M row);

    /** The same for a row that is encoded already. */
    default <M extends MessageLite> void putEncoded(Table<M> table, ByteString key, ByteString row) {
        put(table, key, table.decode(row));
    }

    void delete(Table<?> table, ByteString key);

    void deleteRange(Table<?> table, ByteString from, ByteString to);
}
