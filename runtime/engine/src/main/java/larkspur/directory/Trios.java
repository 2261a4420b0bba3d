package larkspur.directory;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Puts one service's groups on trios of nodes that share all their groups, so that each node has two peers. Repairs scatter replicas, and
 * so does growing one node at a time. Each further peer costs a packet every tick, which on real machines is dearer than copying once.
 * A machine's nodes get their peers on as many other machines as they can, so that those share its work and its repair. See journal/more-heirs.md.
 */
final class Trios {
    private Trios() {}

    /**
     * Keeps the nodes together that share most already. It changes nothing unless all nodes fit into trios.
     */
    static List<List<Integer>> regroup(List<List<Integer>> groups, SortedMap<Integer, Location> locations) {
        List<List<Integer>> trios = form(groups, locations);
        if (trios.isEmpty() || trios.size() * Founding.COPIES < locations.size()) {
            return groups;
        }
        Map<Integer, Integer> trioOf = new HashMap<>();
        IntStream.range(0, trios.size()).forEach(trio -> trios.get(trio).forEach(node -> trioOf.put(node, trio)));
        Room room = new Room(groups.size(), trios.size());
        Map<Integer, Integer> homes = new TreeMap<>();
        // The groups that need the fewest copies choose first.
        for (int overlap = Founding.COPIES; overlap >= 0; overlap--) {
            int least = overlap;
            for (int group = 0; group < groups.size(); group++) {
                List<Integer> now = groups.get(group).stream()
                        .map(trioOf::get)
                        .filter(Objects::nonNull)
                        .toList();
                homes.computeIfAbsent(
                        group,
                        _ -> (least == 0 ? IntStream.range(0, trios.size()).boxed() : now.stream())
                                .filter(trio -> Collections.frequency(now, trio) >= least && room.take(trio))
                                .findFirst()
                                .orElse(null));
            }
        }
        return homes.entrySet().stream()
                .map(home -> Stream.concat(groups.get(home.getKey()).stream(), trios.get(home.getValue()).stream())
                        .filter(trios.get(home.getValue())::contains)
                        .distinct()
                        .toList())
                .toList();
    }

    private static List<List<Integer>> form(List<List<Integer>> groups, SortedMap<Integer, Location> locations) {
        Map<Integer, Map<Integer, Integer>> shared = new HashMap<>();
        groups.forEach(group -> group.forEach(node -> group.forEach(
                other -> shared.computeIfAbsent(node, _ -> new HashMap<>()).merge(other, 1, Integer::sum))));
        // Those with the fewest peers go first, so that no sound trio is broken up.
        List<Integer> free = new ArrayList<>(locations.keySet());
        free.sort(Comparator.comparingInt(
                node -> shared.containsKey(node) ? shared.get(node).size() : Integer.MAX_VALUE));
        List<List<Integer>> trios = new ArrayList<>();
        Map<String, Map<String, Integer>> machinesPeers = new HashMap<>();
        while (free.size() >= Founding.COPIES) {
            List<Integer> trio = new ArrayList<>(List.of(free.removeFirst()));
            while (trio.size() < Founding.COPIES) {
                Map<Integer, Integer> ties = new HashMap<>();
                trio.forEach(member -> shared.getOrDefault(member, Map.of())
                        .forEach((node, count) -> ties.merge(node, count, Integer::sum)));
                // A machine with a third of the remaining nodes must be in every trio, or its last nodes would be left
                // over.
                Map<String, Long> left = free.stream()
                        .map(node -> machineOf(node, locations))
                        .filter(machine -> !machine.isEmpty())
                        .collect(groupingBy(machine -> machine, counting()));
                Map<String, Integer> sharedTrios = new HashMap<>();
                trio.forEach(member -> machinesPeers
                        .getOrDefault(machineOf(member, locations), Map.of())
                        .forEach((machine, count) -> sharedTrios.merge(machine, count, Integer::sum)));
                Optional<Integer> next = free.stream()
                        .filter(node -> trio.stream()
                                .allMatch(member -> requireNonNull(locations.get(member))
                                                .closenessTo(requireNonNull(locations.get(node)))
                                        == 0))
                        .max(Comparator.<Integer, Boolean>comparing(
                                        node -> Founding.COPIES * left.getOrDefault(machineOf(node, locations), 0L)
                                                >= free.size() + trio.size())
                                .thenComparingInt(node -> ties.getOrDefault(node, 0))
                                .thenComparingInt(node -> -sharedTrios.getOrDefault(machineOf(node, locations), 0)));
                if (next.isEmpty()) {
                    return trios;
                }
                trio.add(next.get());
                free.remove(/* element */ next.get());
            }
            trios.add(trio);
            List<String> machines = trio.stream()
                    .map(node -> machineOf(node, locations))
                    .filter(machine -> !machine.isEmpty())
                    .toList();
            machines.forEach(one -> machines.forEach(other ->
                    machinesPeers.computeIfAbsent(one, _ -> new HashMap<>()).merge(other, 1, Integer::sum)));
        }
        return trios;
    }

    private static String machineOf(int node, Map<Integer, Location> locations) {
        return requireNonNull(locations.get(node)).machine();
    }

    /** Lets no trio have two groups more than another. */
    private static final class Room {
        private final int[] held;
        private final int even;
        private int spare;

        Room(int groups, int trios) {
            held = new int[trios];
            even = groups / trios;
            spare = groups % trios;
        }

        boolean take(int trio) {
            if (held[trio] > even || (held[trio] == even && spare == 0)) {
                return false;
            }
            spare -= held[trio]++ == even ? 1 : 0;
            return true;
        }
    }
}
