package larkspur.engine.routing;

import java.util.List;
import larkspur.engine.transactions.StoreId;
import larkspur.platform.ShardMap;
import larkspur.replication.GroupId;

/** Where the stores are. */
public interface Placement {
    int shards();

    default ShardMap shardMap() {
        return ShardMap.unsplit(shards());
    }

    /** Takes a shard's word that there are at least so many, which the cluster's map may not show yet. */
    default void hearOfShards(int count) {}

    /** Whether the split that makes this shard is asked for now. */
    default boolean wantsShard(int shard) {
        return false;
    }

    /** How many shards the cluster's map has, which may be fewer than have been heard of. */
    default int mappedShards() {
        return shards();
    }

    /** The Raft group that holds a service's store. It may hold other services' stores of that shard too, and never changes. */
    GroupId groupOf(StoreId store);

    /** The nodes that hold a group's replicas, with the preferred leader first. They may change at any time. */
    List<Integer> nodesOf(GroupId group);

    /** The nodes of all the shards of which this node holds a store. */
    List<Integer> nodesSharingShardsWith(int node);
}
