package larkspur.backup;

import java.io.IOException;
import java.util.Map;
import larkspur.backup.v1.BaseRef;
import larkspur.backup.v1.ChainState;
import larkspur.replication.GroupId;

/**
 * Finds out whether the shards that a group has split off still need its old files. Each state of a child before its first base is restored from
 * them, and a child of a restore that opened early may have yet to fetch some. That ends once the child has deleted the beginning of its own
 * log, which it does only behind a base of its own, and only once its own children allow it. All methods block.
 *
 * @param names by shard
 */
record DependentChildren(GroupFolder parent, Map<Integer, String> names) {
    boolean needFilesBefore(BaseRef base) throws IOException {
        for (var child : names.entrySet()) {
            if (!standsAlone(child.getKey(), child.getValue()) && !precedesFork(base, child.getKey())) {
                return true;
            }
        }
        return false;
    }

    private boolean standsAlone(int shard, String name) throws IOException {
        for (Chain chain :
                parent.beside(new GroupId(parent.group().name(), shard)).chains()) {
            long first = chain.firstSegment();
            if (first >= 0) {
                try {
                    // A restore may have undone an earlier shard of this number.
                    return first > 0 && chain.read(first).getState().getName().equals(name);
                } catch (DamagedBackup _) {
                    return false;
                }
            }
        }
        return false;
    }

    /** A fork ends its chain, but not the writing of a base, which may then be whole only after the fork. */
    private boolean precedesFork(BaseRef base, int shard) throws IOException {
        Chain chain = parent.chain(base.getChain());
        long last = chain.lastSegment();
        try {
            ChainState end = last < 0
                    ? ChainState.getDefaultInstance()
                    : chain.read(last).getState();
            return !end.containsChildren(shard) && end.getLast().getIndex() >= base.getWholeAtIndex();
        } catch (DamagedBackup _) {
            return false;
        }
    }
}
