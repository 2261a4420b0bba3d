package larkspur.intake;

import java.util.EnumSet;
import java.util.Set;
import larkspur.events.v1.Step;
import larkspur.intake.v1.HistoryEntry;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.OrderRow;

/** Keeps an order's history short and in the order in which things happened. */
final class History {
    /** What each round of getting stuck and being replayed adds. */
    private static final Set<Outcome> REPEATING =
            EnumSet.of(Outcome.STUCK, Outcome.REPLAYED, Outcome.HOLD_RELEASED, Outcome.CAPTURE_FAILED);

    private static final int FIRST_KEPT = 3;
    private static final int LATEST_KEPT = 9;

    private History() {}

    /** A later step's news may have come first. This outcome goes before it, and no later than its time. */
    static void stepEnded(OrderRow.Builder row, Step step, Outcome outcome, long at) {
        int index = 0;
        while (index < row.getHistoryCount() && row.getHistory(index).getStepValue() <= step.getNumber()) {
            index++;
        }
        long time = index < row.getHistoryCount() ? row.getHistory(index).getAt() : notBeforeLast(row, at);
        row.addHistory(index, entry(step, outcome, time));
    }

    static void add(OrderRow.Builder row, Step step, Outcome outcome, long at) {
        row.addHistory(entry(step, outcome, notBeforeLast(row, at)));
        int repeating = 0;
        int oldestSpare = 0;
        for (int index = 0; index < row.getHistoryCount(); index++) {
            if (REPEATING.contains(row.getHistory(index).getOutcome()) && ++repeating == FIRST_KEPT + 1) {
                oldestSpare = index;
            }
        }
        if (repeating > FIRST_KEPT + LATEST_KEPT) {
            row.removeHistory(oldestSpare);
        }
    }

    private static long notBeforeLast(OrderRow.Builder row, long at) {
        return row.getHistoryCount() == 0
                ? at
                : Math.max(at, row.getHistory(row.getHistoryCount() - 1).getAt());
    }

    private static HistoryEntry entry(Step step, Outcome outcome, long at) {
        return HistoryEntry.newBuilder()
                .setStep(step)
                .setOutcome(outcome)
                .setAt(at)
                .build();
    }
}
