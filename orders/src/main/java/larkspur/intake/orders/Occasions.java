package larkspur.intake.orders;

import static larkspur.intake.orders.HistoryEntries.outcomeOf;
import static larkspur.intake.orders.HistoryEntries.timeOf;

import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedEvent.Kind;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.spi.Transaction;

/**
 * An order gets stuck, or its capture fails, at most once after each replay. So that replay names the event in every history that
 * follows from it, and a restored shard tells it again under the same id. A replay after the restore has another time, though it may have the
 * count of a lost one.
 */
final class Occasions {
    private Occasions() {}

    static FeedEvent.Builder name(Transaction tx, OrderState before, FeedEvent.Builder event) {
        boolean recurs = event.getKind() == Kind.ORDER_STUCK || event.getKind() == Kind.PAYMENT_CAPTURE_FAILED;
        if (!recurs) {
            return event;
        }
        long[] history = before.history;
        int last = history.length - 1;
        while (last >= 0 && !beginsRound(history[last])) {
            last--;
        }
        // A clock that was set back gives an entry the time of the one before, which tells no two replays apart.
        if (last >= 0 && timeAt(history, last) == timeAt(history, last - 1)) {
            return event;
        }
        return event.setOccasion(before.replays.count() + "." + timeAt(history, last) + "." + event.getStepValue());
    }

    /** Recovery takes a failed capture up again with no entry, if it finds that it had been replayed. */
    private static boolean beginsRound(long entry) {
        return outcomeOf(entry) == Outcome.REPLAYED || outcomeOf(entry) == Outcome.CAPTURE_FAILED;
    }

    private static long timeAt(long[] history, int index) {
        return index < 0 ? 0 : timeOf(history[index]);
    }
}
