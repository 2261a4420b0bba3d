package larkspur.directory;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import larkspur.directory.v1.Heartbeat;
import larkspur.platform.ShardMap;

/**
 * Finds a shard that a split would relieve: it has for seconds had far more requests than the others, its leader is busy, and both halves
 * of its buckets have their part in that. One hot customer would end up alone in a shard that was as hot. See journal/leads-by-load.md.
 */
final class HotShards {
    private static final double BUSY = 0.7;

    /** Times the requests of the median of the other shards. A shard that is next to be split has twice those of a half anyway. */
    private static final int HOT = 3;

    /** A loop that is busy with fewer has some other reason. */
    private static final int LEAST_PER_SECOND = 1000;

    private static final double LEAST_PART_OF_A_HALF = 0.25;

    /** Shards can't be merged again. Its leader's other groups have left by then, which may be enough. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** Each shard costs its nodes some CPU, however little it does. */
    private static final int MOST_FOR_A_NODE = 16;

    /** The shards before the hot one split too, and for good. In a large cluster that would cost far more than one hot shard does. */
    private static final int MOST_AT_ONCE = 16;

    /** Heartbeats also come out of turn, and a shorter time shows no rate. */
    private static final Duration SHORTEST_SPAN = Duration.ofMillis(700);

    /** @param hotSince when it was last not hot */
    private record Reading(int leader, Heartbeat.Requests counts, long atNanos, double perSecond, long hotSince) {}

    private final Map<Integer, Reading> readings = new HashMap<>();
    private int shardCount;

    void hear(int node, Heartbeat heartbeat, long nowNanos) {
        heartbeat.getRequestsList().forEach(counts -> hear(node, counts, heartbeat.getBusyShare() > BUSY, nowNanos));
    }

    /** How many shards it takes for a hot one to be split. Shards split in the order of their numbers, so those before it must too. */
    OptionalInt wanted(ShardMap shards, int nodes) {
        if (shards.count() != shardCount) {
            shardCount = shards.count();
            readings.clear();
        }
        // Moving leads can even out a smaller shard. And its heat would never end, since splits halve the others too.
        double partOfANode =
                readings.values().stream().mapToDouble(Reading::perSecond).sum() / nodes;
        return readings.entrySet().stream()
                .filter(each -> each.getValue().perSecond > partOfANode)
                .filter(each -> each.getKey() < shards.count()
                        && each.getValue().atNanos - each.getValue().hotSince >= PATIENCE.toNanos())
                .mapToInt(each -> shards.rangeOf(each.getKey()).nextChild() + 1)
                .filter(count -> count <= Math.min(MOST_FOR_A_NODE * nodes, shards.count() + MOST_AT_ONCE))
                .min();
    }

    private void hear(int node, Heartbeat.Requests counts, boolean busy, long now) {
        int shard = counts.getShard();
        Reading last = readings.get(shard);
        if (last == null || last.leader != node || counts.getLowerHalf() < last.counts.getLowerHalf()) {
            readings.put(shard, new Reading(node, counts, now, last == null ? 0 : last.perSecond, now));
        } else if (now - last.atNanos >= SHORTEST_SPAN.toNanos()) {
            double lower = (double) (counts.getLowerHalf() - last.counts.getLowerHalf());
            double upper = (double) (counts.getUpperHalf() - last.counts.getUpperHalf());
            double perSecond = (lower + upper) * 1e9 / (now - last.atNanos);
            boolean hot = busy
                    && Math.min(lower, upper) >= LEAST_PART_OF_A_HALF * (lower + upper)
                    && perSecond >= LEAST_PER_SECOND
                    && perSecond >= HOT * usualPerSecondBeside(shard);
            readings.put(shard, new Reading(node, counts, now, perSecond, hot ? last.hotSince : now));
        }
    }

    /** A cluster with one shard has it by its operator's choice. */
    private double usualPerSecondBeside(int shard) {
        double[] others = readings.entrySet().stream()
                .filter(each -> each.getKey() != shard)
                .mapToDouble(each -> each.getValue().perSecond)
                .sorted()
                .toArray();
        return others.length == 0 ? Double.POSITIVE_INFINITY : others[others.length / 2];
    }
}
