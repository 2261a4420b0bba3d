package larkspur.verify.checks;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.ReturnedRefunds;
import larkspur.verify.evidence.StockSetting;
import org.jspecify.annotations.Nullable;

/**
 * What holds for a whole run, and every customer is judged under.
 *
 * @param clockError how far off the difference of any two times in the evidence may be
 * @param allowStuck whether an order may still be stuck at the end
 * @param backlogLimit null if unknown, and then P8 is not judged
 * @param replayAllMicros when each acknowledged replay of everything was sent
 * @param stock the stock ledger of each of the warehouse's regions
 * @param returnedRefunds the paid refunds that banks have sent back
 */
public record Terms(
        Duration clockError,
        boolean allowStuck,
        Budgets budgets,
        Faults faults,
        Recoveries recoveries,
        @Nullable BacklogLimit backlogLimit,
        List<Long> replayAllMicros,
        List<List<StockSetting>> stock,
        ReturnedRefunds returnedRefunds) {

    /** The limit, and the cluster's own count of orders, which includes those that the evidence doesn't have. */
    public record BacklogLimit(long orders, long everAccepted) {}

    /** For the checks that compare an order's ledger lines with its answers or with each other. */
    Terms of(OrderEvidence order) {
        return new Terms(
                clockError.plus(order.ledgerErrorMicros(), ChronoUnit.MICROS),
                allowStuck,
                budgets,
                faults,
                recoveries,
                backlogLimit,
                replayAllMicros,
                stock,
                returnedRefunds);
    }

    /** Whether the first instant was certainly before the second, whichever clocks told them. */
    boolean before(long earlierMicros, long laterMicros) {
        return before(earlierMicros, laterMicros, clockError);
    }

    static boolean before(long earlierMicros, long laterMicros, Duration clockError) {
        return earlierMicros < laterMicros - clockError.toNanos() / 1_000;
    }
}
