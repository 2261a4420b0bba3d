package larkspur.replication;

import java.util.List;

/** A store's replicas, best leader first, and which of them is here. */
record Group(StoreId id, String name, List<Integer> nodes, int self) {
    Group(StoreId id, List<Integer> nodes, int self) {
        this(id, id.toString(), List.copyOf(nodes), self);
        if (!nodes.contains(self) || nodes.stream().distinct().count() != nodes.size()) {
            throw new IllegalArgumentException("Node " + self + " can't hold a replica of " + id + " on " + nodes);
        }
    }

    boolean hasPeers() {
        return nodes.size() > 1;
    }
}
