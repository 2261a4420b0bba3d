package larkspur.node;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import larkspur.replication.StoreId;
import larkspur.saga.Placement;

/**
 * Puts shard <i>s</i> on the <i>s</i>th node and the two after it. So leaders are spread evenly, and a node shares groups
 * with four others however large the cluster is. A shard's services share one group, except those that are confined.
 *
 * @param serviceNodes the nodes that a service is confined to, if it is
 */
record RingPlacement(int nodes, int shards, Map<String, List<Integer>> serviceNodes) implements Placement {
    private static final int REPLICAS = 3;

    private static final String SHARED = "orders";

    @Override
    public StoreId groupOf(StoreId store) {
        return serviceNodes.containsKey(store.service()) ? store : new StoreId(SHARED, store.shard());
    }

    List<StoreId> groupsOf(int shard) {
        return NodeSettings.SERVICES.stream()
                .map(service -> groupOf(new StoreId(service, shard)))
                .distinct()
                .toList();
    }

    @Override
    public List<Integer> nodesOf(StoreId group) {
        List<Integer> confined = serviceNodes.get(group.service());
        int ring = confined == null ? nodes : confined.size();
        return IntStream.range(0, Math.min(REPLICAS, ring))
                .map(replica -> (group.shard() + replica) % ring)
                .mapToObj(place -> confined == null ? Integer.valueOf(place) : confined.get(place))
                .toList();
    }

    /** The nodes that hold any of a shard's stores. */
    List<Integer> nodesOfShard(int shard) {
        return groupsOf(shard).stream()
                .flatMap(group -> nodesOf(group).stream())
                .distinct()
                .toList();
    }

    /** Nodes that differ in this would look for an order in different places. */
    String fingerprint() {
        return "ring 2: %d nodes, %d shards, services %s".formatted(nodes, shards, new TreeMap<>(serviceNodes));
    }
}
