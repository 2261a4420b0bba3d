package larkspur.directory;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/** Orders each group's nodes, so that leaders are spread evenly and a node's groups fail over to different nodes. */
final class LeaderSpread {
    /** One group could be led by another of its nodes. */
    private record Pass(List<Integer> group, int from) {}

    private final Map<Integer, List<List<Integer>>> led = new TreeMap<>();
    private final List<List<Integer>> groups;
    private final int[] totals;

    private LeaderSpread(List<List<Integer>> current, int[] totals) {
        this.groups = current.stream().<List<Integer>>map(ArrayList::new).toList();
        this.totals = totals;
        groups.forEach(group -> group.forEach(this::ledBy));
        groups.stream().filter(group -> !group.isEmpty()).forEach(this::count);
    }

    /**
     * A group's first node stays first unless that is uneven.
     *
     * @param totals the groups of all services that each node leads, to which it adds its own
     * @param locations of the nodes that may swap replicas, where no order of the groups' nodes is even
     */
    static LeaderSpread plan(List<List<Integer>> current, int[] totals, SortedMap<Integer, Location> locations) {
        LeaderSpread spread = new LeaderSpread(current, totals);
        boolean moved;
        do {
            moved = spread.even(node -> spread.ledBy(node).size()) || spread.swapReplicas(locations);
        } while (moved);
        return spread;
    }

    /** Passes leaderships to nodes that lead fewer of this service, and at least two fewer in all. False if it found none. */
    boolean evenTotals() {
        return even(node -> totals[node]);
    }

    List<List<Integer>> groups() {
        alternateHeirs(groups);
        return groups;
    }

    private boolean even(IntUnaryOperator load) {
        int least = led.keySet().stream().mapToInt(load::applyAsInt).min().orElse(0);
        boolean moved = false;
        for (int node : led.keySet()) {
            moved |= load.applyAsInt(node) > least + 1 && relieve(node, load);
        }
        return moved;
    }

    /** Passes one leadership along the shortest chain of groups that ends at a node whose load is two less. */
    private boolean relieve(int busy, IntUnaryOperator load) {
        Map<Integer, Pass> reached = new HashMap<>();
        Queue<Integer> queue = new ArrayDeque<>(List.of(busy));
        while (!queue.isEmpty()) {
            int from = queue.remove();
            for (List<Integer> group : ledBy(from).reversed()) {
                for (int to : group) {
                    if (to != busy && reached.putIfAbsent(to, new Pass(group, from)) == null) {
                        if (ledBy(to).size() < ledBy(busy).size() && load.applyAsInt(to) < load.applyAsInt(busy) - 1) {
                            passAlong(reached, to);
                            return true;
                        }
                        queue.add(to);
                    }
                }
            }
        }
        return false;
    }

    /**
     * A node of a large zone holds so few replicas that no chain may reach it. It then trades places with a node of its zone that one
     * does reach, which leaves every count of replicas as it was.
     */
    private boolean swapReplicas(SortedMap<Integer, Location> locations) {
        int share = Math.ceilDiv(groups.size(), Math.max(1, locations.size()));
        List<Integer> spare = led.keySet().stream()
                .filter(node -> locations.containsKey(node) && ledBy(node).size() < share)
                .toList();
        Queue<Integer> queue = new ArrayDeque<>(
                led.keySet().stream().filter(node -> ledBy(node).size() > share).toList());
        Set<Integer> reached = new HashSet<>(queue);
        while (!queue.isEmpty()) {
            for (List<Integer> group : ledBy(queue.remove())) {
                for (int member : group) {
                    if (spare.stream().anyMatch(node -> swap(group, member, node, locations))) {
                        return true;
                    }
                    if (reached.add(member)) {
                        queue.add(member);
                    }
                }
            }
        }
        return false;
    }

    /** The member takes a place in which the newcomer only followed. False if there is none. */
    private boolean swap(List<Integer> group, int member, int newcomer, Map<Integer, Location> locations) {
        Location from = locations.get(member);
        Location to = locations.get(newcomer);
        if (from == null || to == null || !from.zone().equals(to.zone()) || !fits(to, group, member, locations)) {
            return false;
        }
        for (List<Integer> other : groups) {
            if (other.indexOf(newcomer) > 0 && !other.contains(member) && fits(from, other, newcomer, locations)) {
                other.set(other.indexOf(newcomer), member);
                uncount(group);
                group.set(group.indexOf(member), newcomer);
                count(group);
                return true;
            }
        }
        return false;
    }

    private static boolean fits(Location location, List<Integer> group, int leaving, Map<Integer, Location> locations) {
        return group.stream()
                .filter(node -> node != leaving)
                .map(locations::get)
                .filter(Objects::nonNull)
                .noneMatch(location::sharesMachineWith);
    }

    private void passAlong(Map<Integer, Pass> chain, int end) {
        Integer to = end;
        for (Pass pass = chain.get(to); pass != null; pass = chain.get(to)) {
            List<Integer> group = pass.group;
            uncount(group);
            group.remove(/* element */ to);
            group.addFirst(to);
            count(group);
            to = pass.from;
        }
    }

    @SuppressWarnings("ReferenceEquality") // Groups on the same nodes are equal lists.
    private void uncount(List<Integer> group) {
        ledBy(group.getFirst()).removeIf(other -> other == group);
        totals[group.getFirst()]--;
    }

    private void count(List<Integer> group) {
        ledBy(group.getFirst()).add(group);
        totals[group.getFirst()]++;
    }

    private static void alternateHeirs(List<List<Integer>> groups) {
        Map<Integer, Map<Integer, Integer>> byLeader = new HashMap<>();
        for (List<Integer> group : groups) {
            if (group.size() > 1) {
                Map<Integer, Integer> inherited = byLeader.computeIfAbsent(group.getFirst(), _ -> new HashMap<>());
                group.subList(1, group.size()).sort(Comparator.comparing(node -> inherited.getOrDefault(node, 0)));
                inherited.merge(group.get(1), 1, Integer::sum);
            }
        }
    }

    private List<List<Integer>> ledBy(int node) {
        return led.computeIfAbsent(node, _ -> new ArrayList<>());
    }
}
