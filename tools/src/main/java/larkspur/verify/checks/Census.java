package larkspur.verify.checks;

import java.util.Map;
import java.util.TreeMap;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Origin;
import larkspur.verify.evidence.Sighting;

/** How many orders ended in each status, with those that no history explains counted apart. */
public final class Census {
    private final Map<String, Long> recorded = new TreeMap<>();
    private final Map<String, Long> byHand = new TreeMap<>();
    private long resolved;

    public Map<String, Long> recorded() {
        return new TreeMap<>(recorded);
    }

    public Map<String, Long> byHand() {
        return new TreeMap<>(byHand);
    }

    /** Recorded orders for which no 202 ever arrived. */
    public long resolved() {
        return resolved;
    }

    /** @param absent what to call it if the audit couldn't find it */
    void count(OrderEvidence order, String absent) {
        Origin origin = order.origin();
        Sighting end = order.end();
        (origin == null ? byHand : recorded)
                .merge(end == null ? absent : end.order().getStatus(), 1L, Long::sum);
        if (origin != null && origin.kind() == Origin.Kind.RESOLVED) {
            resolved++;
        }
    }

    void add(Census other) {
        other.recorded.forEach((status, count) -> recorded.merge(status, count, Long::sum));
        other.byHand.forEach((status, count) -> byHand.merge(status, count, Long::sum));
        resolved += other.resolved;
    }
}
