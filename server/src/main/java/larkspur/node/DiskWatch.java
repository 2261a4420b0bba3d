package larkspur.node;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import larkspur.engine.routing.ShardGossip;
import larkspur.engine.transactions.NodeContext;
import larkspur.platform.Network.Topic;

/** Knows which shards are short of disk, by one measure. An order is written to every replica, so any running node's shortage counts. */
final class DiskWatch {
    private final ShardGossip shortages;

    DiskWatch(
            NodeContext world,
            Topic topic,
            Supplier<List<Integer>> listeners,
            IntFunction<List<Integer>> nodesOfShard,
            BooleanSupplier shortOfDisk) {
        shortages = new ShardGossip(
                world,
                topic,
                listeners,
                nodesOfShard,
                () -> shortOfDisk.getAsBoolean() ? Optional.of("") : Optional.empty());
    }

    boolean isShort(int shard) {
        return !shortages.heardOf(shard).isEmpty();
    }
}
