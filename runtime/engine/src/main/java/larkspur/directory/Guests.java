package larkspur.directory;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.GroupPlacement.Guest;
import larkspur.directory.v1.NodeRecord;

/**
 * Lets load leave a trio. Leads move only among a shard's three nodes, so the heirs of a slow machine may stay overloaded while others
 * have room. One of their shards then gets a guest: a node with room, which takes the preferred leader's place until the shard's own nodes
 * can carry it again. That copies one replica. The {@link Planner} plans as if there were no guests. See journal/a-slow-machine.md.
 */
final class Guests {
    private static final double OVERLOADED = 0.85;

    /** By then the leads within the trio have settled. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private static final double MOST_BUSY_GUEST = 0.75;

    /** Well under the first, so that a shard does not go to and fro. */
    private static final double MOST_BUSY_HEIR = 0.65;

    /** The way back copies the replica again, and a lull in a sale is not worth that. */
    private static final Duration STAY = Duration.ofMinutes(5);

    /** Of a node's work. The rest is following, which one more lead hardly changes. */
    private static final double LEADING = 0.75;

    private static final Duration BUSY_MEMORY = Duration.ofSeconds(5);

    private final ClusterMap map;
    private final Traffic traffic;
    private final Set<Integer> shortOfDisk;
    private final Spells overload = new Spells(PATIENCE);
    private final Spells needless = new Spells(STAY);
    private final Map<Integer, Double> usualBusyShares = new HashMap<>();
    private Map<Integer, Double> served = Map.of();
    private double usualPerSecond;

    Guests(ClusterMap map, Traffic traffic, Set<Integer> shortOfDisk) {
        this.map = map;
        this.traffic = traffic;
        this.shortOfDisk = shortOfDisk;
    }

    /**
     * A row that gains or loses its guest now. There is one at most, so that each choice knows of the last.
     *
     * @param elapsed since the last call
     */
    Optional<GroupPlacement.Builder> review(Duration elapsed) {
        measure(elapsed);
        // With services on nodes of their own, a shard's requests don't tell which of its groups has the work.
        if (!map.founding().serviceNodes().isEmpty()) {
            return Optional.empty();
        }
        List<GroupPlacement> shards = map.groupPlacements().stream()
                .filter(group -> !GroupPlacements.idOf(group).equals(Directory.GROUP))
                .toList();
        Set<Integer> unfit = new HashSet<>(shortOfDisk);
        for (GroupPlacement shard :
                shards.stream().filter(GroupPlacement::hasGuest).toList()) {
            if (needless.note(shard.getShard(), !needsItsGuest(shard), elapsed).equals(STAY)) {
                needless.end(shard.getShard());
                return Optional.of(shard.toBuilder().clearGuest());
            }
            unfit.add(shard.getGuest().getNode());
            if (!isLedBy(shard, shard.getGuest().getNode())) {
                // Relief is on its way.
                leaderOf(shard).ifPresent(overload::end);
            }
        }
        Set<Integer> overloaded = traffic.busyShares().keySet().stream()
                .filter(node -> overload.note(node, isOverloaded(node), elapsed).equals(PATIENCE))
                .collect(toSet());
        // One that has given its own shards away has room only for that reason.
        shards.stream()
                .filter(shard -> !isLedBy(shard, shard.getTarget(0)))
                .forEach(shard -> unfit.add(shard.getTarget(0)));
        List<Integer> roomy = usualBusyShares.keySet().stream()
                .filter(node -> usualBusyShares.getOrDefault(node, 1.0) < MOST_BUSY_GUEST && !unfit.contains(node))
                .toList();
        // A shard that was inherited goes first, since its guest then replaces the slow machine.
        return shards.stream()
                .filter(shard -> leaderOf(shard).filter(overloaded::contains).isPresent() && isAtRest(shard))
                .sorted(Comparator.comparing(shard -> isLedBy(shard, shard.getTarget(0))))
                .flatMap(shard -> invite(shard, roomy).stream())
                .findFirst();
    }

    private void measure(Duration elapsed) {
        double weight = Math.min(1, (double) elapsed.toNanos() / BUSY_MEMORY.toNanos());
        usualBusyShares.keySet().retainAll(traffic.busyShares().keySet());
        traffic.busyShares()
                .forEach((node, share) ->
                        usualBusyShares.merge(node, share, (usual, _) -> usual + weight * (share - usual)));
        Collection<Traffic.Shard> shards = traffic.shards().values();
        served = shards.stream().collect(groupingBy(Traffic.Shard::leader, summingDouble(Traffic.Shard::perSecond)));
        usualPerSecond = Traffic.median(shards.stream().mapToDouble(Traffic.Shard::perSecond));
    }

    /** The row as the planner is to see it, with its guest's place given back. */
    static GroupPlacement withoutGuest(GroupPlacement group) {
        Guest guest = group.getGuest();
        List<Integer> home = GroupPlacements.homeOf(group);
        if (!group.hasGuest() || !home.contains(guest.getNode()) || home.contains(guest.getInPlaceOf())) {
            return group;
        }
        return group.toBuilder()
                .clearHome()
                .clearTarget()
                .addAllTarget(replacing(home, guest.getNode(), guest.getInPlaceOf()))
                .build();
    }

    /** The planner's goal with the group's guest in it, unless that no longer fits. */
    static List<Integer> withGuest(ClusterMap map, GroupPlacement group, List<Integer> goal, Set<Integer> shortOfDisk) {
        Guest guest = group.getGuest();
        return group.hasGuest()
                        && fits(map, goal, guest.getInPlaceOf(), guest.getNode())
                        && !shortOfDisk.contains(guest.getNode())
                ? replacing(goal, guest.getInPlaceOf(), guest.getNode())
                : goal;
    }

    private static List<Integer> replacing(List<Integer> nodes, int leaving, int first) {
        return Stream.concat(Stream.of(first), nodes.stream().filter(node -> node != leaving))
                .toList();
    }

    /** Whether the node can take that place without bringing the replicas closer together. */
    private static boolean fits(ClusterMap map, List<Integer> nodes, int leaving, int node) {
        return nodes.contains(leaving)
                && !nodes.contains(node)
                && node < map.seats().size()
                && map.stateOf(node) == NodeRecord.State.ACTIVE
                && nodes.stream()
                        .filter(other -> other != leaving)
                        .map(map::locationOf)
                        .allMatch(other ->
                                other.closenessTo(map.locationOf(node)) <= other.closenessTo(map.locationOf(leaving)));
    }

    private Optional<GroupPlacement.Builder> invite(GroupPlacement shard, List<Integer> candidates) {
        int leaving = shard.getTarget(0);
        return candidates.stream()
                .filter(node -> busyIfLeading(node, shard) <= MOST_BUSY_GUEST)
                .filter(node -> fits(map, shard.getTargetList(), leaving, node))
                .min(Comparator.comparingDouble(node -> busyIfLeading(node, shard)))
                .map(node -> shard.toBuilder()
                        .setGuest(Guest.newBuilder().setNode(node).setInPlaceOf(leaving)));
    }

    private boolean needsItsGuest(GroupPlacement shard) {
        int guest = shard.getGuest().getNode();
        boolean isComing = shard.getUnfinished() || !GroupPlacements.isOnTarget(shard);
        return (isComing || isLedBy(shard, guest))
                && GroupPlacements.homeOf(shard).stream()
                        .filter(node ->
                                node != guest && node != shard.getGuest().getInPlaceOf())
                        .noneMatch(node -> busyIfLeading(node, shard) <= MOST_BUSY_HEIR);
    }

    private boolean isAtRest(GroupPlacement shard) {
        return !shard.hasGuest()
                && !shard.getUnfinished()
                && shard.getHomeCount() == 0
                && shard.getTargetCount() == Founding.COPIES
                && GroupPlacements.isOnTarget(shard)
                && traffic.busyShares().keySet().containsAll(shard.getTargetList());
    }

    private boolean isOverloaded(int node) {
        return usualBusyShares.getOrDefault(node, 0.0) >= OVERLOADED
                && served.getOrDefault(node, 0.0) >= Traffic.LEAST_PER_SECOND;
    }

    /** By the node's own price, which is at most as if all its work were for one ordinary shard. */
    private double busyIfLeading(int node, GroupPlacement shard) {
        double busy = usualBusyShares.getOrDefault(node, 1.0);
        Traffic.Shard its = traffic.shards().get(shard.getShard());
        if (its == null || its.leader() == node) {
            return busy;
        }
        // A shard whose leader sheds has more requests than it serves.
        double requests = Math.max(its.perSecond(), usualPerSecond);
        return busy * (1 + LEADING * requests / Math.max(served.getOrDefault(node, 0.0), Math.max(usualPerSecond, 1)));
    }

    private boolean isLedBy(GroupPlacement shard, int node) {
        return leaderOf(shard).equals(Optional.of(node));
    }

    private Optional<Integer> leaderOf(GroupPlacement shard) {
        return Optional.ofNullable(traffic.shards().get(shard.getShard())).map(Traffic.Shard::leader);
    }
}
