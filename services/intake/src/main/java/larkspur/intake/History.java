package larkspur.intake;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import larkspur.events.v1.Step;
import larkspur.intake.v1.HistoryEntry;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderRow;

/** Keeps an order's history short and in the order in which things happened. */
final class History {
    /** What each round of getting stuck and being replayed adds. */
    private static final Set<Outcome> REPEATING =
            EnumSet.of(Outcome.STUCK, Outcome.REPLAYED, Outcome.HOLD_RELEASED, Outcome.CAPTURE_FAILED);

    private static final int FIRST_KEPT = 3;
    private static final int LATEST_KEPT = 9;
    private static final int STEP_BITS = 3;
    private static final int OUTCOME_BITS = 4;

    private History() {}

    /** A later step's news may have come first. This outcome goes before it, and no later than its time. */
    static void stepEnded(OrderRow.Builder row, Step step, Outcome outcome, long at) {
        int index = 0;
        while (index < row.getHistoryCount() && stepOf(row.getHistory(index)) <= step.getNumber()) {
            index++;
        }
        long entry = entry(
                step, outcome, index < row.getHistoryCount() ? timeOf(row.getHistory(index)) : notBeforeLast(row, at));
        for (; index < row.getHistoryCount(); index++) {
            long later = row.getHistory(index);
            row.setHistory(index, entry);
            entry = later;
        }
        row.addHistory(entry);
    }

    static void add(OrderRow.Builder row, Step step, Outcome outcome, long at) {
        row.addHistory(entry(step, outcome, notBeforeLast(row, at)));
        int repeating = 0;
        int oldestSpare = 0;
        for (int index = 0; index < row.getHistoryCount(); index++) {
            if (REPEATING.contains(outcomeOf(row.getHistory(index))) && ++repeating == FIRST_KEPT + 1) {
                oldestSpare = index;
            }
        }
        if (repeating > FIRST_KEPT + LATEST_KEPT) {
            List<Long> kept = new ArrayList<>(row.getHistoryList());
            kept.remove(oldestSpare);
            row.clearHistory().addAllHistory(kept);
        }
    }

    static void show(OrderRow row, long acceptedAt, Order.Builder view) {
        for (int index = 0; index < row.getHistoryCount(); index++) {
            long entry = row.getHistory(index);
            view.addHistory(HistoryEntry.newBuilder()
                    .setStepValue(stepOf(entry))
                    .setOutcome(outcomeOf(entry))
                    .setAt(acceptedAt + timeOf(entry)));
        }
    }

    private static long notBeforeLast(OrderRow.Builder row, long at) {
        return row.getHistoryCount() == 0 ? at : Math.max(at, timeOf(row.getHistory(row.getHistoryCount() - 1)));
    }

    private static long entry(Step step, Outcome outcome, long at) {
        return (at << STEP_BITS | step.getNumber()) << OUTCOME_BITS | outcome.getNumber();
    }

    private static long timeOf(long entry) {
        return entry >>> (STEP_BITS + OUTCOME_BITS);
    }

    private static int stepOf(long entry) {
        return (int) (entry >>> OUTCOME_BITS) & ((1 << STEP_BITS) - 1);
    }

    private static Outcome outcomeOf(long entry) {
        return Outcome.forNumber((int) entry & ((1 << OUTCOME_BITS) - 1));
    }
}
