package larkspur.verify.checks;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Buckets;
import larkspur.platform.ShardMap;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Sighting;

/**
 * How often each shard has been recovered. Each recovery raises its timeline, which calls' positions name, as do versions. A
 * timeline that the shard doesn't confirm excuses nothing.
 *
 * @param timelines each shard's present one
 * @param hasArchive whether recovery may have taken lost orders' baskets from an archive
 */
public record Recoveries(int foundedShards, List<Integer> timelines, boolean hasArchive) {
    public static final Recoveries NONE = new Recoveries(1, List.of(0), false);

    private static final int VERSION_BITS = 42;
    private static final int TIMELINE_DIGITS = 8;

    public boolean any() {
        return timelines.stream().anyMatch(timeline -> timeline > 0);
    }

    int shardOf(String customer) {
        return new ShardMap(foundedShards, timelines.size()).shardOf(Buckets.of(customer));
    }

    long present(String customer) {
        return timelines.get(shardOf(customer));
    }

    /** After a recovery every order shows its shard's timeline. An upgrade raises only the versions of the orders that it takes up. */
    long timelineOf(Sighting sighting) {
        long named = timelineIn(sighting.order());
        return named == 0 ? 0 : Math.min(named, present(sighting.order().getCustomer()));
    }

    /** The timeline that an order's version names. */
    static long timelineIn(SeenOrder order) {
        return order.getVersion() >>> VERSION_BITS;
    }

    static boolean isLaterTimeline(SeenOrder later, SeenOrder earlier) {
        return timelineIn(later) > timelineIn(earlier);
    }

    /** Empty if the provider turned it away, and so stored no position. */
    static OptionalLong timelineOf(Call call) {
        return call.getPosition().isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(Long.parseLong(call.getPosition(), 0, TIMELINE_DIGITS, 16));
    }

    /** The latest in which the order can have been placed: that of its first call, or the first that a version allows. */
    long latestOrigin(OrderEvidence order) {
        LongStream shown = LongStream.of(latestOriginByVersions(order));
        LongStream called = order.calls().stream().flatMapToLong(call -> timelineOf(call).stream());
        return LongStream.concat(shown, called).reduce(present(order.customer()), Math::min);
    }

    /** The orders that are placed in an upgrade's timeline, which is 1, show none. One that goes on to show 1 was there before. */
    private long latestOriginByVersions(OrderEvidence order) {
        List<Long> shown =
                order.states().stream().map(state -> timelineOf(state.first())).toList();
        return shown.contains(0L) && shown.contains(1L)
                ? 0
                : Math.max(1, shown.stream().reduce(Long.MAX_VALUE, Math::min));
    }

    /** Whether a recovery came between the order's placing and this sighting, and may have changed it. */
    boolean cameAfter(OrderEvidence order, Sighting sighting) {
        return latestOrigin(order) < timelineOf(sighting);
    }

    boolean separate(Sighting one, Sighting other) {
        return timelineOf(one) != timelineOf(other);
    }
}
