package larkspur.directory;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import larkspur.directory.v1.GroupPlacement;
import larkspur.platform.Feature;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Memberships;
import larkspur.replication.v1.Membership;

/** Questions about a group's row in the map. */
public final class GroupPlacements {
    private GroupPlacements() {}

    public static GroupId idOf(GroupPlacement groupPlacement) {
        return new GroupId(groupPlacement.getService(), groupPlacement.getShard());
    }

    /** The nodes that vote in it, the preferred leader first, and then those that are about to. */
    public static List<Integer> nodesOf(GroupPlacement groupPlacement) {
        List<Integer> target = groupPlacement.getTargetList();
        return Stream.of(
                        target.stream().filter(groupPlacement.getRecorded().getVotersList()::contains),
                        Memberships.members(groupPlacement.getRecorded()).stream(),
                        target.stream())
                .flatMap(nodes -> nodes)
                .distinct()
                .toList();
    }

    /** Its nodes, and any that it may have added without the map's knowledge. A replica that starts would wait for those. Also the one that a stand-in stands for. */
    public static List<Integer> nodesNeededBy(GroupPlacement groupPlacement) {
        Membership recorded = groupPlacement.getRecorded();
        List<Integer> away = recorded.hasAway() ? List.of(recorded.getAway()) : List.of();
        return Stream.of(nodesOf(groupPlacement), stillDropped(groupPlacement), groupPlacement.getHomeList(), away)
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    /** Where its copies belong. That is its target, but with the silent node in place of any stand-in. */
    public static List<Integer> homeOf(GroupPlacement groupPlacement) {
        return groupPlacement.getHomeCount() > 0 ? groupPlacement.getHomeList() : groupPlacement.getTargetList();
    }

    /** Its {@linkplain #homeOf home}, without the nodes that have yet to copy it and have no room for that. */
    static List<Integer> targetWithRoom(GroupPlacement groupPlacement, Set<Integer> shortOfDisk) {
        return homeOf(groupPlacement).stream()
                .filter(node -> !shortOfDisk.contains(node)
                        || groupPlacement.getRecorded().getVotersList().contains(node))
                .toList();
    }

    /** Whether the group may have removed this member without the map's knowledge, under this target or an earlier one. */
    static boolean mayHaveLeft(GroupPlacement groupPlacement, int node) {
        return !groupPlacement.getTargetList().contains(node)
                || groupPlacement.getAbsentList().contains(node)
                || (groupPlacement.getRecorded().getPlan() < groupPlacement.getPlan()
                        && groupPlacement.getLeftOutList().contains(node));
    }

    static GroupPlacement.Builder retarget(GroupPlacement groupPlacement, List<Integer> target, long plan) {
        List<Integer> dropped = Stream.concat(
                        stillDropped(groupPlacement).stream(), groupPlacement.getTargetList().stream())
                .filter(node -> !target.contains(node) && !Memberships.includes(groupPlacement.getRecorded(), node))
                .distinct()
                .toList();
        List<Integer> leftOut = nodesOf(groupPlacement).stream()
                .filter(node -> mayHaveLeft(groupPlacement, node))
                .toList();
        return groupPlacement.toBuilder()
                .clearLeftOut()
                .addAllLeftOut(leftOut)
                .clearTarget()
                .addAllTarget(target)
                .clearAbsent()
                .setPlan(plan)
                .clearDropped()
                .addAllDropped(dropped);
    }

    /** A change under the latest plan bars older ones. A group that has none to make repeats its members. */
    private static List<Integer> stillDropped(GroupPlacement groupPlacement) {
        return groupPlacement.getRecorded().getPlan() < groupPlacement.getPlan()
                ? groupPlacement.getDroppedList()
                : List.of();
    }

    public static boolean isOnTarget(GroupPlacement groupPlacement) {
        List<Integer> voters = groupPlacement.getRecorded().getVotersList();
        return groupPlacement.getRecorded().getLearnersCount() == 0
                && voters.size() == groupPlacement.getTargetCount()
                && voters.containsAll(groupPlacement.getTargetList());
    }

    static Assignment assignmentOf(GroupPlacement groupPlacement, ClusterMap clusterMap) {
        return new Assignment(
                groupPlacement.getTargetList(),
                homeOf(groupPlacement),
                groupPlacement.getPlan(),
                groupPlacement.getRecorded(),
                !stillDropped(groupPlacement).isEmpty(),
                groupPlacement.getStarted(),
                new Spread(clusterMap, groupPlacement)::allows,
                Feature.PAIRS_AND_ABSENCES.isOnAt(clusterMap.clusterVersion()));
    }
}
