package larkspur.rules;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Rows of one type in a store. Keys here leave out the table's name. */
public final class Table<M extends MessageLite> {
    private final ByteString name;
    private final ByteString end;
    private final M empty;
    private final Parser<M> parser;

    /** The name is stored in every key. Services use small letters, and the runtime uses capitals. */
    @SuppressWarnings("unchecked") // A generated message's parser is of its own type.
    public Table(char name, M empty) {
        this.name = Bytes.ofByte(name);
        // Stores scan within one table, and no key starts with this many 0xFF.
        this.end = this.name.concat(Bytes.of(-1, -1));
        this.empty = empty;
        this.parser = (Parser<M>) empty.getParserForType();
    }

    /** The row's key in the store. */
    public ByteString locate(ByteString key) {
        return name.concat(key);
    }

    public @Nullable M get(Rows rows, ByteString key) {
        ByteString value = rows.get(locate(key));
        return value == null ? null : Bytes.decode(parser, value);
    }

    public M getOrEmpty(Rows rows, ByteString key) {
        M row = get(rows, key);
        return row == null ? empty : row;
    }

    /** See {@link Rows#insert}. */
    public void insert(Rows rows, ByteString key, M row) {
        rows.insert(locate(key), row.toByteString());
    }

    public void put(Rows rows, ByteString key, M row) {
        rows.put(locate(key), row.toByteString());
    }

    public void delete(Rows rows, ByteString key) {
        rows.delete(locate(key));
    }

    public void deleteAll(Rows rows, ByteString prefix) {
        rows.deleteRange(locate(prefix), endOf(prefix));
    }

    /** Visits the rows whose keys have the prefix and are not below {@code from}, until the visitor returns false. */
    public void scan(Rows rows, ByteString prefix, ByteString from, BiPredicate<ByteString, M> visitor) {
        scanBetween(rows, locate(Bytes.compare(from, prefix) > 0 ? from : prefix), endOf(prefix), visitor);
    }

    public void scanBelow(Rows rows, ByteString limit, BiPredicate<ByteString, M> visitor) {
        scanBetween(rows, name, locate(limit), visitor);
    }

    private void scanBetween(Rows rows, ByteString start, ByteString stop, BiPredicate<ByteString, M> visitor) {
        if (Bytes.compare(start, stop) < 0) {
            rows.scan(start, stop, (key, value) -> visitor.test(key.substring(1), Bytes.decode(parser, value)));
        }
    }

    private ByteString endOf(ByteString prefix) {
        return prefix.isEmpty() ? end : Bytes.after(locate(prefix));
    }
}
