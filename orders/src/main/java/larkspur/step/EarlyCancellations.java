package larkspur.step;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import java.time.Duration;
import larkspur.spi.Half;
import larkspur.spi.Subject;
import larkspur.spi.Table;
import larkspur.spi.Timer;
import larkspur.spi.Transaction;
import larkspur.spi.Transactions;
import larkspur.step.v1.EarlyCancellation;
import larkspur.step.v1.StepRow.Cancellation;
import org.jspecify.annotations.Nullable;

/**
 * The cancellations that a step has heard of from intake, while the event that starts it may still be on its way from the step before.
 * A row goes when that step passes the cancellation on. If that happens first, a row says so until intake's word has come.
 */
final class EarlyCancellations {
    private static final Table<EarlyCancellation> ROWS = new Table<>('c', EarlyCancellation.getDefaultInstance());

    /** Set to each row's `aging_from`. */
    private static final Timer<Empty> AGING = new Timer<>(new Table<>('e', Empty.getDefaultInstance()));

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
    static boolean sweep(Transactions store, Duration budget, int most) {
        return AGING.fire(
                store, tx -> tx.elapsedMillis() - budget.toMillis(), most, (tx, order, _) -> ROWS.delete(tx, order));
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
            AGING.cancel(tx, old.getAgingFrom(), order.key());
            ROWS.delete(tx, order.key());
        }
    }

    private static void put(Transaction tx, Subject order, Cancellation stage, Duration wait) {
        remove(tx, order);
        long agingFrom = tx.elapsedMillis() + wait.toMillis();
        AGING.set(tx, agingFrom, order.key(), Empty.getDefaultInstance());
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
