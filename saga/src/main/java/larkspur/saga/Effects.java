package larkspur.saga;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import larkspur.rules.Notice;
import larkspur.rules.Rows;
import larkspur.rules.Table;
import larkspur.rules.Transaction;
import larkspur.rules.v1.Call;
import larkspur.rules.v1.Envelope;
import org.jspecify.annotations.Nullable;

/** What a rule has decided. None of it touches the store until the rule has returned, and then all joins one entry. */
final class Effects implements Transaction {
    /** A transaction's writes are a chain, which is cheaper to make and to search than any collection of so few. */
    private static final class Write<M extends MessageLite> {
        final Table<M> table;
        final ByteString key;
        /** Whether the store lacks the row, which only the transaction's first write to it knows. */
        final boolean fresh;

        /** Null deletes. */
        @Nullable
        M row;

        @Nullable
        Write<?> next;

        Write(Table<M> table, ByteString key, boolean fresh) {
            this.table = table;
            this.key = key;
            this.fresh = fresh;
        }

        Watchers.Row place() {
            return new Watchers.Row(table.name(), key);
        }

        void apply(Rows rows) {
            if (row == null) {
                rows.delete(table, key);
            } else if (fresh) {
                rows.insert(table, key, row);
            } else {
                rows.put(table, key, row);
            }
        }
    }

    /** Writes past this many, such as the deletes of a page of rows, are found by hashing. */
    private static final int FEW = 16;

    private final Reign reign;
    private @Nullable Write<?> firstWrite;
    private @Nullable Write<?> lastWrite;
    private int writes;
    private @Nullable Map<Watchers.Row, Write<?>> hashed;
    private List<Runnable> afterWrites = List.of();
    private List<Watchers.Interest> awaited = List.of();
    private long wallMillis = -1;

    Effects(Reign reign) {
        this.reign = reign;
    }

    void apply() {
        for (Write<?> write = firstWrite; write != null; write = write.next) {
            write.apply(reign.rows());
            reign.watchers().changed(write.table, write.key, write.row);
        }
        for (int index = 0; index < afterWrites.size(); index++) {
            afterWrites.get(index).run();
        }
    }

    /** The rows whose change the rule would rather wait for. */
    List<Watchers.Interest> awaited() {
        return awaited;
    }

    @Override
    public <M extends MessageLite> @Nullable M get(Table<M> table, ByteString key) {
        Write<M> write = find(table, key);
        return write == null ? reign.rows().get(table, key) : write.row;
    }

    @Override
    public <M extends MessageLite> void scan(
            Table<M> table, ByteString from, ByteString to, BiPredicate<ByteString, M> visitor) {
        reign.rows().scan(table, from, to, visitor);
    }

    @Override
    public <M extends MessageLite> void insert(Table<M> table, ByteString key, M row) {
        write(table, key, row, true);
    }

    @Override
    public <M extends MessageLite> void put(Table<M> table, ByteString key, M row) {
        write(table, key, row, false);
    }

    @Override
    public void delete(Table<?> table, ByteString key) {
        write(table, key, null, false);
    }

    @Override
    public void deleteRange(Table<?> table, ByteString from, ByteString to) {
        afterWrites = with(afterWrites, () -> reign.rows().deleteRange(table, from, to));
    }

    @Override
    public int shard() {
        return reign.id().shard();
    }

    @Override
    public void publish(Notice event) {
        afterWrites = with(afterWrites, () -> reign.outbox().add(event));
    }

    @Override
    public void call(Call call) {
        Dispatcher dispatcher = reign.dispatcher();
        dispatcher.check(call);
        afterWrites = with(afterWrites, () -> dispatcher.add(call));
    }

    @Override
    public void lookUp(Call call) {
        afterWrites = with(afterWrites, () -> reign.lookUps().add(call));
    }

    @Override
    public int incarnation() {
        return reign.header().incarnation();
    }

    @Override
    public List<Envelope> parked(ByteString subject) {
        return Inbox.parked(this, subject);
    }

    @Override
    public List<Envelope> takeParked(ByteString subject) {
        return Inbox.takeParked(this, subject);
    }

    @Override
    public void redeliver(Envelope event) {
        afterWrites = with(afterWrites, () -> reign.inbox().handleAgain(event, 0));
    }

    @Override
    @SuppressWarnings("unchecked") // It is shown only rows of this table.
    public <M extends MessageLite> void awaitChange(Table<M> table, ByteString key, Predicate<M> matters) {
        awaited = with(
                awaited, new Watchers.Interest(new Watchers.Row(table.name(), key), (Predicate<MessageLite>) matters));
    }

    @Override
    public long wallMillis() {
        if (wallMillis < 0) {
            wallMillis = reign.world().wallClock().millis();
        }
        return wallMillis;
    }

    @Override
    public long elapsedMillis() {
        return reign.elapsedMillis();
    }

    @Override
    public RandomGenerator random() {
        return reign.world().random();
    }

    private <M extends MessageLite> void write(Table<M> table, ByteString key, @Nullable M row, boolean fresh) {
        Write<M> write = find(table, key);
        if (write == null) {
            write = new Write<>(table, key, fresh);
            if (lastWrite == null) {
                firstWrite = write;
            } else {
                lastWrite.next = write;
            }
            lastWrite = write;
            if (hashed != null) {
                hashed.put(write.place(), write);
            } else if (++writes > FEW) {
                hashed = new HashMap<>();
                for (Write<?> each = firstWrite; each != null; each = each.next) {
                    hashed.put(each.place(), each);
                }
            }
        }
        write.row = row;
    }

    @SuppressWarnings("unchecked") // The write is to this table.
    private <M extends MessageLite> @Nullable Write<M> find(Table<M> table, ByteString key) {
        if (hashed != null) {
            return (Write<M>) hashed.get(new Watchers.Row(table.name(), key));
        }
        Write<?> write = firstWrite;
        while (write != null && !(write.table.name() == table.name() && write.key.equals(key))) {
            write = write.next;
        }
        return (Write<M>) write;
    }

    /** Most of these lists stay empty or get one item, and take no array for that. */
    private static <T> List<T> with(List<T> list, T item) {
        if (list.isEmpty()) {
            return List.of(item);
        }
        List<T> longer = list.size() == 1 ? new ArrayList<>(list) : list;
        longer.add(item);
        return longer;
    }
}
