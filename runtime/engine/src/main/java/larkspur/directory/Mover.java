package larkspur.directory;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.NodeRecord;
import larkspur.replication.GroupId;

/** One round of steps toward the goals: repairs first, one replica of a group at a time, and only a few for each node. */
final class Mover {
    /** The second keeps a node's link busy while the first changes members. Other moves can take their time, and go singly. */
    private static final int MOST_REPAIRS_AT_ONCE = 2;

    private final ClusterMap atlas;
    private final Predicate<Integer> present;
    private final Predicate<Integer> overdue;
    private final Set<Integer> shortOfDisk;
    private final Map<Integer, Integer> sending = new HashMap<>();
    private final Map<Integer, Integer> receiving = new HashMap<>();
    private final Set<Integer> newLeaders = new HashSet<>();

    /**
     * @param present the node has been heard from lately
     * @param overdue it has been silent for as long as makes an active node lost
     */
    Mover(ClusterMap atlas, Predicate<Integer> present, Predicate<Integer> overdue, Set<Integer> shortOfDisk) {
        this.atlas = atlas;
        this.present = present;
        this.overdue = overdue;
        this.shortOfDisk = shortOfDisk;
    }

    /** The groups whose target should change now, and to what. */
    Map<GroupId, List<Integer>> steps(Map<GroupId, List<Integer>> goals, boolean onlyRepairs) {
        List<GroupPlacement> waiting = new ArrayList<>();
        for (GroupPlacement berth : atlas.berths()) {
            boolean settled = GroupPlacements.isOnTarget(berth);
            if (!settled) {
                count(berth, berth.getTargetList());
            }
            if (berth.getUnfinished() && (needsRepair(berth) || (settled && !onlyRepairs))) {
                waiting.add(berth);
            }
        }
        waiting.sort(Comparator.comparing(berth -> !needsRepair(berth)));
        Map<GroupId, List<Integer>> steps = new LinkedHashMap<>();
        // A node that is about to shed whole groups must not first be given its share of the leaders of those that
        // stay.
        boolean copying = waiting.stream()
                .anyMatch(berth ->
                        !berth.getTargetList().containsAll(goals.getOrDefault(GroupPlacements.idOf(berth), List.of())));
        for (GroupPlacement berth : waiting) {
            List<Integer> next = step(berth, goals.getOrDefault(GroupPlacements.idOf(berth), berth.getTargetList()));
            boolean mayWait =
                    copying && !needsRepair(berth) && berth.getTargetList().containsAll(next);
            if (!mayWait && mayStart(berth, next)) {
                count(berth, next);
                steps.put(GroupPlacements.idOf(berth), next);
            }
        }
        return steps;
    }

    /** Or its target has become pointless, and may never be reached. */
    private boolean needsRepair(GroupPlacement berth) {
        return GroupPlacements.targetWithRoom(berth, shortOfDisk).size() < berth.getTargetCount()
                || berth.getTargetList().stream()
                        .anyMatch(node -> isDead(node)
                                || (atlas.stateOf(node) == NodeRecord.State.DRAINING
                                        && !berth.getRecorded().getVotersList().contains(node)));
    }

    /** A draining node is never called lost, or it would be active again once it is heard. */
    private boolean isDead(int node) {
        NodeRecord.State state = atlas.stateOf(node);
        return state == NodeRecord.State.LOST
                || state == NodeRecord.State.GONE
                || (state == NodeRecord.State.DRAINING && overdue.test(node));
    }

    /** Replaces one node: a dead or silent one first and the leader last, and by one of its own zone if it can. */
    private List<Integer> step(GroupPlacement berth, List<Integer> goal) {
        List<Integer> now = berth.getTargetList();
        List<Integer> voters = berth.getRecorded().getVotersList();
        List<Integer> leaving = now.reversed().stream()
                .filter(node -> !goal.contains(node))
                .sorted(Comparator.comparing(node -> !isDead(node) && present.test(node) && voters.contains(node)))
                .toList();
        List<Integer> coming = goal.stream().filter(node -> !now.contains(node)).toList();
        if (leaving.isEmpty() || coming.size() < 2) {
            return goal;
        }
        Integer out = leaving.getFirst();
        Integer in = coming.stream()
                .filter(node -> zoneOf(node).equals(zoneOf(out)))
                .findFirst()
                .orElse(coming.getFirst());
        List<Integer> next = new ArrayList<>(now);
        next.remove(/* element */ out);
        next.add(in);
        return next;
    }

    private String zoneOf(int node) {
        return atlas.seats().get(node).getProfile().getZone();
    }

    private boolean mayStart(GroupPlacement berth, List<Integer> next) {
        List<Integer> coming = next.stream()
                .filter(node -> !berth.getTargetList().contains(node))
                .toList();
        if (coming.isEmpty()) {
            return next.getFirst() == berth.getTarget(0) || newLeaders.add(next.getFirst());
        }
        if (awaitsAbsentVoter(berth, next) && !needsRepair(berth)) {
            return false;
        }
        int most = needsRepair(berth) ? MOST_REPAIRS_AT_ONCE : 1;
        return sending.getOrDefault(source(berth), 0) < most
                && coming.stream().allMatch(node -> present.test(node) && receiving.getOrDefault(node, 0) < most);
    }

    /** A new replica's start gate waits for every member, and a voter that the target keeps is not removed first. */
    private boolean awaitsAbsentVoter(GroupPlacement berth, List<Integer> target) {
        return berth.getRecorded().getVotersList().stream()
                .anyMatch(node -> target.contains(node) && !present.test(node));
    }

    /** A move that can't go on, for want of a majority, a voter, its receiver or room, takes no turn from the others. */
    private void count(GroupPlacement berth, List<Integer> target) {
        List<Integer> voters = berth.getRecorded().getVotersList();
        if (2 * voters.stream().filter(present).count() > voters.size() && !awaitsAbsentVoter(berth, target)) {
            target.stream()
                    .filter(node -> !voters.contains(node) && present.test(node) && !shortOfDisk.contains(node))
                    .forEach(node -> {
                        sending.merge(source(berth), 1, Integer::sum);
                        receiving.merge(node, 1, Integer::sum);
                    });
        }
    }

    private int source(GroupPlacement berth) {
        return GroupPlacements.nodesOf(berth).stream()
                .filter(present)
                .findFirst()
                .orElse(berth.getTarget(0));
    }
}
