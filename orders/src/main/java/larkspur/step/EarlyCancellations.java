package larkspur.step;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import larkspur.spi.Bytes;
import larkspur.spi.Half;
import larkspur.spi.Subject;
import larkspur.spi.Table;
import larkspur.spi.Transaction;
import larkspur.step.v1.EarlyCancellation;
import larkspur.step.v1.StepRow.Cancellation;
import org.jspecify.annotations.Nullable;

/**
 * The cancellations that a step has heard of from intake, while the event that starts it may still be on its way from the step before.
 * A row goes when that step passes the cancellation on. If that happens first, a row says so until intake's word has come.
 */
final class EarlyCancellations {
    private static final Table<EarlyCancellation> ROWS = new Table<>('c', EarlyCancellation.getDefaultInstance());

    /** Empty rows, by `aging_from` and order. A split leaves them in both halves. */
    private static final Table<EarlyCancellation> BY_AGE = new Table<>('e', EarlyCancellation.getDefaultInstance());

    private static final Duration LONGEST_WAIT = Duration.ofDays(30);

    private EarlyCancellations() {}

    static Cancellation of(Transaction tx, Subject order) {
        EarlyCancellation row = current(tx, order);
        return row == null ? Cancellation.NOT_CANCELLED : row.getStage();
    }

    static void heard(Transaction tx, Subject order) {
        if (current(tx, order) == null) {
            put(tx, order, Cancellation.STOPPED, LONGEST_WAIT);
        }
    }

    static void noted(Transaction tx, Subject order) {
        if (of(tx, order) == Cancellation.STOPPED) {
            put(tx, order, Cancellation.NOTED, LONGEST_WAIT);
        } else if (of(tx, order) == Cancellation.NOT_CANCELLED) {
            remove(tx, order);
        }
    }

    /** @param heeded whether the step's state shows that intake's word has come */
    static void passedOn(Transaction tx, Subject order, boolean heeded) {
        if (heeded || of(tx, order) != Cancellation.NOT_CANCELLED) {
            forget(tx, order);
        } else {
            put(tx, order, Cancellation.NOT_CANCELLED, Duration.ZERO);
        }
    }

    /** No start can follow. */
    static void forget(Transaction tx, Subject order) {
        if (of(tx, order) != Cancellation.NOT_CANCELLED) {
            remove(tx, order);
        }
    }

    /** Returns whether it may have left some. */
    static boolean sweep(Transaction tx, Duration budget, int most) {
        List<ByteString> due = new ArrayList<>();
        BY_AGE.scan(
                tx,
                ByteString.EMPTY,
                ByteString.EMPTY,
                (key, _) -> Bytes.longAt(key, 0) <= tx.elapsedMillis() - budget.toMillis()
                        && due.add(key)
                        && due.size() < most);
        for (ByteString key : due) {
            BY_AGE.delete(tx, key);
            ROWS.delete(tx, key.substring(Long.BYTES));
        }
        return due.size() == most;
    }

    static void divide(Transaction tx, Half half) {
        half.dropByBucket(tx, ROWS, ByteString.EMPTY);
    }

    /** One from before a recovery doesn't count, since the recovered order may have lost its wish. */
    private static @Nullable EarlyCancellation current(Transaction tx, Subject order) {
        EarlyCancellation row = ROWS.get(tx, order.key());
        return row == null || row.getTimeline() < tx.timeline() ? null : row;
    }

    private static void remove(Transaction tx, Subject order) {
        EarlyCancellation old = ROWS.get(tx, order.key());
        if (old != null) {
            BY_AGE.delete(tx, Bytes.of(old.getAgingFrom()).concat(order.key()));
            ROWS.delete(tx, order.key());
        }
    }

    private static void put(Transaction tx, Subject order, Cancellation stage, Duration wait) {
        remove(tx, order);
        long agingFrom = tx.elapsedMillis() + wait.toMillis();
        BY_AGE.put(tx, Bytes.of(agingFrom).concat(order.key()), EarlyCancellation.getDefaultInstance());
        ROWS.put(
                tx,
                order.key(),
                EarlyCancellation.newBuilder()
                        .setStage(stage)
                        .setTimeline(tx.timeline())
                        .setAgingFrom(agingFrom)
                        .build());
    }
}
