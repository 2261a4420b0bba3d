package larkspur.backup;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import larkspur.backup.v1.ClusterShape;
import larkspur.replication.GroupId;

/**
 * What a restore needs of the cluster's other groups before it takes one group's chain. All methods block.
 *
 * @param restorable the founding groups that this node has seen a base of in the store
 * @param waited for how long this leader has been shipping
 */
record OtherGroups(GroupFolder own, ClusterShape shape, Set<GroupId> restorable, Duration waited) {
    /**
     * If each node of a larger cluster read every group's folder, the store's calls would grow with the square of the cluster. So its nodes
     * take the word of the first group, unless that keeps them waiting for too long.
     */
    private static final int MOST_GROUPS_FOR_EACH_NODE_TO_READ = 24;

    static final Duration PATIENCE_WITH_FIRST_GROUP = Duration.ofMinutes(1);
    private static final Duration SHORTEST_PAUSE = Duration.ofMillis(250);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(10);
    private static final int WAITED_FOR_A_PAUSE = 30;

    /** Between two tries. The first bases of a large store take hours. */
    static Duration pauseAfter(Duration waited) {
        return Duration.ofMillis(Math.clamp(
                waited.toMillis() / WAITED_FOR_A_PAUSE, SHORTEST_PAUSE.toMillis(), LONGEST_PAUSE.toMillis()));
    }

    /**
     * @param lastSplit the highest shard whose split the chain rests on, or 0
     * @param hasBase false for a chain that goes on from a fork, which its parent made only once it had found all this
     */
    boolean allow(int timeline, int lastSplit, boolean hasBase) throws IOException {
        return haveBases() && haveReached(timeline) && haveSplits(lastSplit, hasBase);
    }

    private boolean haveBases() throws IOException {
        List<GroupId> groups = Restore.groupsOf(shape);
        if (groups.size() > MOST_GROUPS_FOR_EACH_NODE_TO_READ
                && !own.group().equals(groups.getFirst())
                && !restorable.containsAll(groups)) {
            if (own.beside(groups.getFirst())
                    .syncedLatest()
                    .filter(OtherGroups::hasFoundAll)
                    .isPresent()) {
                restorable.addAll(groups);
            } else if (waited.compareTo(PATIENCE_WITH_FIRST_GROUP) < 0) {
                return false;
            }
        }
        for (GroupId group : groups) {
            if (!restorable.contains(group) && own.beside(group).syncedLatest().isEmpty()) {
                return false;
            }
            restorable.add(group);
        }
        return true;
    }

    /** A shard's groups are restored in the latest timeline that all of them have. */
    static boolean hasFoundAll(RestorePoint point) {
        return point.state().hasWholeInTimeline()
                && point.state().getWholeInTimeline() == point.chain().fence().timeline();
    }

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

    /** A restore can't stop a parent before a fork that is older than its base, so it needs that child too, whoever asks. */
    private boolean haveSplits(int last, boolean alsoLaterOnes) throws IOException {
        StoredSplits splits = StoredSplits.beside(own, shape.getShards());
        for (int shard = shape.getShards(); shard <= last || (alsoLaterOnes && splits.isCountedOn(shard)); shard++) {
            Optional<RestorePoint> child = splits.points().latestOf(shard);
            if (child.isEmpty() || !splits.canTake(child.get())) {
                return false;
            }
        }
        return true;
    }
}
