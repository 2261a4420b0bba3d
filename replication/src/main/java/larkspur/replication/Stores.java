package larkspur.replication;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The replicas on one node. They share one log, one fsync a tick and one connection to each peer. Use it on the loop. */
public interface Stores {
    /**
     * Opens this node's replica of a store, from disk if it is there.
     *
     * @param nodes where the store's replicas are. The first that is up and has caught up is made the leader
     * @param onLeading called each time this replica becomes the leader
     */
    void open(StoreId id, List<Integer> nodes, Function<Store, Store.Leader> onLeading);

    /** Who this node's replica believes leads, or null if it knows of none or this node has no such replica. */
    @Nullable
    Leadership leadership(StoreId id);

    List<ReplicaStatus> status();

    /** Hands on every leadership that it can within a few seconds, takes no more, and then runs the task. */
    void handOver(Runnable done);

    /** A leader and its term. Of two, the one with the higher term is newer. */
    record Leadership(int node, int term) {}

    /**
     * One replica, for operators.
     *
     * @param ready it has caught up and votes
     * @param waitingFor the nodes that must answer before it can take part
     */
    record ReplicaStatus(
            StoreId id,
            @Nullable Leadership leadership,
            boolean ready,
            List<Integer> waitingFor,
            long commitIndex,
            long checkpointIndex) {}
}
