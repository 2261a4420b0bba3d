package larkspur.engine.routing;

import java.util.List;
import larkspur.engine.transactions.StoreId;
import larkspur.replication.GroupId;

/** Where the stores are. */
public interface Placement {
    int shards();

    /** The Raft group that holds a service's store. It may hold other services' stores of that shard too, and never changes. */
    GroupId groupOf(StoreId store);

    /** The nodes that hold a group's replicas, with the preferred leader first. They may change at any time. */
    List<Integer> nodesOf(GroupId group);

    /** The nodes of all the shards of which this node holds a store. */
    List<Integer> nodesSharingShardsWith(int node);
}
