package larkspur.backup;

import java.io.IOException;
import java.util.Optional;
import larkspur.platform.ShardMap;
import larkspur.replication.GroupId;

/**
 * Finds out which splits a restore can take. It takes them in their order, and stops the other shards before their later forks. All methods block.
 *
 * @param founded the cluster's first number of shards
 */
record StoredSplits(int founded, Points points) {
    interface Points {
        Optional<RestorePoint> latestOf(int shard) throws IOException;
    }

    /** Reads the store as it is at each call, beside this group's folder. */
    static StoredSplits beside(GroupFolder any, int founded) {
        return new StoredSplits(
                founded,
                shard -> any.beside(new GroupId(any.group().name(), shard)).syncedLatest());
    }

    /** Whether a restore would take the split that made this shard, and all before it. */
    boolean reach(int shard) throws IOException {
        // Splits that follow each other closely must not each wait for a further segment of the one before.
        for (int split = shard; split >= founded; split--) {
            Optional<RestorePoint> child = points.latestOf(split);
            // A chain that begins afresh names its split before it has seen any, so only one that is whole is a
            // witness.
            if (split < shard
                    && child.filter(OtherGroups::hasFoundAll).isPresent()
                    && child.get().state().getStoredSplit() >= split) {
                return true;
            }
            if (child.isEmpty() || !canTake(child.get())) {
                return false;
            }
        }
        return true;
    }

    /** Whether the parent's latest state rests on the split that made this shard. */
    boolean isCountedOn(int shard) throws IOException {
        return points.latestOf(new ShardMap(founded, shard).parentOf(shard))
                .filter(parent -> parent.state().getStoredSplit() >= shard)
                .isPresent();
    }

    /** Whether both halves of the split that made this group can be restored. */
    boolean canTake(RestorePoint child) throws IOException {
        return child.state().hasBase()
                ? parentOf(child).isPresent()
                : RestorePath.to(child, this).isPresent();
    }

    /** Empty unless it has split this very group off. A restored cluster may have made another of the same number. */
    Optional<RestorePoint> parentOf(RestorePoint child) throws IOException {
        int shard = child.chain().folder().group().shard();
        return points.latestOf(new ShardMap(founded, shard).parentOf(shard))
                .filter(parent -> hasSplitOff(parent, child));
    }

    static boolean hasSplitOff(RestorePoint parent, RestorePoint child) {
        return child.state()
                .getName()
                .equals(parent.state()
                        .getChildrenMap()
                        .get(child.chain().folder().group().shard()));
    }
}
