package larkspur.spi;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import larkspur.platform.ShardRange;
import org.jspecify.annotations.Nullable;

/**
 * Durable timeouts of subjects, as rows that are ordered by when they are due. Only those that are due are read, so there may be any
 * number. A split leaves them in both halves, and each half drops the other's as they come due.
 *
 * <p>A timeout can fire late, and after it was cancelled if its handler had thrown. So a handler checks the subject's state.
 *
 * @param <M> what the handler is told besides the subject
 */
public record Timer<M>(Table<M> table) {
    /** A timeout whose handler throws is put off by this much, so that it holds up no other. */
    public static final long PAUSE_AFTER_A_FAILURE_MILLIS = 10_000;

    /** Another shard's rows cost only a delete. After five splits nearly all of a shard's old rows are such. */
    private static final int DROPPED_AT_A_TIME = 500;

    public interface Handler<M> {
        /** The timeout's row has been deleted in the same transaction. */
        void onTimeout(Transaction tx, ByteString subject, M row);
    }

    /** One row. */
    public record Timeout<M>(long dueMillis, ByteString subject, M row) {
        public ByteString place() {
            return keyOf(dueMillis, subject);
        }
    }

    /** Replaces the subject's timeout at that very time, and no other. The time must not be negative. */
    public void set(Rows rows, long dueMillis, ByteString subject, M row) {
        table.put(rows, keyOf(dueMillis, subject), row);
    }

    /** The same if the subject has none at that time, which makes the row cheap to delete soon after. */
    public void insert(Rows rows, long dueMillis, ByteString subject, M row) {
        table.insert(rows, keyOf(dueMillis, subject), row);
    }

    public void cancel(Rows rows, long dueMillis, ByteString subject) {
        table.delete(rows, keyOf(dueMillis, subject));
    }

    /** An unreadable row reads as empty. */
    public @Nullable M get(Rows rows, long dueMillis, ByteString subject) {
        return table.lenient().get(rows, keyOf(dueMillis, subject));
    }

    /** Visits the timeouts from the earliest on, until the visitor returns false. An unreadable row reads as empty. */
    public void scan(Rows rows, Predicate<Timeout<M>> visitor) {
        scan(rows, ByteString.EMPTY, visitor);
    }

    /** The same from a {@linkplain Timeout#place place} on. */
    public void scan(Rows rows, ByteString from, Predicate<Timeout<M>> visitor) {
        table.lenient()
                .scan(
                        rows,
                        ByteString.EMPTY,
                        from,
                        (key, row) -> visitor.test(new Timeout<>(Bytes.longAt(key, 0), subjectOf(key), row)));
    }

    /**
     * Handles the earliest timeouts that are due, each in a transaction of its own, for as long as the store has room for their writes.
     *
     * @param clock the present, on the clock that the timeouts were set by
     * @return whether more may be due
     */
    public boolean fire(Transactions store, ToLongFunction<Transaction> clock, int most, Handler<M> handler) {
        store.watch(this, clock);
        List<Timeout<M>> due = new ArrayList<>();
        List<Timeout<M>> foreign = new ArrayList<>();
        store.attempt(tx -> {
            long now = clock.applyAsLong(tx);
            scan(
                    tx,
                    timeout -> timeout.dueMillis <= now
                            && (owns(tx.range(), timeout.subject) ? due : foreign).add(timeout)
                            && due.size() < most
                            && foreign.size() < DROPPED_AT_A_TIME);
            foreign.forEach(timeout -> cancel(tx, timeout.dueMillis, timeout.subject));
            return true;
        });
        boolean someAreLeft = store.whileRoom(due, timeout -> {
            ByteString subject = timeout.subject;
            boolean threw = store.attempt(tx -> {
                        cancel(tx, timeout.dueMillis, subject);
                        handler.onTimeout(tx, subject, timeout.row);
                        return true;
                    })
                    .isEmpty();
            if (threw) {
                store.noteFailedTimeout();
                store.attempt(tx -> {
                    cancel(tx, timeout.dueMillis, subject);
                    long later = clock.applyAsLong(tx) + PAUSE_AFTER_A_FAILURE_MILLIS;
                    while (get(tx, later, subject) != null) {
                        later++;
                    }
                    set(tx, later, subject, timeout.row);
                    return true;
                });
            }
        });
        return someAreLeft || due.size() == most || foreign.size() == DROPPED_AT_A_TIME;
    }

    /** For how long the earliest row has been due, or 0. */
    public long overdueMillis(Rows rows, long nowMillis) {
        long[] due = {nowMillis};
        scan(rows, earliest -> {
            due[0] = earliest.dueMillis;
            return false;
        });
        return Math.max(0, nowMillis - due[0]);
    }

    /** For a timer whose few and short timeouts are all that keeps their subjects open, so that a split must read them. */
    public WorkTable<M> asWork(String kind) {
        return WorkTable.of(kind, table, (key, _) -> subjectOf(key));
    }

    private static boolean owns(ShardRange range, ByteString subject) {
        return range.contains(
                Byte.toUnsignedInt(subject.byteAt(0)) << Byte.SIZE | Byte.toUnsignedInt(subject.byteAt(1)));
    }

    private static ByteString keyOf(long dueMillis, ByteString subject) {
        return Bytes.of(dueMillis).concat(subject);
    }

    private static ByteString subjectOf(ByteString key) {
        return key.substring(Long.BYTES);
    }
}
