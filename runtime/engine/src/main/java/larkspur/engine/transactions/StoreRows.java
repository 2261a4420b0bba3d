package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import larkspur.replication.Store;
import larkspur.spi.Bytes;
import larkspur.spi.Rows;
import larkspur.spi.Table;
import org.jspecify.annotations.Nullable;

/** One service's tables in a Raft group, during one term. It can name no other service's. */
final class StoreRows implements Rows {
    /** The row of a {@link larkspur.spi.Cell}. */
    private static final class Kept {
        final Table<?> table;

        @Nullable
        MessageLite row;

        boolean changed;

        Kept(Table<?> table, @Nullable MessageLite row) {
            this.table = table;
            this.row = row;
        }
    }

    private final Store store;
    private final int service;
    private final Runnable requestSeal;
    private final List<Kept> kept = new ArrayList<>();
    private final Scratch scratch;

    StoreRows(Store store, int service, Runnable requestSeal, Scratch scratch) {
        this.scratch = scratch;
        this.store = store;
        this.service = service;
        this.requestSeal = requestSeal;
    }

    boolean hasChangedCells() {
        return kept.stream().anyMatch(cell -> cell.changed);
    }

    /** Writes the cells that have changed, into the entry that holds the rest of their transactions. */
    void seal() {
        for (Kept cell : kept) {
            if (cell.changed && cell.row != null) {
                cell.changed = false;
                store.put(locate(cell.table, ByteString.EMPTY), scratch.value(cell.row));
            }
        }
    }

    @Override
    @SuppressWarnings("unchecked") // Only a table's own type is kept for it.
    public <M extends MessageLite> @Nullable M get(Table<M> table, ByteString key) {
        return table.isSingle() ? (M) keep(table).row : read(table, key);
    }

    @Override
    public <M extends MessageLite> void scan(
            Table<M> table, ByteString from, ByteString to, BiPredicate<ByteString, M> visitor) {
        store.scan(
                locate(table, from),
                locateEnd(table, to),
                (key, value) -> visitor.test(key.substring(1), table.decode(value)));
    }

    @Override
    public <M extends MessageLite> void insert(Table<M> table, ByteString key, M row) {
        store.insert(locate(table, key), scratch.value(row));
    }

    @Override
    public <M extends MessageLite> void put(Table<M> table, ByteString key, M row) {
        if (table.isSingle()) {
            Kept cell = keep(table);
            cell.row = row;
            cell.changed = true;
            requestSeal.run();
        } else {
            store.put(locate(table, key), scratch.value(row));
        }
    }

    @Override
    public void delete(Table<?> table, ByteString key) {
        store.delete(locate(table, key));
    }

    @Override
    public void deleteRange(Table<?> table, ByteString from, ByteString to) {
        store.deleteRange(locate(table, from), locateEnd(table, to));
    }

    private Kept keep(Table<?> table) {
        for (Kept cell : kept) {
            if (cell.table.name() == table.name()) {
                return cell;
            }
        }
        kept.add(new Kept(table, read(table, ByteString.EMPTY)));
        return kept.getLast();
    }

    private <M extends MessageLite> @Nullable M read(Table<M> table, ByteString key) {
        ByteString value = store.get(locate(table, key));
        return value == null ? null : table.decode(value);
    }

    private ByteString locate(Table<?> table, ByteString key) {
        return scratch.key(TableByte.of(service, table.name()), key);
    }

    private ByteString locateEnd(Table<?> table, ByteString key) {
        return Bytes.ofByte(TableByte.of(service, table.name())).concat(key);
    }
}
