package larkspur.node;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import larkspur.directory.ClusterMap;
import larkspur.directory.Directory;
import larkspur.directory.GroupPlacements;
import larkspur.engine.routing.Placement;
import larkspur.engine.transactions.StoreId;
import larkspur.platform.ShardMap;
import larkspur.replication.GroupId;

/** Where the stores are, by this node's map. A shard's services share one group, except those with nodes of their own. */
final class MapPlacement implements Placement {
    static final String SHARED = "orders";

    private final ClusterSettings settings;
    private final ClusterMap clusterMap;
    private final Map<GroupId, List<Integer>> nodes = new HashMap<>();
    private final Map<Integer, List<Integer>> sharing = new HashMap<>();
    private long version;
    private ShardMap heard;

    MapPlacement(ClusterSettings settings, ClusterMap clusterMap) {
        this.settings = settings;
        this.clusterMap = clusterMap;
        this.heard = clusterMap.shardMap();
    }

    @Override
    public int shards() {
        return shardMap().count();
    }

    @Override
    public ShardMap shardMap() {
        return heard.count() > clusterMap.shardMap().count() ? heard : clusterMap.shardMap();
    }

    @Override
    public void hearOfShards(int count) {
        if (count > heard.count()) {
            heard = new ShardMap(heard.founded(), count);
        }
    }

    @Override
    public boolean wantsShard(int shard) {
        return clusterMap.splitting().getAsked() && shard == mappedShards();
    }

    @Override
    public int mappedShards() {
        return clusterMap.shardMap().count();
    }

    @Override
    public GroupId groupOf(StoreId store) {
        return new GroupId(
                settings.serviceNodes().containsKey(store.service()) ? store.service() : SHARED, store.shard());
    }

    @Override
    public List<Integer> nodesOf(GroupId group) {
        forgetIfOld();
        return nodes.computeIfAbsent(group, id -> GroupPlacements.nodesOf(clusterMap.groupPlacement(id)));
    }

    @Override
    public List<Integer> nodesSharingShardsWith(int node) {
        forgetIfOld();
        return sharing.computeIfAbsent(
                node,
                _ -> clusterMap.groupsNeeding(node).stream()
                        .filter(group -> !group.equals(Directory.GROUP))
                        .map(group -> nodesOfShard(group.shard()))
                        .filter(holders -> holders.contains(node))
                        .flatMap(List::stream)
                        .distinct()
                        .sorted()
                        .toList());
    }

    /** The nodes that hold any of a shard's stores. */
    List<Integer> nodesOfShard(int shard) {
        return ClusterSettings.SERVICES.stream()
                .flatMap(service -> nodesOf(groupOf(new StoreId(service, shard))).stream())
                .distinct()
                .toList();
    }

    private void forgetIfOld() {
        if (version != clusterMap.version()) {
            version = clusterMap.version();
            nodes.clear();
            sharing.clear();
        }
    }
}
