package larkspur.directory;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.DoubleStream;
import larkspur.directory.v1.Heartbeat;

/** How many requests each shard has and how busy each node is, by their last heartbeats. */
final class Traffic {
    /** A loop that is busy with fewer requests a second has some other reason. */
    static final int LEAST_PER_SECOND = 1000;

    /** Heartbeats also come out of turn, and a shorter time shows no rate. */
    private static final Duration SHORTEST_SPAN = Duration.ofMillis(700);

    /**
     * @param perSecond the requests that were served, since callers repeat a refused one many times
     * @param lesserHalf the part of the requests that came for the quieter half of its buckets
     */
    record Shard(int leader, double perSecond, double lesserHalf, boolean refusing) {}

    private record Counted(Heartbeat.Requests counts, long atNanos) {}

    private final Map<Integer, Counted> counted = new HashMap<>();
    private final Map<Integer, Shard> shards = new HashMap<>();
    private final Map<Integer, Double> busyShares = new HashMap<>();

    void hear(int node, Heartbeat heartbeat, long nowNanos) {
        boolean refusing = false;
        for (Heartbeat.Requests counts : heartbeat.getRequestsList()) {
            refusing |= hear(node, counts, nowNanos).refusing;
        }
        // A node that sheds may sleep for nearly half of the time.
        busyShares.put(node, refusing ? 1.0 : heartbeat.getBusyShare());
    }

    void keepOnly(IntPredicate nodes) {
        busyShares.keySet().removeIf(node -> !nodes.test(node));
        shards.values().removeIf(shard -> !nodes.test(shard.leader));
    }

    Map<Integer, Shard> shards() {
        return shards;
    }

    Map<Integer, Double> busyShares() {
        return busyShares;
    }

    /** Infinite if there are no figures. */
    static double median(DoubleStream figures) {
        double[] sorted = figures.sorted().toArray();
        return sorted.length == 0 ? Double.POSITIVE_INFINITY : sorted[sorted.length / 2];
    }

    private Shard hear(int node, Heartbeat.Requests counts, long now) {
        Counted then = counted.get(counts.getShard());
        Shard shard = shards.get(counts.getShard());
        if (then == null
                || shard == null
                || shard.leader != node
                || counts.getLowerHalf() < then.counts.getLowerHalf()) {
            shard = new Shard(node, shard == null ? 0 : shard.perSecond, 0, false);
        } else if (now - then.atNanos >= SHORTEST_SPAN.toNanos()) {
            long lower = counts.getLowerHalf() - then.counts.getLowerHalf();
            long upper = counts.getUpperHalf() - then.counts.getUpperHalf();
            long refused = counts.getRefused() - then.counts.getRefused();
            shard = new Shard(
                    node,
                    1e9 * (lower + upper - refused) / (now - then.atNanos),
                    (double) Math.min(lower, upper) / Math.max(1, lower + upper),
                    refused > 0);
        } else {
            return shard;
        }
        counted.put(counts.getShard(), new Counted(counts, now));
        shards.put(counts.getShard(), shard);
        return shard;
    }
}
