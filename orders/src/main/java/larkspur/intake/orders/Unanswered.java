package larkspur.intake.orders;

import java.util.List;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.spi.Backoff;
import larkspur.spi.Transaction;

/**
 * The reason and attempts of an order that a follow-up holds up. No step reports the failure of one, but a step tells of its clock every
 * second while any of its calls fail. So an answer that is late while its step does that counts as failing. Few orders are held up like this,
 * and each is written once in every round of its back-off.
 */
public final class Unanswered {
    /** An answer is late after this long. That leaves the order time to say so within three seconds. */
    public static final long LATE_MILLIS = 2500;

    private static final long SHORTEST_PAUSE_MILLIS = 500;

    /** While nothing explains the delay, each pause is this part of it. */
    private static final int PAUSES_IN_A_DELAY = 8;

    /** A call's last try is due at the end of the budget, and may have to wait for its turn at the gate. */
    private static final long LAST_TRY_MILLIS = Backoff.LONGEST_WAIT_MILLIS;

    private Unanswered() {}

    /**
     * Brings the reason and the attempts up to date.
     *
     * @param asked the steps that could answer, of which the first is blamed if the others are no more suspect
     */
    public static void count(StoredOrder order, List<Step> asked) {
        Transaction tx = order.tx();
        long age = ageMillis(order);
        Reason blame = age < LATE_MILLIS ? Reason.NO_REASON : Attempts.blameAmong(tx, asked);
        Retries retries = order.state().retries;
        if (blame != Reason.NO_REASON) {
            long since = retries.failingSince() != 0
                    ? retries.failingSince()
                    : Math.max(1, tx.elapsedMillis() - LATE_MILLIS);
            long failing = Math.min(tx.elapsedMillis() - since, Attempts.budgetMillis(tx));
            order.change(state -> {
                state.reason = blame;
                state.retries = new Retries(Math.max(retries.failingMillis(), failing), since, 0, false);
            });
        } else if (age >= Overdue.LONGEST_SILENCE_MILLIS) {
            order.change(state -> {
                state.reason = Reason.DELAYED;
                state.retries = new Retries(retries.failingMillis(), 0, 0, false);
            });
        }
    }

    public static boolean hasSpentBudget(StoredOrder order) {
        return order.state().retries.failingSince() != 0 && failingMillis(order) >= Attempts.budgetMillis(order.tx());
    }

    /** Whether payment is down, and has been for the budget and the time for a last try. A wait for a turn at a provider that is back costs nothing. */
    public static boolean hasMissedLastTry(StoredOrder order) {
        return hasSpentBudget(order) && Attempts.isDown(order.tx(), Step.PAYMENT) && millisToLastTry(order) <= 0;
    }

    private static long millisToLastTry(StoredOrder order) {
        return Attempts.budgetMillis(order.tx()) - Attempts.downMillis(order.tx(), order.state()) + LAST_TRY_MILLIS;
    }

    /** When to {@link #count} again, on the store's elapsed time. */
    public static long nextLookMillis(StoredOrder order) {
        long now = order.tx().elapsedMillis();
        if (order.state().retries.failingSince() == 0 || hasSpentBudget(order)) {
            long age = ageMillis(order);
            long pause = Math.clamp(age / PAUSES_IN_A_DELAY, SHORTEST_PAUSE_MILLIS, Backoff.LONGEST_WAIT_MILLIS);
            if (Attempts.isDown(order.tx(), Step.PAYMENT) && millisToLastTry(order) > 0) {
                pause = Math.clamp(millisToLastTry(order), SHORTEST_PAUSE_MILLIS, pause);
            }
            return now + (age < LATE_MILLIS ? LATE_MILLIS - age : pause);
        }
        long failing = failingMillis(order);
        long roundEnds = Backoff.of(order.subject().key()).nextAttemptAt(failing);
        return now + Math.min(roundEnds, Attempts.budgetMillis(order.tx())) - failing;
    }

    private static long ageMillis(StoredOrder order) {
        return order.tx().elapsedMillis() - order.state().waits.getAskedMillis();
    }

    private static long failingMillis(StoredOrder order) {
        return Math.max(0, order.tx().elapsedMillis() - order.state().retries.failingSince());
    }
}
