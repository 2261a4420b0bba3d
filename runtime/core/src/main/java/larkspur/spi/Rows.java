package larkspur.spi;

import com.google.protobuf.ByteString;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** One service's tables, each sorted by key. {@link Table} is the handier way to them. */
public interface Rows {
    <M> @Nullable M get(Table<M> table, ByteString key);

    /** Visits rows in order, up to but excluding {@code to}, until the visitor returns false. The visitor must not write. */
    <M> void scan(Table<M> table, ByteString from, ByteString to, BiPredicate<ByteString, M> visitor);

    /** Writes a row that is known to be absent, which makes it cheap to delete soon after. */
    <M> void insert(Table<M> table, ByteString key, M row);

    <M> void put(Table<M> table, ByteString key, M row);

    void delete(Table<?> table, ByteString key);

    void deleteRange(Table<?> table, ByteString from, ByteString to);
}
