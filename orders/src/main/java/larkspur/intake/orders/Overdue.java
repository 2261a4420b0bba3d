package larkspur.intake.orders;

import java.util.OptionalLong;
import java.util.stream.LongStream;
import larkspur.events.Holds;
import larkspur.events.v1.Reason;
import larkspur.intake.v1.Hold;
import larkspur.platform.Feature;
import larkspur.spi.Transaction;

/**
 * What an order must say because time has passed and no news has come. It is written when somebody first looks, so it costs
 * other orders nothing, and no later reader sees it undone, whatever that node's clock says.
 */
public final class Overdue {
    /** A step that is this quiet may have no majority, and then can't report why it is held up. So no provider is blamed. */
    static final long LONGEST_SILENCE_MILLIS = 10_000;

    private Overdue() {}

    /** The next moment at which {@link #note} may change the order. Nothing is written then, so nothing else would wake a reader. */
    public static OptionalLong millisUntilNext(StoredOrder order) {
        OrderState state = order.state();
        long now = order.tx().wallMillis();
        long quiet = Attempts.quietMillis(order.tx(), state);
        return LongStream.of(
                        state.hasHoldThatMayLapse() ? state.holdExpiresAt - order.providerMillis() : 0,
                        state.retries.nextAttemptAt() - now,
                        quiet == 0 ? 0 : LONGEST_SILENCE_MILLIS - quiet,
                        Attempts.millisUntilSilentRound(
                                        order.tx(), order.subject().key(), state)
                                .orElse(0),
                        state.isMoving() ? state.countedAt + LONGEST_SILENCE_MILLIS - now : 0)
                .filter(millis -> millis > 0)
                .min();
    }

    static void note(StoredOrder order) {
        OrderState state = order.state();
        Transaction tx = order.tx();
        boolean heard = order.hasHeardTime();
        boolean untimed = !heard && state.hasHoldThatMayLapse() && state.holdExpiresAt != 0;
        boolean marks = tx.isStalled() && Feature.LAPSED_HOLDS.isOnAt(tx.clusterVersion());
        if (untimed != state.holdUntimed && !LapsedHolds.isUntimed(tx, state)) {
            if (untimed && marks) {
                LapsedHolds.markUntimedThrough(tx, state.holdExpiresAt);
            } else if (untimed || !tx.isStalled()) {
                order.change(next -> next.holdUntimed = untimed);
            }
        }
        // Unknown is true whatever the provider's clock says. Only its answer to a void makes it none.
        if (heard && state.hasHoldThatMayLapse() && Holds.hasExpired(state.holdExpiresAt, order.providerMillis())) {
            if (marks) {
                LapsedHolds.markThrough(tx, state.holdExpiresAt);
            } else {
                order.apply(new Fact.HoldFound(Hold.UNKNOWN, state.holdExpiresAt));
            }
        }
        if (state.reason != Reason.NO_REASON && Activity.of(state) instanceof Activity.Waiting) {
            // Release 0.6.0 could leave a waiting order its reason. Any change takes that away.
            order.change(_ -> {});
        }
        if (state.isMoving() && tx.isStalled()) {
            // There is no room to write each waiting order again.
            if (hasSilentRound(order) || hasPassedNextAttempt(order) || isUnexplained(order, state)) {
                Attempts.noteStall(tx, order.state());
            }
            return;
        }
        if (hasSilentRound(order)) {
            order.change(next -> Attempts.countSilentRounds(tx, next));
        }
        if (hasPassedNextAttempt(order)) {
            order.change(next -> next.retries = next.retries.withoutNextAttempt());
        }
        if (isUnexplained(order, state)) {
            order.change(next -> next.reason = Reason.DELAYED);
        }
    }

    private static boolean hasSilentRound(StoredOrder order) {
        return Attempts.millisUntilSilentRound(order.tx(), order.subject().key(), order.state())
                        .orElse(1)
                <= 0;
    }

    private static boolean hasPassedNextAttempt(StoredOrder order) {
        return Attempts.hasPassedNextAttempt(order.tx(), order.subject().key(), order.state());
    }

    /** @param found the state as this read found it */
    private static boolean isUnexplained(StoredOrder order, OrderState found) {
        Transaction tx = order.tx();
        // After the clock has been set back, the wait is of unknown length.
        boolean silent = found.isMoving()
                && Math.abs(tx.wallMillis() - found.countedAt) >= LONGEST_SILENCE_MILLIS
                && reasonOf(order) == Reason.NO_REASON;
        return silent
                || (Attempts.quietMillis(tx, order.state()) >= LONGEST_SILENCE_MILLIS
                        && reasonOf(order) != Reason.DELAYED);
    }

    private static Reason reasonOf(StoredOrder order) {
        return Attempts.settled(order.tx(), order.subject().key(), order.state()).reason;
    }
}
