package larkspur.node;

import com.google.protobuf.Empty;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import larkspur.platform.Network.Topic;
import larkspur.saga.transactions.Surroundings;

/**
 * Knows which shards are short of disk, by one measure. An order is written to every replica, so a node that is short says so to
 * the nodes that it shares a shard with, for as long as it is. One that has stopped says nothing, and the others go on
 * without it.
 */
final class DiskWatch {
    private static final Duration PERIOD = Duration.ofMillis(250);
    private static final Duration REMEMBERED = Duration.ofSeconds(2);

    private final Surroundings world;
    private final Topic topic;
    private final int shards;
    private final IntFunction<List<Integer>> nodesOfShard;
    private final BooleanSupplier shortOfDisk;
    private final Map<Integer, Long> shortAtNanos = new HashMap<>();

    DiskWatch(
            Surroundings world,
            Topic topic,
            int shards,
            IntFunction<List<Integer>> nodesOfShard,
            BooleanSupplier shortOfDisk) {
        this.world = world;
        this.topic = topic;
        this.shortOfDisk = shortOfDisk;
        this.shards = shards;
        this.nodesOfShard = nodesOfShard;
        world.network()
                .listen(topic, (from, _) -> shortAtNanos.put(from, world.loop().nanoTime()));
        world.loop().execute(this::look);
    }

    boolean isShort(int shard) {
        return !shortAtNanos.isEmpty() && nodesOfShard.apply(shard).stream().anyMatch(shortAtNanos::containsKey);
    }

    private void look() {
        long now = world.loop().nanoTime();
        shortAtNanos.values().removeIf(at -> now - at > REMEMBERED.toNanos());
        if (shortOfDisk.getAsBoolean()) {
            IntStream.range(0, shards)
                    .mapToObj(nodesOfShard)
                    .filter(nodes -> nodes.contains(world.node()))
                    .flatMap(List::stream)
                    .distinct()
                    .forEach(node -> world.network().send(node, topic, Empty.getDefaultInstance()));
        }
        world.loop().schedule(PERIOD, this::look);
    }
}
