package larkspur.archive;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import larkspur.platform.Loop;

/**
 * Tells whether the shards that this node leads are in a sale, for which the archive's sweeps can wait. It goes by their orders and not by
 * the loop's load, which a sweep raises by itself. See journal/price-of-production.md.
 */
final class SaleWatch {
    /** A rate that lasts longer is the usual load. */
    private static final Duration LONGEST_SALE = Duration.ofHours(2);

    private final Loop loop;
    private final int leastOrdersASecond;

    // By shard, how many orders it has ever accepted.
    private Map<Integer, Long> earlier = Map.of();
    private Map<Integer, Long> counts = new HashMap<>();

    private long roundEndedNanos;
    private boolean selling;

    /** Calm takes off as much as a sale adds. So sweeps get at least half of the time, however the load comes and goes. */
    private long soldForNanos;

    SaleWatch(Loop loop, int leastOrdersASecond) {
        this.loop = loop;
        this.leastOrdersASecond = leastOrdersASecond;
        this.roundEndedNanos = loop.nanoTime();
    }

    void count(int shard, long accepted) {
        counts.put(shard, accepted);
    }

    /** Call it every few seconds, once the led shards have been counted. */
    void endRound() {
        long orders = counts.entrySet().stream()
                .mapToLong(now -> Math.max(0, now.getValue() - earlier.getOrDefault(now.getKey(), now.getValue())))
                .sum();
        long nanos = loop.nanoTime() - roundEndedNanos;
        selling = orders > leastOrdersASecond * (nanos / 1e9);
        soldForNanos = Math.clamp(soldForNanos + (selling ? nanos : -nanos), 0, LONGEST_SALE.toNanos());
        roundEndedNanos += nanos;
        earlier = counts;
        counts = new HashMap<>();
    }

    /** Whether there is a sale, and it has not yet gone on for so long. */
    boolean isOnForLessThan(Duration patience) {
        return selling
                && soldForNanos + loop.nanoTime() - roundEndedNanos
                        < Math.min(patience.toNanos(), LONGEST_SALE.toNanos());
    }
}
