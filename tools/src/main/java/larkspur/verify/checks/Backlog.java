package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P8;

import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import larkspur.load.v1.Exchange;
import larkspur.verify.evidence.CustomerEvidence;
import larkspur.verify.evidence.Intent;
import larkspur.verify.evidence.OrderEvidence;
import org.jspecify.annotations.Nullable;

/**
 * P8: nothing is refused while the backlog is under 90% of its limit. The evidence gives only a ceiling on the backlog,
 * for each second: an order counts from its acceptance until an answer showed it at rest. So a refusal that is flagged was
 * certainly early, and one that passes may have been.
 */
final class Backlog {
    private static final long SECOND_MICROS = 1_000_000;

    private final NavigableMap<Long, Long> changeBySecond = new TreeMap<>();
    /** Counts by the second in which they were sent, and then answered. Each was decided at some time in between. */
    private final Map<Long, Map<Long, Long>> refusals = new TreeMap<>();

    private long orders;

    void check(CustomerEvidence customer, Terms terms, Findings findings) {
        if (terms.backlogLimit() == null) {
            return;
        }
        for (Intent intent : customer.intents()) {
            findings.count(P8, intent.tries().size());
            for (Exchange each : intent.tries()) {
                if (each.getProblem().equals("backlog_full")) {
                    countRefusals(each.getSentMicros() / SECOND_MICROS, each.getAnsweredMicros() / SECOND_MICROS, 1);
                }
            }
        }
        // The margin covers the clocks, and a count that reaches intake a little late.
        long marginSeconds = 2 + terms.clockError().toSeconds();
        for (OrderEvidence order : customer.orders()) {
            if (order.states().isEmpty()) {
                continue;
            }
            orders++;
            countWhileUnsettled(order, marginSeconds);
        }
    }

    /** The replay of a failed capture makes it owed again, at some time after it last read as failed. */
    private void countWhileUnsettled(OrderEvidence order, long marginSeconds) {
        long from = order.acceptedMicros() / SECOND_MICROS - marginSeconds;
        long lastFailed = Long.MIN_VALUE;
        long until = Long.MIN_VALUE;
        boolean counted = true;
        changeBySecond.merge(from, 1L, Long::sum);
        for (var state : order.states()) {
            String charge = state.order().getCharge();
            if (!counted && lastFailed != Long.MIN_VALUE && (charge.equals("charging") || charge.equals("charged"))) {
                changeBySecond.merge(Math.max(until, lastFailed - marginSeconds), 1L, Long::sum);
                counted = true;
                lastFailed = Long.MIN_VALUE;
            }
            boolean owesDispatch = state.order().getAwaitsDispatch() && !charge.equals("failed");
            if (counted && state.first().isAtRest() && !owesDispatch) {
                until = state.first().answeredMicros() / SECOND_MICROS + marginSeconds;
                changeBySecond.merge(until, -1L, Long::sum);
                counted = false;
            }
            if (charge.equals("failed")) {
                lastFailed = state.last().sentMicros() / SECOND_MICROS;
            }
        }
    }

    void add(Backlog other) {
        orders += other.orders;
        other.changeBySecond.forEach((second, change) -> changeBySecond.merge(second, change, Long::sum));
        other.refusals.forEach(
                (sent, counts) -> counts.forEach((answered, count) -> countRefusals(sent, answered, count)));
    }

    void conclude(Terms.@Nullable BacklogLimit stated, Findings findings) {
        if (stated == null) {
            return;
        }
        long limit = stated.orders();
        // Orders that the evidence doesn't have may have been open all along.
        long ceiling = Math.max(0, stated.everAccepted() - orders);
        NavigableMap<Long, Long> ceilingFrom = new TreeMap<>(Map.of(Long.MIN_VALUE, ceiling));
        for (Map.Entry<Long, Long> change : changeBySecond.entrySet()) {
            ceiling += change.getValue();
            ceilingFrom.put(change.getKey(), ceiling);
        }
        refusals.forEach((sent, counts) -> counts.forEach((answered, count) -> {
            long highest = Collections.max(ceilingFrom
                    .subMap(ceilingFrom.floorKey(sent), true, answered, true)
                    .values());
            if (highest < 0.9 * limit) {
                findings.flag(
                        P8,
                        "%d orders were told backlog_full at %s, when at most %d of the limit of %d were unsettled"
                                .formatted(count, Words.time(answered * SECOND_MICROS), highest, limit));
            }
        }));
    }

    private void countRefusals(long sentSecond, long answeredSecond, long count) {
        // A clock that was stepped back can put an answer before its request.
        refusals.computeIfAbsent(Math.min(sentSecond, answeredSecond), _ -> new TreeMap<>())
                .merge(answeredSecond, count, Long::sum);
    }
}
