package larkspur.spi;

import com.google.protobuf.ByteString;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Rows of one type in a service's store. */
public final class Table<M> {
    /** No key starts with this many 0xFF. */
    private static final ByteString END = Bytes.of(-1, -1);

    private final char name;
    private final @Nullable ByteString section;
    private final boolean single;
    private final boolean lenient;
    private final M empty;
    private final Codec<M> codec;

    /**
     * A table of Protocol Buffers messages.
     *
     * @param name is stored in every key. Services use small letters, and the runtime uses capitals
     * @param empty the message's default instance
     */
    public Table(char name, M empty) {
        this(name, null, false, false, Codec.ofMessage(empty));
    }

    Table(char name, @Nullable ByteString section, boolean single, boolean lenient, Codec<M> codec) {
        this.lenient = lenient;
        this.name = name;
        this.section = section;
        this.single = single;
        this.empty = codec.decode(ByteString.EMPTY);
        this.codec = codec;
    }

    /** The same table with its rows as they are stored, for a caller that can't afford to make their messages. */
    public Table<ByteString> encoded() {
        return new Table<>(name, section, false, false, Codec.BYTES);
    }

    /** The same table, in which a row that can't be decoded reads as empty. So a scan can go on past it. */
    public Table<M> lenient() {
        return new Table<>(name, section, single, true, codec);
    }

    /** A table whose keys begin with a second letter. Such tables can share their first with each other, and with a {@link Cell}. */
    public Table<M> inSection(char letter) {
        return new Table<>(name, Bytes.ofByte(letter), single, lenient, codec);
    }

    public char name() {
        return name;
    }

    /** Whether it is a {@link Cell}'s. */
    public boolean isSingle() {
        return single;
    }

    public ByteString encode(M row) {
        return codec.encode(row);
    }

    /** A row that was written through this table, or through another view of it. */
    @SuppressWarnings("unchecked") // One codec has one type.
    public <O> M rowFrom(Table<O> view, O row) {
        return codec.equals(view.codec) ? (M) row : decode(view.encode(row));
    }

    public M decode(ByteString value) {
        try {
            return codec.decode(value);
        } catch (UnreadableException e) {
            if (lenient) {
                return empty;
            }
            throw e;
        }
    }

    public @Nullable M get(Rows rows, ByteString key) {
        return rows.get(this, locate(key));
    }

    public M getOrEmpty(Rows rows, ByteString key) {
        M row = get(rows, key);
        return row == null ? empty : row;
    }

    /** See {@link Rows#insert}. */
    public void insert(Rows rows, ByteString key, M row) {
        rows.insert(this, locate(key), row);
    }

    public void put(Rows rows, ByteString key, M row) {
        rows.put(this, locate(key), row);
    }

    public void delete(Rows rows, ByteString key) {
        rows.delete(this, locate(key));
    }

    void deleteRange(Rows rows, ByteString from, ByteString to) {
        rows.deleteRange(this, locate(from), locate(to));
    }

    public void deleteAll(Rows rows, ByteString prefix) {
        rows.deleteRange(this, locate(prefix), locate(endOf(prefix)));
    }

    /** Visits the rows whose keys have the prefix and are not below {@code from}, until the visitor returns false. */
    public void scan(Rows rows, ByteString prefix, ByteString from, BiPredicate<ByteString, M> visitor) {
        ByteString start = Bytes.compare(from, prefix) > 0 ? from : prefix;
        ByteString stop = endOf(prefix);
        if (Bytes.compare(start, stop) < 0) {
            rows.scan(
                    this,
                    locate(start),
                    locate(stop),
                    section == null ? visitor : (key, row) -> visitor.test(key.substring(1), row));
        }
    }

    private ByteString locate(ByteString key) {
        return section == null ? key : section.concat(key);
    }

    private static ByteString endOf(ByteString prefix) {
        return prefix.isEmpty() ? END : Bytes.after(prefix);
    }
}
