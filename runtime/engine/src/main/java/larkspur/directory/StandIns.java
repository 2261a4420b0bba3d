package larkspur.directory;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.NodeRecord;
import larkspur.replication.GroupId;

/**
 * One round of giving stand-ins to the groups that have a silent node, and of taking them back.
 *
 * <p>A replica that starts waits for both other members, so a restart beside a dead node would close the group. A stand-in takes the silent
 * node's place as a learner that is sent no data, and only answers those starts. The silent node keeps its replica, and gets its place back
 * when it returns. Nothing is copied until it is lost. See journal/stand-ins.md.
 *
 * @param present the node has been heard from lately
 * @param silent it has not, although it has had the time
 * @param outlived the first has been heard from since the second came to count as silent
 */
record StandIns(
        ClusterMap clusterMap,
        Predicate<Integer> present,
        Predicate<Integer> silent,
        BiPredicate<Integer, Integer> outlived,
        Set<Integer> shortOfDisk,
        Mover mover) {
    /** @param home where the group's copies belong. It differs from the target only while that has a stand-in */
    record Aim(List<Integer> target, List<Integer> home) {
        Aim(List<Integer> target) {
            this(target, target);
        }
    }

    /** The groups whose target should change now, and to what. */
    Map<GroupId, Aim> steps(Map<GroupId, List<Integer>> goals) {
        Map<GroupId, Aim> steps = new LinkedHashMap<>();
        for (GroupPlacement group : clusterMap.groupPlacements()) {
            List<Integer> home = GroupPlacements.homeOf(group);
            if (group.getHomeCount() > 0 || home.stream().anyMatch(silent)) {
                Aim aim = withStandIn(group, goals.getOrDefault(GroupPlacements.idOf(group), home))
                        .orElseGet(() -> new Aim(home));
                if (!aim.target.equals(group.getTargetList())) {
                    steps.put(GroupPlacements.idOf(group), aim);
                }
            }
        }
        return steps;
    }

    private Optional<Aim> withStandIn(GroupPlacement group, List<Integer> goal) {
        if (group.getHomeCount() > 0) {
            return keep(group, goal);
        }
        List<Integer> voters = group.getRecorded().getVotersList();
        // A move that is under way is put off, since its new replica would wait for the silent voter too.
        List<Integer> home = voters.size() == Founding.COPIES
                ? Stream.concat(group.getTargetList().stream().filter(voters::contains), voters.stream())
                        .distinct()
                        .toList()
                : group.getTargetList();
        List<Integer> staying = home.stream()
                .filter(node -> present.test(node) && voters.contains(node))
                .toList();
        if (home.size() != Founding.COPIES
                || voters.size() > Founding.COPIES
                || staying.size() != Founding.COPIES - 1) {
            return Optional.empty();
        }
        int away = away(home, staying);
        // The group's leader swaps a silent voter for its successor by itself, if that one answers.
        boolean hasSuccessor = !group.getTargetList().contains(away)
                && group.getTargetList().stream().anyMatch(node -> !home.contains(node) && !silent.test(node));
        if (!silent.test(away) || hasSuccessor) {
            return Optional.empty();
        }
        if (mover.wouldReplace(away, group, home, goal)) {
            // A move to a silent successor is taken back, or the repair would wait for it.
            return Optional.of(new Aim(home)).filter(_ -> !group.getTargetList().contains(away));
        }
        return choose(group, staying, home)
                .filter(_ -> clusterMap.stateOf(away) != NodeRecord.State.GONE)
                .map(node -> aim(staying, node, home));
    }

    private static int away(List<Integer> home, List<Integer> staying) {
        return home.stream().filter(node -> !staying.contains(node)).findFirst().orElseThrow();
    }

    /** A new leader of the directory has heard from nobody yet, so only a silence or a word changes anything. */
    private Optional<Aim> keep(GroupPlacement group, List<Integer> goal) {
        List<Integer> home = group.getHomeList();
        List<Integer> staying = group.getTargetList().subList(0, Founding.COPIES - 1);
        int standIn = group.getTargetList().getLast();
        int away = away(home, staying);
        if (present.test(away) || mover.wouldReplace(away, group, home, goal)) {
            return Optional.empty();
        }
        return !silent.test(standIn) && clusterMap.stateOf(standIn) == NodeRecord.State.ACTIVE
                ? Optional.of(new Aim(group.getTargetList(), home))
                : choose(group, staying, home).map(node -> aim(staying, node, home));
    }

    private static Aim aim(List<Integer> staying, int standIn, List<Integer> home) {
        List<Integer> target = new ArrayList<>(staying);
        target.add(standIn);
        return new Aim(target, home);
    }

    /** The nodes of a machine that dies fall silent one after another, up to a heartbeat apart. */
    private boolean mayHaveDiedWith(int node, int away) {
        return clusterMap.locationOf(node).sharesMachineWith(clusterMap.locationOf(away)) && !outlived.test(node, away);
    }

    /** The groups of the same two nodes get the same stand-in, so that those have one new peer. Other pairs get others. */
    private Optional<Integer> choose(GroupPlacement group, List<Integer> staying, List<Integer> home) {
        List<Location> taken = staying.stream().map(clusterMap::locationOf).toList();
        int turn = staying.stream().mapToInt(node -> node).max().orElseThrow();
        return clusterMap.seats().stream()
                .filter(seat ->
                        seat.getState() == NodeRecord.State.ACTIVE && clusterMap.serves(seat, group.getService()))
                .map(NodeRecord::getNode)
                .filter(node -> present.test(node) && !shortOfDisk.contains(node) && !staying.contains(node))
                .filter(node -> taken.stream().noneMatch(clusterMap.locationOf(node)::sharesMachineWith))
                .filter(node -> home.stream().noneMatch(away -> mayHaveDiedWith(node, away)))
                .min(Comparator.<Integer>comparingInt(node -> taken.stream()
                                .mapToInt(clusterMap.locationOf(node)::closenessTo)
                                .sum())
                        .thenComparingInt(node ->
                                Math.floorMod(node - turn, clusterMap.seats().size())));
    }
}
