package larkspur.directory;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.NodeRecord;
import larkspur.replication.GroupId;

/** Works out where every group should end up, given the nodes as they are now. */
final class Planner {
    private static final int LONGEST_CIRCLE = 6;

    private Planner() {}

    /**
     * Where services share nodes, a plan may undo the one before, although both are even. If each also moved the directory's leader, who
     * plans anew, that would never end. The groups then stay where they are.
     *
     * @param clusterMap a copy, since it changes meanwhile
     * @param stillDraining live nodes that have yet to give up their last replica
     * @param hot see {@link HotGroups#weights}
     */
    static Map<GroupId, List<Integer>> goals(
            ClusterMap clusterMap, Set<Integer> shortOfDisk, Set<Integer> stillDraining, Map<GroupId, Integer> hot) {
        Supplier<Map<GroupId, List<Integer>>> plan = () -> plan(clusterMap, shortOfDisk, stillDraining, hot);
        List<GroupPlacement> now = List.copyOf(clusterMap.groupPlacements());
        Map<GroupId, List<Integer>> homes = now.stream().collect(toMap(GroupPlacements::idOf, GroupPlacements::homeOf));
        Map<GroupId, List<Integer>> goals = plan.get();
        Map<GroupId, List<Integer>> later = goals;
        for (int turn = 1; turn < LONGEST_CIRCLE && !later.equals(homes) && movesLeader(clusterMap, later); turn++) {
            later.forEach((group, nodes) -> clusterMap.put(clusterMap.groupPlacement(group).toBuilder()
                    .clearHome()
                    .clearTarget()
                    .addAllTarget(nodes)
                    .build()));
            later = plan.get();
        }
        now.forEach(clusterMap::put);
        return later.equals(homes) ? homes : goals;
    }

    private static boolean movesLeader(ClusterMap clusterMap, Map<GroupId, List<Integer>> goals) {
        List<Integer> goal = goals.getOrDefault(Directory.GROUP, List.of());
        return goal.indexOf(clusterMap.groupPlacement(Directory.GROUP).getTarget(0)) != 0;
    }

    /** Each service is made even by itself. Then the nodes' totals are, by moves that leave each service as even as it is. */
    private static Map<GroupId, List<Integer>> plan(
            ClusterMap clusterMap, Set<Integer> shortOfDisk, Set<Integer> stillDraining, Map<GroupId, Integer> hot) {
        // The directory is the cheapest to move, so it comes first.
        List<List<GroupPlacement>> services = List.copyOf(clusterMap.groupPlacements().stream()
                .collect(groupingBy(GroupPlacement::getService, LinkedHashMap::new, toList()))
                .values());
        int[] held = new int[clusterMap.seats().size()];
        List<ReplicaSpread> replicas = services.stream()
                .map(groupPlacements -> ReplicaSpread.plan(
                        startingPoint(clusterMap, groupPlacements, shortOfDisk, hot),
                        groupPlacements.stream()
                                .map(groupPlacement -> hot.getOrDefault(GroupPlacements.idOf(groupPlacement), 1))
                                .toList(),
                        hosts(clusterMap, groupPlacements.getFirst().getService(), shortOfDisk, stillDraining),
                        clusterMap.hasHadEnoughMachines(
                                groupPlacements.getFirst().getService()),
                        held))
                .toList();
        exhaust(replicas, ReplicaSpread::evenTotals);
        int[] led = new int[held.length];
        List<LeaderSpread> leaders = IntStream.range(0, services.size())
                .mapToObj(service -> LeaderSpread.plan(
                        replicas.get(service).groups(),
                        led,
                        shortOfDisk.isEmpty() && hot.isEmpty()
                                ? locationsOfActive(clusterMap, services.get(service))
                                : new TreeMap<>()))
                .toList();
        exhaust(leaders, LeaderSpread::evenTotals);

        Map<GroupId, List<Integer>> goals = new HashMap<>();
        for (int service = 0; service < services.size(); service++) {
            Iterator<List<Integer>> spread = leaders.get(service).groups().iterator();
            services.get(service)
                    .forEach(groupPlacement -> goals.put(
                            GroupPlacements.idOf(groupPlacement), goal(clusterMap, groupPlacement, spread.next())));
        }
        return goals;
    }

    /** While any node is in trouble, nothing is copied for the sake of fewer peers. */
    private static List<List<Integer>> startingPoint(
            ClusterMap clusterMap,
            List<GroupPlacement> groupPlacements,
            Set<Integer> shortOfDisk,
            Map<GroupId, Integer> hot) {
        List<List<Integer>> targets = groupPlacements.stream()
                .map(groupPlacement -> GroupPlacements.targetWithRoom(groupPlacement, shortOfDisk))
                .toList();
        SortedMap<Integer, Location> active = locationsOfActive(clusterMap, groupPlacements);
        boolean calm = shortOfDisk.isEmpty()
                && hot.isEmpty()
                && targets.stream()
                        .flatMap(List::stream)
                        .allMatch(node ->
                                active.containsKey(node) || clusterMap.stateOf(node) == NodeRecord.State.DRAINING);
        return calm && active.size() % Founding.COPIES == 0 ? Trios.regroup(targets, active) : targets;
    }

    private static SortedMap<Integer, Location> locationsOfActive(
            ClusterMap clusterMap, List<GroupPlacement> groupPlacements) {
        SortedMap<Integer, Location> locations = new TreeMap<>();
        clusterMap.seats().stream()
                .filter(seat -> seat.getState() == NodeRecord.State.ACTIVE
                        && clusterMap.serves(seat, groupPlacements.getFirst().getService()))
                .forEach(seat -> locations.put(seat.getNode(), clusterMap.locationOf(seat.getNode())));
        return locations;
    }

    /** A drain waits while the active nodes are too few for every copy. */
    private static List<ReplicaSpread.Host> hosts(
            ClusterMap clusterMap, String service, Set<Integer> shortOfDisk, Set<Integer> stillDraining) {
        List<NodeRecord> serving = clusterMap.seats().stream()
                .filter(seat -> clusterMap.serves(seat, service))
                .toList();
        List<NodeRecord> active = serving.stream()
                .filter(seat -> seat.getState() == NodeRecord.State.ACTIVE)
                .toList();
        List<NodeRecord> hosts = new ArrayList<>(active);
        ToLongFunction<List<NodeRecord>> places = seats -> clusterMap.countPlaces(service, seats.stream());
        for (NodeRecord seat : serving) {
            if (stillDraining.contains(seat.getNode())) {
                long before = places.applyAsLong(hosts);
                hosts.add(seat);
                if (before >= Founding.COPIES || places.applyAsLong(hosts) == before) {
                    hosts.removeLast();
                }
            }
        }
        return hosts.stream()
                .map(seat -> new ReplicaSpread.Host(
                        seat.getNode(), clusterMap.locationOf(seat.getNode()), !shortOfDisk.contains(seat.getNode())))
                .toList();
    }

    /** Until no service has a move left. One service's move can open the way for another's. */
    private static <T> void exhaust(List<T> services, Predicate<T> move) {
        boolean moved;
        do {
            moved = services.stream().anyMatch(move);
        } while (moved);
    }

    private static List<Integer> goal(ClusterMap clusterMap, GroupPlacement groupPlacement, List<Integer> spread) {
        // A lone founder that had lost its disk could not tell that its group had gained other members.
        if (groupPlacement.getTargetCount() == 1) {
            return groupPlacement.getTargetList();
        }
        // With nowhere else to go, a replica stays on a node that may come back.
        List<Integer> goal = new ArrayList<>(spread);
        List<Integer> kept = new ArrayList<>(GroupPlacements.homeOf(groupPlacement));
        kept.removeIf(node -> spread.contains(node) || clusterMap.stateOf(node) == NodeRecord.State.GONE);
        kept.sort(Comparator.comparing(node ->
                spread.stream().map(clusterMap::locationOf).anyMatch(clusterMap.locationOf(node)::sharesMachineWith)));
        kept.stream().limit(Founding.COPIES - spread.size()).forEach(goal::add);
        return List.copyOf(goal);
    }
}
