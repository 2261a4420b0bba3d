package larkspur.engine.messaging;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import larkspur.engine.routing.Placement;
import larkspur.engine.routing.ShardGossip;
import larkspur.engine.transactions.Header;
import larkspur.engine.transactions.NodeContext;
import larkspur.engine.transactions.StoreId;
import larkspur.platform.Network.Topic;
import larkspur.spi.Service;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Which services each shard's nodes run, as one bit for each service's number. They differ while a release that adds one rolls out. */
public final class ServiceRoster {
    private static final Logger LOG = LoggerFactory.getLogger(ServiceRoster.class);

    private final Set<Integer> warned = new HashSet<>();
    private final int own;
    private final String ownWord;
    private final IntFunction<List<Integer>> nodesOfShard;
    private final ShardGossip peers;

    public ServiceRoster(NodeContext world, Placement placement, List<Service> services) {
        own = services.stream().mapToInt(service -> 1 << service.number()).sum();
        nodesOfShard = shard -> services.stream()
                .map(service -> placement.groupOf(new StoreId(service.name(), shard)))
                .distinct()
                .flatMap(group -> placement.nodesOf(group).stream())
                .distinct()
                .toList();
        ownWord = Integer.toString(own);
        Optional<String> word = Optional.of(ownWord);
        peers = new ShardGossip(
                world, Topic.SERVICES, () -> placement.nodesSharingShardsWith(world.node()), nodesOfShard, () -> word);
    }

    /**
     * A service joins on any node's word. It leaves only when every node is heard to be without it, and one of them had it: if those
     * that had it have only left the shard, its roll-out may still go on.
     */
    void update(int shard, Header header) {
        if (header.services() == own && header.upgradedNodes().isEmpty() && peers.allSay(ownWord)) {
            return;
        }
        List<String> words = peers.heardOf(shard);
        int heard = words.stream().mapToInt(Integer::parseInt).reduce(own, (some, more) -> some | more);
        List<Integer> upgraded = header.upgradedNodes();
        if ((header.services() & ~heard) != 0
                && (words.size() < nodesOfShard.apply(shard).size() || haveLeft(shard, upgraded))) {
            header.noteServices(header.services() | heard, upgraded);
            return;
        }
        String all = Integer.toString(heard);
        header.noteServices(
                heard,
                words.stream().allMatch(all::equals)
                        ? List.of()
                        : nodesOfShard.apply(shard).stream()
                                .filter(node -> peers.says(node, all))
                                .sorted()
                                .toList());
    }

    private boolean haveLeft(int shard, List<Integer> upgraded) {
        boolean left = !upgraded.isEmpty() && Collections.disjoint(upgraded, nodesOfShard.apply(shard));
        if (left && warned.add(shard)) {
            LOG.warn(
                    "Shard {} keeps all its events for a service that only nodes {} ran. Run that service on one of its nodes",
                    shard,
                    upgraded);
        }
        return left;
    }

    boolean runsAll(int services) {
        return (services & ~own) == 0;
    }
}
