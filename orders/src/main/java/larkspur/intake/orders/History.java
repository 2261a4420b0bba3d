package larkspur.intake.orders;

import static larkspur.intake.orders.HistoryEntries.UNKNOWN_TIME;
import static larkspur.intake.orders.HistoryEntries.outcomeOf;
import static larkspur.intake.orders.HistoryEntries.stepOf;
import static larkspur.intake.orders.HistoryEntries.timeOf;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import larkspur.events.v1.Step;
import larkspur.intake.v1.HistoryEntry.Outcome;

/** Keeps an order's {@link HistoryEntries} few, and in the order in which things happened. */
public final class History {
    public static final long[] EMPTY = {};

    /** What each round of getting stuck and being replayed adds. */
    private static final Set<Outcome> REPEATING =
            EnumSet.of(Outcome.STUCK, Outcome.REPLAYED, Outcome.HOLD_RELEASED, Outcome.CAPTURE_FAILED);

    private static final int FIRST_KEPT = 3;
    private static final int LATEST_KEPT = 9;

    private History() {}

    /** A later step's news may have come first. This outcome goes before it, and no later than its time. */
    public static void stepEnded(OrderState order, Step step, Outcome outcome, long at) {
        long[] history = order.history;
        int index = 0;
        while (index < history.length && stepOf(history[index]) <= step.getNumber()) {
            index++;
        }
        boolean isOvertaken = index < history.length && at != UNKNOWN_TIME;
        order.history = with(
                history,
                index,
                entry(step, outcome, isOvertaken ? timeOf(history[index]) : notBeforeLast(history, at)));
    }

    /** Adds the successes that a later step's outcome implies, if their own news has not come. */
    static void complete(OrderState order) {
        if ((has(order, Outcome.BOOKED) || has(order, Outcome.UNDELIVERABLE)) && !has(order, Outcome.RESERVED)) {
            stepEnded(order, Step.STOCK, Outcome.RESERVED, 0);
        }
        if ((has(order, Outcome.RESERVED) || has(order, Outcome.OUT_OF_STOCK))
                && !has(order, Outcome.AUTHORIZED)
                && !order.free
                && !order.wasSoldOutBeforeHold()) {
            stepEnded(order, Step.PAYMENT, Outcome.AUTHORIZED, 0);
        }
    }

    public static boolean endsWith(OrderState order, Outcome outcome) {
        return order.history.length > 0 && outcomeOf(order.history[order.history.length - 1]) == outcome;
    }

    public static boolean has(OrderState order, Outcome outcome) {
        for (long entry : order.history) {
            if (outcomeOf(entry) == outcome) {
                return true;
            }
        }
        return false;
    }

    public static boolean has(OrderState order, Step step, Outcome outcome) {
        return Arrays.stream(order.history)
                .anyMatch(entry -> stepOf(entry) == step.getNumber() && outcomeOf(entry) == outcome);
    }

    public static void add(OrderState order, Step step, Outcome outcome, long at) {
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

    private static long[] with(long[] history, int index, long entry) {
        long[] longer = Arrays.copyOf(history, history.length + 1);
        System.arraycopy(history, index, longer, index + 1, history.length - index);
        longer[index] = entry;
        return longer;
    }

    private static long notBeforeLast(long[] history, long at) {
        for (int index = history.length - 1; index >= 0; index--) {
            if (timeOf(history[index]) != UNKNOWN_TIME) {
                return Math.max(at, timeOf(history[index]));
            }
        }
        return at;
    }

    private static long entry(Step step, Outcome outcome, long at) {
        return HistoryEntries.entry(step, outcome.getNumber(), at);
    }
}
