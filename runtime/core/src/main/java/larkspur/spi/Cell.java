package larkspur.spi;

import com.google.protobuf.ByteString;
import java.util.function.Predicate;

/** A table of one row. A leader keeps it decoded, and stores it once for each entry however many transactions change it. */
public final class Cell<M> {
    private final Table<M> table;

    /** Named as a {@link Table} is. It holds {@code empty} until it is set. */
    public Cell(char name, M empty) {
        this(name, Codec.ofMessage(empty));
    }

    public Cell(char name, Codec<M> codec) {
        this.table = new Table<>(name, null, true, false, codec);
    }

    public M get(Rows rows) {
        return table.getOrEmpty(rows, ByteString.EMPTY);
    }

    public void set(Rows rows, M row) {
        table.put(rows, ByteString.EMPTY, row);
    }

    /** See {@link Transaction#awaitChange}. */
    public void awaitChange(Transaction tx, Predicate<M> matters) {
        tx.awaitChange(table, ByteString.EMPTY, matters);
    }
}
