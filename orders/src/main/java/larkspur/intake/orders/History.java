package larkspur.intake.orders;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import larkspur.events.v1.Step;
import larkspur.intake.v1.HistoryEntry;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.Order;

/**
 * Keeps an order's history short and in the order in which things happened. An entry is the milliseconds since the order's
 * acceptance, then 3 bits of step and 4 of outcome. The top byte has the rest of the outcome's number, and so the first sixteen
 * outcomes are stored as every release has stored them.
 */
final class History {
    static final long[] EMPTY = {};

    /** What each round of getting stuck and being replayed adds. */
    private static final Set<Outcome> REPEATING =
            EnumSet.of(Outcome.STUCK, Outcome.REPLAYED, Outcome.HOLD_RELEASED, Outcome.CAPTURE_FAILED);

    private static final int FIRST_KEPT = 3;
    private static final int LATEST_KEPT = 9;
    private static final int STEP_BITS = 3;
    private static final int OUTCOME_BITS = 4;
    private static final int TOP_BYTE_SHIFT = Long.SIZE - Byte.SIZE;
    private static final long LATEST_TIME = (1L << (TOP_BYTE_SHIFT - STEP_BITS - OUTCOME_BITS)) - 1;

    private History() {}

    /** A later step's news may have come first. This outcome goes before it, and no later than its time. */
    static void stepEnded(OrderState order, Step step, Outcome outcome, long at) {
        long[] history = order.history;
        int index = 0;
        while (index < history.length && stepOf(history[index]) <= step.getNumber()) {
            index++;
        }
        order.history = with(
                history,
                index,
                entry(step, outcome, index < history.length ? timeOf(history[index]) : notBeforeLast(history, at)));
    }

    /** Adds the successes that a later step's outcome implies, if their own news has not come. */
    static void complete(OrderState order) {
        if ((has(order, Outcome.BOOKED) || has(order, Outcome.UNDELIVERABLE)) && !has(order, Outcome.RESERVED)) {
            stepEnded(order, Step.STOCK, Outcome.RESERVED, 0);
        }
        if ((has(order, Outcome.RESERVED) || has(order, Outcome.OUT_OF_STOCK))
                && !has(order, Outcome.AUTHORIZED)
                && !order.free
                && !Rejections.wasSoldOutBeforeHold(order)) {
            stepEnded(order, Step.PAYMENT, Outcome.AUTHORIZED, 0);
        }
    }

    static boolean endsWith(OrderState order, Outcome outcome) {
        return order.history.length > 0 && outcomeOf(order.history[order.history.length - 1]) == outcome;
    }

    static boolean has(OrderState order, Outcome outcome) {
        for (long entry : order.history) {
            if (outcomeOf(entry) == outcome) {
                return true;
            }
        }
        return false;
    }

    static void add(OrderState order, Step step, Outcome outcome, long at) {
        long[] history =
                with(order.history, order.history.length, entry(step, outcome, notBeforeLast(order.history, at)));
        order.history = history;
        int repeating = 0;
        int oldestSpare = 0;
        for (int index = 0; index < history.length; index++) {
            if (REPEATING.contains(outcomeOf(history[index])) && ++repeating == FIRST_KEPT + 1) {
                oldestSpare = index;
            }
        }
        if (repeating > FIRST_KEPT + LATEST_KEPT) {
            System.arraycopy(history, oldestSpare + 1, history, oldestSpare, history.length - oldestSpare - 1);
            order.history = Arrays.copyOf(history, history.length - 1);
        }
    }

    static void show(OrderState order, long acceptedAt, Order.Builder view) {
        for (long entry : order.history) {
            view.addHistory(HistoryEntry.newBuilder()
                    .setStepValue(stepOf(entry))
                    .setOutcomeValue(outcomeNumberOf(entry))
                    .setAt(acceptedAt + timeOf(entry)));
        }
    }

    private static long[] with(long[] history, int index, long entry) {
        long[] longer = Arrays.copyOf(history, history.length + 1);
        System.arraycopy(history, index, longer, index + 1, history.length - index);
        longer[index] = entry;
        return longer;
    }

    private static long notBeforeLast(long[] history, long at) {
        return history.length == 0 ? at : Math.max(at, timeOf(history[history.length - 1]));
    }

    private static long entry(Step step, Outcome outcome, long at) {
        return entry(step, outcome.getNumber(), at);
    }

    static long entry(Step step, int outcome, long at) {
        long high = (long) (outcome >>> OUTCOME_BITS) << TOP_BYTE_SHIFT;
        return high
                | (Math.min(at, LATEST_TIME) << STEP_BITS | step.getNumber()) << OUTCOME_BITS
                | (outcome & ((1 << OUTCOME_BITS) - 1));
    }

    private static long timeOf(long entry) {
        return (entry >>> (STEP_BITS + OUTCOME_BITS)) & LATEST_TIME;
    }

    private static int stepOf(long entry) {
        return (int) (entry >>> OUTCOME_BITS) & ((1 << STEP_BITS) - 1);
    }

    private static Outcome outcomeOf(long entry) {
        return Objects.requireNonNullElse(Outcome.forNumber(outcomeNumberOf(entry)), Outcome.UNRECOGNIZED);
    }

    private static int outcomeNumberOf(long entry) {
        return (int) (entry >>> TOP_BYTE_SHIFT) << OUTCOME_BITS | ((int) entry & ((1 << OUTCOME_BITS) - 1));
    }
}
