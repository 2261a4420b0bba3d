package larkspur.node;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import larkspur.replication.StoreId;
import larkspur.saga.Placement;

/**
 * Puts shard <i>s</i> on the <i>s</i>th node and the two after it. So leaders are spread evenly, a shard's four stores lead
 * from one node, and a node shares stores with four others however large the cluster is.
 *
 * @param serviceNodes the nodes that a service is confined to, if it is
 */
record RingPlacement(int nodes, int shards, Map<String, List<Integer>> serviceNodes) implements Placement {
    private static final int REPLICAS = 3;

    @Override
    public List<Integer> nodesOf(StoreId store) {
        List<Integer> confined = serviceNodes.get(store.service());
        int ring = confined == null ? nodes : confined.size();
        return IntStream.range(0, Math.min(REPLICAS, ring))
                .map(replica -> (store.shard() + replica) % ring)
                .mapToObj(place -> confined == null ? Integer.valueOf(place) : confined.get(place))
                .toList();
    }

    /** The nodes that hold any of a shard's stores. */
    List<Integer> nodesOfShard(int shard) {
        return NodeSettings.SERVICES.stream()
                .flatMap(service -> nodesOf(new StoreId(service, shard)).stream())
                .distinct()
                .toList();
    }

    /** Nodes that differ in this would look for an order in different places. */
    String fingerprint() {
        return "ring 1: %d nodes, %d shards, services %s".formatted(nodes, shards, new TreeMap<>(serviceNodes));
    }
}
