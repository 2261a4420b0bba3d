package larkspur.directory;

import java.time.Duration;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import larkspur.platform.ShardMap;

/**
 * Finds a shard that a split would relieve: it has for long had far more requests than the others, its leader is busy while most nodes have
 * room, and both halves of its buckets have their part in that. One hot customer would end up alone in a shard that was as hot.
 * See journal/leads-by-load.md.
 */
final class HotShards {
    private static final double BUSY = 0.7;

    /** A busier node could not lead half of a hot shard. And if it sheds, its own shards look cooler than they are. */
    private static final double ROOMY = 0.6;

    /** Times the requests of the median of the other shards. A shard that is next to be split has twice those of a half anyway. */
    private static final int HOT = 3;

    /** Times one node's equal part of all requests. Moving leads can even out a smaller shard, and splits would never end its heat, since they halve the others too. */
    private static final double TOO_MUCH_FOR_A_NODE = 1.25;

    private static final double LEAST_PART_OF_A_HALF = 0.25;

    /** Shards can't be merged again, so the heat must last this long, and longer for each shard that the split adds. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final Duration PATIENCE_PER_SHARD = Duration.ofSeconds(5);

    /** After a split, the halves must first have had the time to move apart and to work off their queues. */
    private static final Duration PAUSE_AFTER_A_SPLIT = Duration.ofMinutes(1);

    /** Each shard costs its nodes some CPU, however little it does. */
    private static final int MOST_FOR_A_NODE = 16;

    /** The shards before the hot one split too, and for good. In a large cluster that would cost far more than one hot shard does. */
    private static final int MOST_AT_ONCE = 16;

    private final Traffic traffic;
    private final Spells heat = new Spells(patience(MOST_AT_ONCE));
    private int shardCount;
    private Duration sinceSplit = PAUSE_AFTER_A_SPLIT;

    HotShards(Traffic traffic) {
        this.traffic = traffic;
    }

    /**
     * How many shards it takes for a hot one to be split. Shards split in the order of their numbers, so those before it must too.
     *
     * @param elapsed since the last call
     */
    OptionalInt review(ShardMap shards, int nodes, Duration elapsed) {
        sinceSplit = shardCount > 0 && shards.count() != shardCount ? Duration.ZERO : sinceSplit.plus(elapsed);
        shardCount = shards.count();
        if (sinceSplit.compareTo(PAUSE_AFTER_A_SPLIT) < 0) {
            IntStream.range(0, shardCount).forEach(heat::end);
            return OptionalInt.empty();
        }
        double partOfANode = traffic.shards().values().stream()
                        .mapToDouble(Traffic.Shard::perSecond)
                        .sum()
                / nodes;
        int most = Math.min(MOST_FOR_A_NODE * nodes, shardCount + MOST_AT_ONCE);
        IntStream.Builder counts = IntStream.builder();
        for (int shard = 0; shard < shardCount; shard++) {
            int count = shards.rangeOf(shard).nextChild() + 1;
            Duration hotFor = heat.note(shard, isHot(shard, partOfANode), elapsed);
            if (count <= most && hotFor.compareTo(patience(count - shardCount)) >= 0) {
                counts.add(count);
            }
        }
        return counts.build().min();
    }

    private static Duration patience(int addedShards) {
        return PATIENCE.plus(PATIENCE_PER_SHARD.multipliedBy(addedShards));
    }

    /** A cluster's only shard never is, since that is its operator's choice. */
    private boolean isHot(int number, double partOfANode) {
        Traffic.Shard shard = traffic.shards().get(number);
        return shard != null
                && shard.perSecond() > TOO_MUCH_FOR_A_NODE * partOfANode
                && shard.perSecond() >= Traffic.LEAST_PER_SECOND
                && shard.lesserHalf() >= LEAST_PART_OF_A_HALF
                && traffic.busyShares().getOrDefault(shard.leader(), 0.0) > BUSY
                && medianBeside(shard.leader(), traffic.busyShares(), share -> share) <= ROOMY
                && shard.perSecond() >= HOT * medianBeside(number, traffic.shards(), Traffic.Shard::perSecond);
    }

    private static <T> double medianBeside(int key, Map<Integer, T> all, ToDoubleFunction<T> figure) {
        return Traffic.median(all.entrySet().stream()
                .filter(each -> each.getKey() != key)
                .mapToDouble(each -> figure.applyAsDouble(each.getValue())));
    }
}
