package larkspur.saga.messaging;

import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import larkspur.platform.Network.Topic;
import larkspur.rules.Service;
import larkspur.saga.routing.Placement;
import larkspur.saga.routing.ShardGossip;
import larkspur.saga.transactions.StoreId;
import larkspur.saga.transactions.Surroundings;

/** Which services each shard's nodes run, as one bit for each service's number. They differ while a release that adds one rolls out. */
public final class Roster {
    private final int own;
    private final IntFunction<List<Integer>> nodesOfShard;
    private final ShardGossip peers;

    public Roster(Surroundings world, Placement placement, List<Service> services) {
        own = services.stream().mapToInt(service -> 1 << service.number()).sum();
        nodesOfShard = shard -> services.stream()
                .map(service -> placement.groupOf(new StoreId(service.name(), shard)))
                .distinct()
                .flatMap(group -> placement.nodesOf(group).stream())
                .distinct()
                .toList();
        Optional<String> word = Optional.of(Integer.toString(own));
        peers = new ShardGossip(world, Topic.SERVICES, placement.shards(), nodesOfShard, () -> word);
    }

    /** A service joins on any node's word, and leaves only when every node is heard to be without it. */
    int update(int shard, int known) {
        List<String> words = peers.heardOf(shard);
        int heard = words.stream().mapToInt(Integer::parseInt).reduce(own, (some, more) -> some | more);
        return (known & ~heard) != 0 && words.size() < nodesOfShard.apply(shard).size() ? known | heard : heard;
    }

    boolean runsAll(int services) {
        return (services & ~own) == 0;
    }
}
