package larkspur.saga;

import java.util.List;
import larkspur.replication.StoreId;

/** Where the stores are. */
public interface Placement {
    int shards();

    /** The nodes that hold a store's replicas, with the preferred leader first. */
    List<Integer> nodesOf(StoreId store);
}
