package larkspur.directory;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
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
     */
    static LeaderSpread plan(List<List<Integer>> current, int[] totals) {
        LeaderSpread spread = new LeaderSpread(current, totals);
        boolean moved;
        do {
            moved = spread.even(node -> spread.ledBy(node).size());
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

    @SuppressWarnings("ReferenceEquality") // Groups on the same nodes are equal lists.
    private void passAlong(Map<Integer, Pass> chain, int end) {
        Integer to = end;
        for (Pass pass = chain.get(to); pass != null; pass = chain.get(to)) {
            List<Integer> group = pass.group;
            ledBy(pass.from).removeIf(other -> other == group);
            group.remove(/* element */ to);
            group.addFirst(to);
            totals[pass.from]--;
            count(group);
            to = pass.from;
        }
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
