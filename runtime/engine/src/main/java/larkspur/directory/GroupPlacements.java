package larkspur.directory;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import larkspur.directory.v1.GroupPlacement;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Memberships;

/** Questions about a group's row in the map. */
public final class GroupPlacements {
    private GroupPlacements() {}

    public static GroupId idOf(GroupPlacement berth) {
        return new GroupId(berth.getService(), berth.getShard());
    }

    /** The nodes that vote in it, the preferred leader first, and then those that are about to. */
    public static List<Integer> nodesOf(GroupPlacement berth) {
        List<Integer> target = berth.getTargetList();
        return Stream.of(
                        target.stream().filter(berth.getRecorded().getVotersList()::contains),
                        Memberships.members(berth.getRecorded()).stream(),
                        target.stream())
                .flatMap(nodes -> nodes)
                .distinct()
                .toList();
    }

    /** Its nodes, and any that it may have added without the map's knowledge. A replica that starts would wait for those. */
    public static List<Integer> nodesNeededBy(GroupPlacement berth) {
        return Stream.concat(nodesOf(berth).stream(), stillDropped(berth).stream())
                .toList();
    }

    /** Its target, without the nodes that have yet to copy it and have no room for that. */
    static List<Integer> targetWithRoom(GroupPlacement berth, Set<Integer> shortOfDisk) {
        return berth.getTargetList().stream()
                .filter(node -> !shortOfDisk.contains(node)
                        || berth.getRecorded().getVotersList().contains(node))
                .toList();
    }

    /** Whether the group may have removed this member without the map's knowledge, under this target or an earlier one. */
    static boolean mayHaveLeft(GroupPlacement berth, int node) {
        return !berth.getTargetList().contains(node)
                || berth.getAbsentList().contains(node)
                || (berth.getRecorded().getPlan() < berth.getPlan()
                        && berth.getLeftOutList().contains(node));
    }

    static GroupPlacement.Builder retarget(
            GroupPlacement berth, List<Integer> target, List<Integer> absent, long plan) {
        List<Integer> dropped = Stream.concat(stillDropped(berth).stream(), berth.getTargetList().stream())
                .filter(node -> !target.contains(node) && !Memberships.includes(berth.getRecorded(), node))
                .distinct()
                .toList();
        List<Integer> leftOut =
                nodesOf(berth).stream().filter(node -> mayHaveLeft(berth, node)).toList();
        return berth.toBuilder()
                .clearLeftOut()
                .addAllLeftOut(leftOut)
                .clearTarget()
                .addAllTarget(target)
                .clearAbsent()
                .addAllAbsent(absent)
                .setPlan(plan)
                .clearDropped()
                .addAllDropped(dropped);
    }

    /** A change under the latest plan bars older ones. A group that has none to make repeats its members. */
    private static List<Integer> stillDropped(GroupPlacement berth) {
        return berth.getRecorded().getPlan() < berth.getPlan() ? berth.getDroppedList() : List.of();
    }

    public static boolean isOnTarget(GroupPlacement berth) {
        List<Integer> voters = berth.getRecorded().getVotersList();
        return berth.getRecorded().getLearnersCount() == 0
                && voters.size() == berth.getTargetCount()
                && voters.containsAll(berth.getTargetList());
    }

    static Assignment assignmentOf(GroupPlacement berth) {
        return new Assignment(
                berth.getTargetList(),
                berth.getAbsentList(),
                berth.getPlan(),
                berth.getRecorded(),
                !stillDropped(berth).isEmpty(),
                berth.getStarted());
    }
}
