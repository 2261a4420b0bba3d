package larkspur.verify.checks;

import java.util.List;
import java.util.stream.LongStream;
import larkspur.platform.Buckets;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Sighting;

/**
 * How often each shard has been recovered. Each recovery raises its timeline, which versions and calls' positions both name. A
 * timeline that the shard doesn't confirm excuses nothing.
 *
 * @param timelines each shard's present one
 */
public record Recoveries(List<Integer> timelines) {
    public static final Recoveries NONE = new Recoveries(List.of(0));

    private static final int VERSION_BITS = 42;
    private static final int TIMELINE_DIGITS = 8;

    public boolean any() {
        return timelines.stream().anyMatch(timeline -> timeline > 0);
    }

    int shardOf(String customer) {
        return Buckets.shardOf(Buckets.of(customer), timelines.size());
    }

    long present(String customer) {
        return timelines.get(shardOf(customer));
    }

    /** That of the order's latest change by then. An order that had come to rest keeps its version through a recovery. */
    long timelineOf(Sighting sighting) {
        long named = sighting.order().getVersion() >>> VERSION_BITS;
        return named == 0 ? 0 : Math.min(named, present(sighting.order().getCustomer()));
    }

    /** The earliest in which anything shows the order, and 0 if nothing tells. */
    long firstTimelineOf(OrderEvidence order) {
        long present = present(order.customer());
        if (present == 0) {
            return 0;
        }
        LongStream shown = order.states().stream().mapToLong(state -> timelineOf(state.first()));
        LongStream called = order.calls().stream()
                .map(Call::getPosition)
                .filter(position -> !position.isEmpty())
                .mapToLong(position -> Long.parseLong(position, 0, TIMELINE_DIGITS, 16));
        return Math.min(present, LongStream.concat(shown, called).min().orElse(0));
    }

    /** Whether the order was placed before its shard's latest recovery. */
    boolean haveMet(OrderEvidence order) {
        return firstTimelineOf(order) < present(order.customer());
    }

    /** Whether a recovery had changed the order by then. */
    boolean haveChanged(OrderEvidence order, Sighting sighting) {
        return firstTimelineOf(order) < timelineOf(sighting);
    }

    boolean separate(Sighting one, Sighting other) {
        return timelineOf(one) != timelineOf(other);
    }
}
