package larkspur.verify.checks;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Origin;
import larkspur.verify.evidence.StockSetting;
import org.jspecify.annotations.Nullable;

/**
 * What holds for a whole run, and every customer is judged under.
 *
 * @param clockError how far off the difference of any two times in the evidence may be
 * @param allowStuck whether an order may still be stuck at the end
 * @param retryBudget that of the whole run, or null if unknown
 * @param presentBudget the retry budget that all nodes have now, or null
 * @param backlogLimit null if unknown, and then P8 is not judged
 * @param lastStartMicros the latest time at which a node can have started, or null if a node doesn't say
 * @param replayAllMicros when each acknowledged replay of everything was sent
 * @param stock the stock ledger of each of the warehouse's regions
 */
public record Terms(
        Duration clockError,
        boolean allowStuck,
        @Nullable Duration retryBudget,
        @Nullable Duration presentBudget,
        @Nullable BacklogLimit backlogLimit,
        @Nullable Long lastStartMicros,
        List<Long> replayAllMicros,
        List<List<StockSetting>> stock) {

    /** The limit, and the cluster's own count of orders, which includes those that the evidence doesn't have. */
    public record BacklogLimit(long orders, long everAccepted) {}

    /** For the checks that compare an order's ledger lines with its answers or with each other. */
    Terms of(OrderEvidence order) {
        return new Terms(
                clockError.plus(order.ledgerErrorMicros(), ChronoUnit.MICROS),
                allowStuck,
                retryBudget,
                presentBudget,
                backlogLimit,
                lastStartMicros,
                replayAllMicros,
                stock);
    }

    /** Null if unknown, and then P11 is not judged. Only a node's start changes the budget. */
    @Nullable
    Duration budgetOf(OrderEvidence order) {
        return retryBudget == null && isSinceLastStart(order) ? presentBudget : retryBudget;
    }

    /** Whether the order was certainly first sent after every node had started. */
    boolean isSinceLastStart(OrderEvidence order) {
        Origin origin = order.origin();
        return lastStartMicros != null
                && origin != null
                && before(lastStartMicros, origin.intent().firstSentMicros());
    }

    /** Whether the first instant was certainly before the second, whichever clocks told them. */
    boolean before(long earlierMicros, long laterMicros) {
        return before(earlierMicros, laterMicros, clockError);
    }

    static boolean before(long earlierMicros, long laterMicros, Duration clockError) {
        return earlierMicros < laterMicros - clockError.toNanos() / 1_000;
    }
}
