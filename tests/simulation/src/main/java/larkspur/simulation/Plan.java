package larkspur.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.replication.GroupId;
import larkspur.replication.Limits;
import larkspur.simulators.Provider;

/**
 * What is fixed for a whole run. Each seed gets only some kinds of fault, because a run with all of them rarely stays up long
 * enough to reach a deep state.
 *
 * @param zones each founder's, by number. Empty if it names none
 * @param machines each founder's, likewise. Empty if it has one to itself
 * @param storm how long orders are placed and faults are played
 */
record Plan(
        List<String> zones,
        List<String> machines,
        Duration repairAfter,
        int shards,
        Map<String, List<Integer>> serviceNodes,
        Regions regions,
        long backlogLimit,
        Duration retryBudget,
        Duration callTimeout,
        Limits storage,
        int customers,
        int orders,
        Duration storm,
        List<Fault> faults) {

    /** How many regions each provider has. */
    record Regions(int payment, int warehouse) {
        static final Regions ONE = new Regions(1, 1);

        int of(Provider provider) {
            return provider == Provider.PAYMENT ? payment : warehouse;
        }
    }

    /** By number. */
    static final List<String> SERVICES = List.of("payment", "stock", "shipping", "intake");

    /** A node that is away for a few seconds needs a snapshot. */
    private static final Limits TINY_LOG = new Limits(8 << 10, 4, 64 << 10, Duration.ofSeconds(1), 4 << 10, 4 << 20);

    static final Limits SMALL_LOG = new Limits(32 << 10, 16, 1 << 20, Duration.ofSeconds(5), 16 << 10, 8 << 20);

    static Plan of(long seed) {
        Dice dice = new Dice(new SplittableRandom(~seed));
        boolean splits = Extra.NEW_SHARDS.isIn(seed);
        int nodes = splits || Extra.RETURNS.isIn(seed) ? dice.oneOf(4, 6, 6, 7) : dice.oneOf(3, 3, 3, 4, 5, 6, 7);
        int shards = dice.chance(0.05) ? nodes : dice.oneOf(1, 1, 1, 2, 2, 3, 4);
        double faultShare = dice.oneOf(0.15, 0.4, 1.0);
        Fault certain = dice.pick(Fault.OF_ANY_SEED);
        int zones = dice.oneOf(0, 0, 0, 2, 3, 3, 4);
        boolean inTurn = dice.chance(0.5);
        List<String> zoneOfEach = numbers(nodes).stream()
                .map(node -> zones == 0 ? "" : zone(inTurn ? node % zones : dice.below(zones)))
                .toList();
        Plan plan = new Plan(
                zoneOfEach,
                Collections.nCopies(nodes, ""),
                Duration.ofSeconds(dice.oneOf(4, 4, 6, 60)),
                shards,
                splits || dice.chance(0.5) ? Map.of() : servicesApart(nodes, dice),
                dice.chance(0.75) ? Regions.ONE : new Regions(dice.between(1, 3), dice.between(1, 3)),
                (long) shards * dice.oneOf(3, 20, 1000, 1000),
                Duration.ofSeconds(dice.oneOf(1, 1, 2, 4, 900)),
                Duration.ofMillis(dice.oneOf(300, 1000, 3000, 10_000)),
                dice.oneOf(TINY_LOG, SMALL_LOG),
                dice.oneOf(1, 2, 4, 12),
                dice.oneOf(10, 20, 40, 100),
                Duration.ofSeconds(dice.between(6, 30)),
                Stream.concat(
                                Fault.OF_ANY_SEED.stream().filter(fault -> fault == certain || dice.chance(faultShare)),
                                Extra.of(seed).stream().flatMap(extra -> extra.faults.stream()))
                        .distinct()
                        .filter(fault -> fault != Fault.DAMAGED_DISK || !Extra.SEALED_FILES.isIn(seed))
                        .toList());
        return plan.serviceNodes.isEmpty() && dice.chance(0.5) ? plan.onMachines(machinesFor(zoneOfEach, dice)) : plan;
    }

    /** The first three founders have different ones, and each other is likely to be on that of an earlier founder of its zone. */
    private static List<String> machinesFor(List<String> zones, Dice dice) {
        List<String> machines = new ArrayList<>();
        for (int node = 0; node < zones.size(); node++) {
            int like = node < Layout.COPIES ? node : dice.chance(0.7) ? node - Layout.COPIES : dice.below(node);
            machines.add(like < node && zones.get(like).equals(zones.get(node)) ? machines.get(like) : "m" + node);
        }
        return machines;
    }

    Plan onMachines(List<String> named) {
        return with(named, serviceNodes, regions, faults);
    }

    /** For a script, which places its own orders and plays its own faults. The services are together. */
    static Plan scripted(
            List<String> zones,
            int shards,
            long backlogLimit,
            Duration retryBudget,
            Duration callTimeout,
            Limits storage,
            int customers) {
        return new Plan(
                zones,
                Collections.nCopies(zones.size(), ""),
                Duration.ofMinutes(1),
                shards,
                Map.of(),
                Regions.ONE,
                backlogLimit,
                retryBudget,
                callTimeout,
                storage,
                customers,
                0,
                Duration.ZERO,
                List.of());
    }

    static String zone(int number) {
        return Character.toString('a' + number);
    }

    Plan withOnly(List<Fault> kinds) {
        return with(serviceNodes, kinds);
    }

    Plan with(Map<String, List<Integer>> servicesApart, List<Fault> kinds) {
        return with(machines, servicesApart, regions, kinds);
    }

    Plan with(Regions several) {
        return with(machines, serviceNodes, several, faults);
    }

    private Plan with(
            List<String> named, Map<String, List<Integer>> servicesApart, Regions several, List<Fault> kinds) {
        return new Plan(
                zones,
                named,
                repairAfter,
                shards,
                servicesApart,
                several,
                backlogLimit,
                retryBudget,
                callTimeout,
                storage,
                customers,
                orders,
                storm,
                kinds);
    }

    List<Integer> nodesOf(String service) {
        return serviceNodes.getOrDefault(service, founders());
    }

    /** A service whose nodes run no other, and so can be restored without them. */
    Optional<String> serviceOnNodesOfItsOwn() {
        return SERVICES.stream()
                .filter(service -> SERVICES.stream()
                        .allMatch(other ->
                                other.equals(service) || Collections.disjoint(nodesOf(other), nodesOf(service))))
                .findFirst();
    }

    GroupId groupOf(String service, int shard) {
        return new GroupId(serviceNodes.containsKey(service) ? service : "orders", shard);
    }

    List<Integer> founders() {
        return numbers(zones.size());
    }

    @Override
    public String toString() {
        return "%d nodes in zones %s on machines %s, repair after %d s, %d shards, services %s, %s, backlog limit %d, retry budget %d s, call time-out %d ms, log of %d KiB, %d orders in %d s"
                .formatted(
                        zones.size(),
                        zones,
                        machines,
                        repairAfter.toSeconds(),
                        shards,
                        serviceNodes.isEmpty() ? "together" : new TreeMap<>(serviceNodes),
                        regions,
                        backlogLimit,
                        retryBudget.toSeconds(),
                        callTimeout.toMillis(),
                        storage.segmentBytes() * storage.keptSegments() / 1024,
                        orders,
                        storm.toSeconds());
    }

    private static Map<String, List<Integer>> servicesApart(int nodes, Dice dice) {
        Map<String, List<Integer>> placed = new TreeMap<>();
        if (nodes >= 2 * Layout.COPIES && dice.chance(0.4)) {
            String alone = dice.pick(SERVICES);
            SERVICES.forEach(
                    service -> placed.put(service, service.equals(alone) ? List.of(3, 4, 5) : List.of(0, 1, 2)));
            return placed;
        }
        SERVICES.forEach(
                service -> placed.put(service, dice.shuffled(numbers(nodes)).subList(0, 3)));
        // Some share a group, and the others have their own.
        if (dice.chance(0.4)) {
            placed.keySet().removeIf(_ -> dice.chance(0.6));
        }
        return placed;
    }

    private static List<Integer> numbers(int count) {
        return IntStream.range(0, count).boxed().toList();
    }
}
