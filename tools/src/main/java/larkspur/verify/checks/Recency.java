package larkspur.verify.checks;

import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Origin;
import larkspur.verify.evidence.Outcome;

/**
 * Which of two orders is the newer. Their {@code accepted_at} is by a node's wall clock, which nobody
 * measures and which may step, so it counts only where it fits the requests and answers around it.
 */
final class Recency {
    /** The API cuts its times down to whole milliseconds. */
    private static final long ROUNDING_MICROS = 1_000;

    private Recency() {}

    static boolean isNewer(OrderEvidence order, OrderEvidence other, Terms terms) {
        if (order.states().isEmpty() || other.states().isEmpty()) {
            return false;
        }
        return wasSentAfter(order, other, terms)
                || (terms.before(other.claimedAcceptedMicros(), order.claimedAcceptedMicros())
                        && hasCredibleTime(order, terms)
                        && hasCredibleTime(other, terms));
    }

    /** Only a key's first 202 shows that the history has the try which made the order. */
    private static boolean wasSentAfter(OrderEvidence order, OrderEvidence other, Terms terms) {
        Origin origin = order.origin();
        return origin != null
                && terms.before(other.firstSeenMicros(), origin.intent().firstSentMicros())
                && origin.intent().tries(Outcome.ACCEPTED).stream().anyMatch(each -> !each.getReplayed());
    }

    private static boolean hasCredibleTime(OrderEvidence order, Terms terms) {
        long claimed = order.claimedAcceptedMicros();
        Origin origin = order.origin();
        return !terms.before(order.firstSeenMicros(), claimed)
                && (origin == null
                        || !terms.before(
                                claimed + ROUNDING_MICROS, origin.intent().firstSentMicros()));
    }
}
