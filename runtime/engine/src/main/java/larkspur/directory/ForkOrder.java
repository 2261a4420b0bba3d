package larkspur.directory;

import larkspur.directory.v1.DirectoryMessage;

/**
 * Passes the turn to fork from one split to the next. Shards are numbered without a gap, so a fork waits until the one before it has committed,
 * which makes that child certain. The map shows the child only once it runs, and that takes several times as long. See
 * journal/splits-side-by-side.md.
 */
final class ForkOrder {
    private final ClusterMap clusterMap;
    private final HeartbeatSender sender;
    private int heard;
    private int passedOn;

    ForkOrder(ClusterMap clusterMap, HeartbeatSender sender) {
        this.clusterMap = clusterMap;
        this.sender = sender;
    }

    /** The forks of all shards below this number have committed. It goes beyond the map only among the splits that are asked for now. */
    int forkedShards() {
        int mapped = clusterMap.shardMap().count();
        return Math.clamp(
                heard, mapped, mapped + Math.max(0, clusterMap.askedShards().size() - 1));
    }

    /** Takes a committed fork of one of this node's groups. All who wait are told, so that they see the queue move. */
    void passOn(int child) {
        if (child >= passedOn) {
            passedOn = child + 1;
            clusterMap.askedShards().stream()
                    .filter(shard -> shard > child)
                    .flatMap(shard ->
                            GroupPlacements.nodesOf(clusterMap.groupPlacement(clusterMap.parentOf(shard))).stream())
                    .distinct()
                    .forEach(node ->
                            sender.send(node, DirectoryMessage.newBuilder().setForkedShards(child + 1)));
        }
    }

    void hear(int forkedShards) {
        heard = Math.max(heard, forkedShards);
    }
}
