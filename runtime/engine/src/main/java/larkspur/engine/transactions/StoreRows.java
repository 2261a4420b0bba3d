package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import larkspur.replication.Store;
import larkspur.spi.Bytes;
import larkspur.spi.Rows;
import larkspur.spi.Table;
import org.jspecify.annotations.Nullable;

/** One service's tables in a Raft group, during one term. It can name no other service's. */
final class StoreRows implements Rows {
    /** Tables are named by ASCII letters. */
    private static final int NAMES = 128;

    private final Store store;
    private final int service;
    private final Runnable requestSeal;
    /** The rows of the {@linkplain larkspur.spi.Cell cells} that have been read or set, by name. */
    private final @Nullable Object[] cells = new Object[NAMES];

    private final List<Table<?>> changedCells = new ArrayList<>();
    private final Scratch scratch;

    StoreRows(Store store, int service, Runnable requestSeal, Scratch scratch) {
        this.scratch = scratch;
        this.store = store;
        this.service = service;
        this.requestSeal = requestSeal;
    }

    boolean hasChangedCells() {
        return !changedCells.isEmpty();
    }

    /** Writes the cells that have changed, into the entry that holds the rest of their transactions. */
    void seal() {
        changedCells.forEach(this::writeCell);
        changedCells.clear();
    }

    @Override
    @SuppressWarnings("unchecked") // Only a table's own type is kept for it.
    public <M> @Nullable M get(Table<M> table, ByteString key) {
        if (!table.isSingle()) {
            return read(table, key);
        }
        Object kept = cells[table.name()];
        return kept != null ? (M) kept : keep(table);
    }

    @Override
    public <M> void scan(Table<M> table, ByteString from, ByteString to, BiPredicate<ByteString, M> visitor) {
        store.scan(
                locate(table, from),
                locateEnd(table, to),
                (key, value) -> visitor.test(key.substring(1), table.decode(value)));
    }

    @Override
    public <M> void insert(Table<M> table, ByteString key, M row) {
        store.insert(locate(table, key), table.encode(row));
    }

    @Override
    public <M> void put(Table<M> table, ByteString key, M row) {
        if (table.isSingle()) {
            cells[table.name()] = row;
            if (!changedCells.contains(table)) {
                changedCells.add(table);
            }
            requestSeal.run();
        } else {
            store.put(locate(table, key), table.encode(row));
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

    private <M> void writeCell(Table<M> cell) {
        store.put(locate(cell, ByteString.EMPTY), cell.encode(cell.getOrEmpty(this, ByteString.EMPTY)));
    }

    private <M> M keep(Table<M> cell) {
        M row = cell.decode(Objects.requireNonNullElse(store.get(locate(cell, ByteString.EMPTY)), ByteString.EMPTY));
        cells[cell.name()] = row;
        return row;
    }

    private <M> @Nullable M read(Table<M> table, ByteString key) {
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
