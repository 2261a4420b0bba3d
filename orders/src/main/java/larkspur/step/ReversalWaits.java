package larkspur.step;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import larkspur.spi.Backoff;
import larkspur.spi.Bytes;
import larkspur.spi.Subject;
import larkspur.spi.Table;
import larkspur.spi.Transaction;
import larkspur.spi.WorkTable;
import larkspur.step.v1.ReversalWait;

/**
 * The replays that wait for a void, by when each is next looked at. While voids are down for everyone theirs may never be tried, and
 * this is then what makes the order's attempt rise and its budget end.
 */
final class ReversalWaits {
    private static final Table<ReversalWait> WAITS = new Table<>('w', ReversalWait.getDefaultInstance());

    static final WorkTable<?> WORK = WorkTable.of("wait for an undo", WAITS, (key, _) -> key.substring(Long.BYTES));

    /** @param outdated a recovery has dropped its void since, and the step's state of the order is about to be replaced */
    record Due(ByteString key, int replay, boolean outdated) {
        ByteString order() {
            return key.substring(Long.BYTES);
        }
    }

    private ReversalWaits() {}

    /** It is due at the next attempt of an order that has been failing for so long. */
    static void add(Transaction tx, Subject order, int replay, long failingMillis) {
        long due = tx.elapsedMillis() + Backoff.of(order.key()).nextAttemptAt(failingMillis) - failingMillis;
        WAITS.put(
                tx,
                Bytes.of(due).concat(order.key()),
                ReversalWait.newBuilder()
                        .setReplay(replay)
                        .setTimeline(tx.timeline())
                        .build());
    }

    static List<Due> due(Transaction tx, int most) {
        List<Due> due = new ArrayList<>();
        WAITS.scan(
                tx,
                ByteString.EMPTY,
                ByteString.EMPTY,
                (key, wait) -> Bytes.longAt(key, 0) <= tx.elapsedMillis()
                        && due.add(new Due(key, wait.getReplay(), wait.getTimeline() < tx.timeline()))
                        && due.size() < most);
        return due;
    }

    static void remove(Transaction tx, Due wait) {
        WAITS.delete(tx, wait.key());
    }
}
