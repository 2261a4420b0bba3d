package larkspur.intake.orders;

import java.util.Objects;
import larkspur.events.v1.Step;
import larkspur.intake.v1.HistoryEntry.Outcome;

/**
 * An entry of an order's history is one number, in slots, rows and replies alike: the milliseconds since the order's acceptance, then
 * 3 bits of step and 4 of outcome. The top byte has the rest of the outcome's number, and so the first sixteen outcomes are stored as
 * every release has stored them.
 */
public final class HistoryEntries {
    private static final int STEP_BITS = 3;
    private static final int OUTCOME_BITS = 4;
    private static final int TOP_BYTE_SHIFT = Long.SIZE - Byte.SIZE;
    private static final long LATEST_TIME = (1L << (TOP_BYTE_SHIFT - STEP_BITS - OUTCOME_BITS)) - 1;

    /** In place of a time, for what a recovery has read from the providers' records. From cluster version 7. */
    public static final long UNKNOWN_TIME = LATEST_TIME;

    private HistoryEntries() {}

    public static long entry(Step step, int outcome, long at) {
        long high = (long) (outcome >>> OUTCOME_BITS) << TOP_BYTE_SHIFT;
        return high
                | (Math.min(at, LATEST_TIME) << STEP_BITS | step.getNumber()) << OUTCOME_BITS
                | (outcome & ((1 << OUTCOME_BITS) - 1));
    }

    public static long timeOf(long entry) {
        return (entry >>> (STEP_BITS + OUTCOME_BITS)) & LATEST_TIME;
    }

    /** Milliseconds since 1970, or 0 if the time is not known. */
    public static long wallMillisOf(long entry, long acceptedAt) {
        return timeOf(entry) == UNKNOWN_TIME ? 0 : acceptedAt + timeOf(entry);
    }

    /** The step's number. */
    public static int stepOf(long entry) {
        return (int) (entry >>> OUTCOME_BITS) & ((1 << STEP_BITS) - 1);
    }

    public static Outcome outcomeOf(long entry) {
        return Objects.requireNonNullElse(Outcome.forNumber(outcomeNumberOf(entry)), Outcome.UNRECOGNIZED);
    }

    static int outcomeNumberOf(long entry) {
        return (int) (entry >>> TOP_BYTE_SHIFT) << OUTCOME_BITS | ((int) entry & ((1 << OUTCOME_BITS) - 1));
    }
}
