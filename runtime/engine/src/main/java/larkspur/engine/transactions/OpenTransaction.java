package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import larkspur.platform.ShardRange;
import larkspur.spi.Call;
import larkspur.spi.Draft;
import larkspur.spi.Layout;
import larkspur.spi.Message;
import larkspur.spi.Rows;
import larkspur.spi.Subject;
import larkspur.spi.Table;
import larkspur.spi.Transaction;
import larkspur.spi.v1.Envelope;
import org.jspecify.annotations.Nullable;

/** What a rule has decided. None of it touches the store until the rule has returned, and then all joins one entry. */
public final class OpenTransaction implements Transaction {
    /** A transaction's writes are a chain, which is cheaper to make and to search than any collection of so few. */
    private static final class Write<M> {
        Table<M> table;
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

    /** A new state of a subject. These are a chain too, newest first. */
    private record StateWrite(
            Slot slot, @Nullable Object state, @Nullable StateWrite earlier) {}

    /** What the runtime is to do once the rows and states are written. These are a chain too, oldest first. */
    private abstract static class Output {
        @Nullable
        Output next;

        abstract void apply();
    }

    /** Writes past this many, such as the deletes of a page of rows, are found by hashing. */
    private static final int FEW = 16;

    private final ServiceStore store;
    private @Nullable Write<?> firstWrite;
    private @Nullable Write<?> lastWrite;
    private int writes;
    private @Nullable StateWrite states;
    private @Nullable Map<Watchers.Row, Write<?>> hashed;
    private @Nullable Output firstOutput;
    private @Nullable Output lastOutput;
    private List<Watchers.Interest> awaited = List.of();
    private List<Draft> drafts = List.of();
    private long wallMillis = -1;

    OpenTransaction(ServiceStore store) {
        this.store = store;
    }

    /** Forgets all that the rule has decided so far. */
    public void drop() {
        firstWrite = null;
        lastWrite = null;
        writes = 0;
        hashed = null;
        states = null;
        drafts = List.of();
        firstOutput = null;
        lastOutput = null;
    }

    /** Has the service finish the drafts that the rule has kept so far. */
    public void finishDrafts() {
        for (int index = 0; index < drafts.size(); index++) {
            store.service().finish(this, drafts.get(index));
        }
        drafts = List.of();
    }

    /** Drops the transaction if it would write a subject again while the disks have no room for that. Returns whether it did. */
    public boolean dropIfStalled() {
        boolean stalled = states != null && isStalled();
        if (stalled) {
            drop();
        }
        return stalled;
    }

    @Override
    public boolean isStalled() {
        return store.backpressure().isStalled();
    }

    void apply() {
        for (Write<?> write = firstWrite; write != null; write = write.next) {
            write.apply(store.rows());
            store.watchers().changed(write.table.name(), write.key, write.row);
        }
        apply(states);
        for (Output output = firstOutput; output != null; output = output.next) {
            output.apply();
        }
    }

    private void apply(@Nullable StateWrite write) {
        if (write != null) {
            apply(write.earlier);
            Slot slot = store.slots().change(write.slot);
            slot.replace(store.number(), write.state);
            slot.loaded |= write.slot.loaded;
            store.watchers().changed(Watchers.STATES, slot.key(), null);
        }
    }

    /** The rows whose change the rule would rather wait for. */
    public List<Watchers.Interest> awaited() {
        return awaited;
    }

    @Override
    public <M> @Nullable M get(Table<M> table, ByteString key) {
        Write<M> write = find(table, key);
        if (write == null) {
            return store.rows().get(table, key);
        }
        return write.row == null ? null : table.rowFrom(write.table, write.row);
    }

    @Override
    public <M> void scan(Table<M> table, ByteString from, ByteString to, BiPredicate<ByteString, M> visitor) {
        store.rows().scan(table, from, to, visitor);
    }

    @Override
    public <T> T readingBetween(long firstMillis, long lastMillis, Supplier<T> reads) {
        return store.readingBetween(firstMillis, lastMillis, reads);
    }

    @Override
    public NavigableSet<Long> endsOfRuns(Table<?> table) {
        return store.endsOfRuns(table);
    }

    @Override
    public <M> void insert(Table<M> table, ByteString key, M row) {
        write(table, key, row, true);
    }

    @Override
    public <M> void put(Table<M> table, ByteString key, M row) {
        write(table, key, row, false);
    }

    @Override
    public void delete(Table<?> table, ByteString key) {
        write(table, key, null, false);
    }

    @Override
    public void deleteRange(Table<?> table, ByteString from, ByteString to) {
        afterWrites(() -> store.rows().deleteRange(table, from, to));
    }

    @Override
    public int shard() {
        return store.id().shard();
    }

    @Override
    public Subject subject(ByteString key) {
        return store.slots().toRead(key, store.number());
    }

    @Override
    public Subject newSubject(ByteString key) {
        Slot slot = new Slot(key);
        slot.held = Slot.ALL_SERVICES;
        return slot;
    }

    @Override
    public <S> @Nullable S get(Layout<S> layout, Subject subject) {
        store.world().drill().onRead(store.id().service(), subject.key());
        Slot slot = (Slot) subject;
        StateWrite write = writeTo(slot);
        if (write != null || slot.holds(store.number())) {
            return copy(layout, write != null ? write.state : slot.states[store.number()]);
        }
        S state = layout.load(this, slot);
        if (state != null) {
            slot.loaded |= 1 << store.number();
        }
        return state;
    }

    @Override
    public <S> @Nullable S getIfInSlot(Layout<S> layout, Subject subject) {
        Slot slot = (Slot) subject;
        return writeTo(slot) != null || slot.holds(store.number()) ? get(layout, slot) : null;
    }

    @Override
    public <S> void set(Layout<S> layout, Subject subject, @Nullable S state) {
        states = new StateWrite((Slot) subject, state, states);
    }

    @Override
    public void keep(Draft draft) {
        drafts = with(drafts, draft);
    }

    @Override
    public @Nullable Draft draftOf(Subject subject) {
        for (int index = 0; index < drafts.size(); index++) {
            if (((Slot) drafts.get(index).subject()).isFor((Slot) subject)) {
                return drafts.get(index);
            }
        }
        return null;
    }

    @Override
    public void publish(Message event) {
        add(new Output() {
            @Override
            void apply() {
                store.outputs().publish(event);
            }
        });
    }

    @Override
    public void call(Subject subject, Call call) {
        store.outputs().check(call);
        add(new Output() {
            @Override
            void apply() {
                store.outputs().call((Slot) subject, call);
            }
        });
    }

    @Override
    public void withdrawCall(Subject subject) {
        afterWrites(() -> store.outputs().withdrawCall((Slot) subject));
    }

    @Override
    public void awaitChange(Subject subject) {
        awaited = with(awaited, new Watchers.Interest(new Watchers.Row(Watchers.STATES, subject.key()), _ -> true));
    }

    @Override
    public ShardRange range() {
        return store.fence().range();
    }

    @Override
    public void closeShard(String reason) {
        afterWrites(() -> store.whenCommitted(() -> store.fence().close(reason)));
    }

    @Override
    public int starts() {
        return store.fence().fence().starts();
    }

    @Override
    public int timeline() {
        return store.fence().fence().timeline();
    }

    @Override
    public boolean hasChangedRegions() {
        return store.fence().movedThrough() != 0;
    }

    @Override
    public List<Envelope> parked(ByteString subject) {
        return ParkedMessages.of(this, subject);
    }

    @Override
    public List<Envelope> takeParked(ByteString subject) {
        return ParkedMessages.take(this, subject);
    }

    @Override
    public boolean isRetrying(ByteString subject, Set<Integer> types) {
        return store.outputs().isRetrying(subject, types);
    }

    @Override
    public void redeliver(Envelope event) {
        afterWrites(() -> store.outputs().redeliver(event));
    }

    @Override
    public void defer(Message event) {
        afterWrites(() -> store.outputs().defer(event));
    }

    @Override
    public void park(Message event) {
        ParkedMessages.add(this, event.setAside());
    }

    @Override
    @SuppressWarnings("unchecked") // It is shown only rows of this table.
    public <M> void awaitChange(Table<M> table, ByteString key, Predicate<M> matters) {
        awaited =
                with(awaited, new Watchers.Interest(new Watchers.Row(table.name(), key), (Predicate<Object>) matters));
    }

    @Override
    public int clusterVersion() {
        return store.world().clusterVersion().getAsInt();
    }

    @Override
    public long wallMillis() {
        if (wallMillis < 0) {
            wallMillis = store.wallMillis();
        }
        return wallMillis;
    }

    @Override
    public long providerMillis(Subject subject) {
        return store.world().providerTime().millis(subject.key());
    }

    @Override
    public boolean knowsProviderTime(Subject subject) {
        return store.world().providerTime().isChecked(subject.key());
    }

    @Override
    public boolean hasHeardTime(Subject subject) {
        return store.world().providerTime().isHeard(subject.key());
    }

    @Override
    public long elapsedMillis() {
        return store.elapsedMillis();
    }

    @Override
    public RandomGenerator random() {
        return store.world().random();
    }

    private void afterWrites(Runnable action) {
        add(new Output() {
            @Override
            void apply() {
                action.run();
            }
        });
    }

    private void add(Output output) {
        if (lastOutput == null) {
            firstOutput = output;
        } else {
            lastOutput.next = output;
        }
        lastOutput = output;
    }

    private @Nullable StateWrite writeTo(Slot slot) {
        StateWrite write = states;
        while (write != null && !write.slot.isFor(slot)) {
            write = write.earlier;
        }
        if (write != null) {
            slot.learn(write.slot.body(), write.slot.traceparent());
        }
        return write;
    }

    @SuppressWarnings("unchecked") // A service has one layout.
    private static <S> @Nullable S copy(Layout<S> layout, @Nullable Object state) {
        return state == null ? null : layout.copy((S) state);
    }

    private <M> void write(Table<M> table, ByteString key, @Nullable M row, boolean fresh) {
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
        write.table = table;
        write.row = row;
    }

    @SuppressWarnings("unchecked") // The write is to this table.
    private <M> @Nullable Write<M> find(Table<M> table, ByteString key) {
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
