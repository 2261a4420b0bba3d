package larkspur.directory;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Spreads one service's replicas over its nodes, moving as few as it can. Machines come first, then zones, and then an even count. Among equals
 * it takes the node that already shares most with the group's others, because each further peer costs a packet every tick.
 */
final class ReplicaSpread {
    /** A node that may hold replicas. */
    static final class Host {
        private final int node;
        private final Location location;
        private final boolean takesMore;
        private final Map<Host, Integer> shared = new HashMap<>();
        private int load;

        Host(int node, Location location, boolean takesMore) {
            this.node = node;
            this.location = location;
            this.takesMore = takesMore;
        }
    }

    /** A group's replica could leave a host, which would get another by the link before. */
    private record Link(
            int group, Host from, Host to, @Nullable Link before) {
        boolean uses(int other) {
            return group == other || (before != null && before.uses(other));
        }
    }

    private final List<Host> hosts;
    private final List<List<Host>> groups = new ArrayList<>();
    private final IdentityHashMap<List<Host>, Integer> weights = new IdentityHashMap<>();
    private final boolean separatesMachines;
    private final int[] totals;
    private final int least;
    private final int most;

    private ReplicaSpread(
            List<List<Integer>> current,
            List<Integer> weights,
            List<Host> hosts,
            boolean separatesMachines,
            int[] totals) {
        this.hosts = hosts;
        this.separatesMachines = separatesMachines;
        this.totals = totals;
        Map<Integer, Host> byNode = new HashMap<>();
        hosts.forEach(host -> byNode.put(host.node, host));
        for (List<Integer> nodes : current) {
            List<Host> group = new ArrayList<>();
            this.weights.put(group, weights.get(groups.size()));
            nodes.stream().map(byNode::get).filter(Objects::nonNull).forEach(host -> add(group, host));
            groups.add(group);
        }
        int replicas = current.size() * Founding.COPIES;
        least = replicas / Math.max(1, hosts.size());
        most = Math.ceilDiv(replicas, Math.max(1, hosts.size()));
    }

    /**
     * @param weights how many each group counts as. One that counts as several moves only to be repaired, and the others make way
     * @param separatesMachines a group stays short rather than get a second replica on one machine
     * @param totals the replicas of all services, by node, to which it adds its own
     */
    static ReplicaSpread plan(
            List<List<Integer>> current,
            List<Integer> weights,
            List<Host> hosts,
            boolean separatesMachines,
            int[] totals) {
        ReplicaSpread spread = new ReplicaSpread(current, weights, hosts, separatesMachines, totals);
        spread.groups.forEach(spread::fill);
        spread.groups.forEach(spread::separate);
        spread.shift(from -> from.load > spread.most, (_, to) -> to.load < spread.most);
        boolean moved;
        do {
            int lightest = hosts.stream().mapToInt(host -> host.load).min().orElse(0);
            moved = spread.even(from -> from.load > lightest + 1, (from, to) -> from.load - to.load > 1);
        } while (moved);
        return spread;
    }

    /** Moves replicas to hosts that hold fewer of this service, and at least two fewer in all. False if it found none. */
    boolean evenTotals() {
        int lightest = hosts.stream().mapToInt(host -> totals[host.node]).min().orElse(0);
        return even(
                from -> totals[from.node] > lightest + 1,
                (from, to) -> from.load > to.load && totals[from.node] > totals[to.node] + 1);
    }

    /** Each group's hosts, those that stay in their old order first. A group is short if there are too few. */
    List<List<Integer>> groups() {
        return groups.stream()
                .map(group -> group.stream().map(host -> host.node).toList())
                .toList();
    }

    private void fill(List<Host> group) {
        while (group.size() < Founding.COPIES) {
            Host best = best(
                    group,
                    null,
                    (_, to) -> !separatesMachines
                            || group.stream().noneMatch(other -> other.location.sharesMachineWith(to.location)));
            if (best == null) {
                return;
            }
            add(group, best);
        }
    }

    private void separate(List<Host> group) {
        for (Host from : List.copyOf(group).reversed()) {
            int crowd = crowding(group, from, from);
            if (crowd > 0) {
                replace(group, from, (_, to) -> crowding(group, from, to) < crowd);
            }
        }
    }

    private boolean even(Predicate<Host> heavy, BiPredicate<Host, Host> worthwhile) {
        return shift(heavy, worthwhile) || relay(heavy, worthwhile);
    }

    /** Where zones or machines forbid every direct move, passes one replica's worth along the shortest chain of hosts. */
    private boolean relay(Predicate<Host> heavy, BiPredicate<Host, Host> worthwhile) {
        Map<Host, List<Integer>> held = new HashMap<>();
        for (int group = 0; group < groups.size(); group++) {
            for (Host host : groups.get(group)) {
                held.computeIfAbsent(host, _ -> new ArrayList<>()).add(group);
            }
        }
        // What a heavier host has reached in vain is of no use to a lighter one.
        List<Host> unreached =
                new ArrayList<>(hosts.stream().filter(host -> host.takesMore).toList());
        List<Host> heaviestFirst = hosts.stream()
                .filter(heavy)
                .sorted(Comparator.<Host>comparingInt(host -> -host.load).thenComparingInt(host -> -totals[host.node]))
                .toList();
        for (Host start : heaviestFirst) {
            unreached.remove(start);
            Queue<Link> links = new ArrayDeque<>(linksFrom(start, null, held, unreached));
            while (!links.isEmpty()) {
                Link last = links.remove();
                if (worthwhile.test(start, last.to)) {
                    for (Link link = last; link != null; link = link.before) {
                        move(groups.get(link.group), link.from, link.to);
                    }
                    return true;
                }
                links.addAll(linksFrom(last.to, last, held, unreached));
            }
        }
        return false;
    }

    private List<Link> linksFrom(
            Host from, @Nullable Link before, Map<Host, List<Integer>> held, List<Host> unreached) {
        List<Link> links = new ArrayList<>();
        for (int number : held.getOrDefault(from, List.of())) {
            List<Host> group = groups.get(number);
            int crowd = crowding(group, from, from);
            if (weightOf(group) == 1 && (before == null || !before.uses(number))) {
                unreached.removeIf(to -> crowding(group, from, to) <= crowd
                        && !group.contains(to)
                        && links.add(new Link(number, from, to, before)));
            }
        }
        return links;
    }

    /** Moves replicas off the hosts that hold too many. Whole groups go together, which keeps trios. */
    private boolean shift(Predicate<Host> heavy, BiPredicate<Host, Host> worthwhile) {
        boolean moved = false;
        for (List<Host> group : groups.reversed()) {
            for (Host from : List.copyOf(group).reversed()) {
                if (weightOf(group) == 1 && heavy.test(from)) {
                    int crowd = crowding(group, from, from);
                    moved |= replace(group, from, worthwhile.and((_, to) -> crowding(group, from, to) <= crowd));
                }
            }
        }
        return moved;
    }

    private boolean replace(List<Host> group, Host from, BiPredicate<Host, Host> allowed) {
        Host to = best(group, from, allowed);
        if (to != null) {
            move(group, from, to);
        }
        return to != null;
    }

    private void move(List<Host> group, Host from, Host to) {
        group.remove(from);
        count(group, from, -1);
        add(group, to);
    }

    private @Nullable Host best(List<Host> group, @Nullable Host from, BiPredicate<Host, Host> allowed) {
        Host best = null;
        long bestCost = Long.MAX_VALUE;
        for (Host host : hosts) {
            if (host.takesMore && allowed.test(from == null ? host : from, host) && !group.contains(host)) {
                long cost = cost(group, from, host);
                if (cost < bestCost) {
                    best = host;
                    bestCost = cost;
                }
            }
        }
        return best;
    }

    /** Four criteria in one number, the weightiest first. The last fills one host before starting on the next. */
    private long cost(List<Host> group, @Nullable Host from, Host host) {
        int shared = 0;
        for (Host other : group) {
            shared += other.equals(from) ? 0 : other.shared.getOrDefault(host, 0);
        }
        long fullness = host.load < least ? 0 : host.load;
        return ((long) crowding(group, from, host) << 58) + (fullness << 40) - ((long) shared << 20) - host.load;
    }

    /** How close the host is to the group, the one that leaves aside. */
    private static int crowding(List<Host> group, @Nullable Host leaving, Host host) {
        int count = 0;
        for (Host other : group) {
            count += other.equals(leaving) ? 0 : host.location.closenessTo(other.location);
        }
        return count;
    }

    private int weightOf(List<Host> group) {
        return weights.getOrDefault(group, 1);
    }

    private void add(List<Host> group, Host host) {
        count(group, host, 1);
        group.add(host);
    }

    private void count(List<Host> others, Host host, int change) {
        host.load += change * weightOf(others);
        totals[host.node] += change * weightOf(others);
        for (Host other : others) {
            other.shared.merge(host, change, Integer::sum);
            host.shared.merge(other, change, Integer::sum);
        }
    }
}
