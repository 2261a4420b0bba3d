package larkspur.backup;

import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import larkspur.backup.v1.ClusterShape;
import larkspur.replication.GroupId;

/**
 * What a restore needs of the cluster's other groups before it takes one group's chain. All methods block.
 *
 * @param restorable the founding groups that this node has seen a base of in the store
 */
record OtherGroups(GroupFolder own, ClusterShape shape, Set<GroupId> restorable) {
    /** @param lastSplit the highest shard whose split the chain rests on, or 0 */
    boolean allow(int timeline, int lastSplit) throws IOException {
        return haveBases() && haveReached(timeline) && haveSplitsThrough(lastSplit);
    }

    private boolean haveBases() throws IOException {
        for (GroupId group : Restore.groupsOf(shape)) {
            if (!restorable.contains(group) && own.beside(group).syncedLatest().isEmpty()) {
                return false;
            }
            restorable.add(group);
        }
        return true;
    }

    /** A shard's groups are restored in the latest timeline that all of them have. */
    private boolean haveReached(int timeline) throws IOException {
        for (String name : shape.getGroupsList()) {
            if (!name.equals(own.group().name())
                    && own.beside(new GroupId(name, own.group().shard()))
                            .syncedLatest()
                            .filter(point -> point.chain().fence().timeline() == timeline)
                            .isEmpty()) {
                return false;
            }
        }
        return true;
    }

    private boolean haveSplitsThrough(int last) throws IOException {
        StoredSplits splits = StoredSplits.beside(own, shape.getShards());
        for (int shard = shape.getShards(); shard <= last; shard++) {
            Optional<RestorePoint> child = splits.points().latestOf(shard);
            if (child.isEmpty() || !splits.canTake(child.get())) {
                return false;
            }
        }
        return true;
    }
}
