package larkspur.directory;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/** Orders each group's nodes, so that leaders are spread evenly and a node's groups fail over to different nodes. */
final class LeaderSpread {
    /** One group could be led by another of its nodes. */
    private record Pass(List<Integer> group, int from) {}

    private final Map<Integer, List<List<Integer>>> led = new TreeMap<>();

    private LeaderSpread() {}

    /** A group's first node stays first unless that is uneven. */
    static List<List<Integer>> plan(List<List<Integer>> current) {
        LeaderSpread spread = new LeaderSpread();
        List<List<Integer>> groups =
                current.stream().<List<Integer>>map(ArrayList::new).toList();
        groups.forEach(group -> group.forEach(spread::ledBy));
        groups.stream()
                .filter(group -> !group.isEmpty())
                .forEach(group -> spread.ledBy(group.getFirst()).add(group));
        boolean moved;
        do {
            moved = false;
            int fewest = spread.led.values().stream().mapToInt(List::size).min().orElse(0);
            for (int node : spread.led.keySet()) {
                moved |= spread.ledBy(node).size() > fewest + 1 && spread.relieve(node);
            }
        } while (moved);
        alternateHeirs(groups);
        return groups;
    }

    /** Passes one leadership along the shortest chain of groups that ends at a node with two fewer. */
    private boolean relieve(int busy) {
        Map<Integer, Pass> reached = new HashMap<>();
        Queue<Integer> queue = new ArrayDeque<>(List.of(busy));
        while (!queue.isEmpty()) {
            int from = queue.remove();
            for (List<Integer> group : ledBy(from).reversed()) {
                for (int to : group) {
                    if (to != busy && reached.putIfAbsent(to, new Pass(group, from)) == null) {
                        if (ledBy(to).size() < ledBy(busy).size() - 1) {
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
            ledBy(to).add(group);
            to = pass.from;
        }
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
