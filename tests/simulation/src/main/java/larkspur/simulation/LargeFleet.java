package larkspur.simulation;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.directory.Directory;
import larkspur.simulators.Provider;

/**
 * A script for many nodes on machines in four zones: three quarters found the cluster, the rest join, a zone loses power and returns. It is then
 * destroyed, is drained and comes back empty, and payment goes down during a sale. It is closed and judged as a seed is.
 */
final class LargeFleet {
    static final int FEWEST_NODES = 16;

    private static final int SHARDS_PER_NODE = 2;
    private static final int ZONES = 4;
    private static final int MOST_ON_A_MACHINE = 8;
    private static final Duration POLL = Duration.ofMillis(250);
    private static final Duration LONGEST_STAGE = Duration.ofMinutes(10);
    private static final int SELLING_SECONDS = 20;

    /** What the script measures. Each stage reads as one line. */
    sealed interface Figures {}

    /** @param changes of members, as the map recorded them */
    record Stage(String name, double seconds, long changes, Meter.Reading cost) implements Figures {
        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT,
                    "%-28s %6.1f s, %,6d changes; the directory's busiest node %,5.0f messages/s, %,7.0f kB/s, longest task %,4d ms; peers %.1f, at most %d",
                    name,
                    seconds,
                    changes,
                    cost.messages() / seconds,
                    cost.bytes() / seconds / 1000,
                    cost.longestTimer().toMillis(),
                    cost.peers().getAverage(),
                    cost.peers().getMax());
        }
    }

    /** The calls that all nodes made to payment in each second. */
    record Calls(String name, List<Long> perSecond) implements Figures {
        @Override
        public String toString() {
            return String.format(Locale.ROOT, "%-28s calls to payment in each second: %s", name, perSecond);
        }
    }

    private final World world;
    private final Fleet fleet;
    private final Meter meter;
    private final Consumer<Figures> out;
    private final Dice dice;
    private final List<String> customers;
    private long stageMicros;
    private long changes;

    private LargeFleet(World world, Meter meter, Consumer<Figures> out) {
        this.world = world;
        this.fleet = world.fleet;
        this.meter = meter;
        this.out = out;
        this.dice = world.dice();
        this.customers = world.shoppers.customers();
        this.stageMicros = world.story.micros();
        meter.watch(node -> fleet.leaders().leads(node, Directory.GROUP));
    }

    /** The founders' zones are drawn at random, so most of the trios that they are founded in have to be broken up. */
    static Run run(long seed, int nodes, Consumer<Figures> out) {
        Dice dice = new Dice(new SplittableRandom(~seed));
        List<String> zones = dice.shuffled(Stream.iterate(0, node -> node + 1)
                .limit(nodes - nodes / ZONES)
                .map(node -> Plan.zone(node % ZONES))
                .toList());
        int shards = SHARDS_PER_NODE * nodes;
        Plan plan = Plan.scripted(
                zones, shards, 5_000_000, Duration.ofMinutes(15), Duration.ofSeconds(10), Plan.SMALL_LOG, 2 * shards);
        Meter meter = new Meter();
        List<String> machines = IntStream.range(0, zones.size())
                .mapToObj(node ->
                        machine(zones.get(node), Collections.frequency(zones.subList(0, node), zones.get(node)), nodes))
                .toList();
        return Run.of(seed, plan.onMachines(machines), meter, world -> new LargeFleet(world, meter, out).play(nodes));
    }

    /** A zone has at least two. */
    private static String machine(String zone, int placeInZone, int nodes) {
        return zone + placeInZone / Math.min(MOST_ON_A_MACHINE, nodes / ZONES / 2);
    }

    private void play(int nodes) {
        stage("Start-up", fleet.leaders()::isEveryGroupLed);
        stage("Placement by zone", this::isLaidOut);
        rest();

        for (int node = fleet.inService().size(); node < nodes; node++) {
            world.caretaker.addLike(fleet.profile(0).toBuilder()
                    .setZone(Plan.zone(node % ZONES))
                    .setMachine(machine(Plan.zone(node % ZONES), node / ZONES, nodes))
                    .build());
        }
        stage("Growth", this::isLaidOut);
        rest();

        String doomed = fleet.profile(
                        fleet.newestMap().groupPlacement(Directory.GROUP).getTarget(0))
                .getZone();
        List<Integer> zone = fleet.inService().stream()
                .filter(node -> fleet.profile(node).getZone().equals(doomed))
                .toList();
        zone.forEach(fleet.cluster()::losePower);
        stage("A zone lost: new leaders", fleet.leaders()::isEveryGroupLed);
        stage(
                "Stand-ins",
                () -> fleet.newestMap().groupPlacements().stream()
                        .allMatch(group ->
                                Collections.disjoint(group.getRecorded().getVotersList(), zone)));
        pass("The zone is awaited", world.plan.repairAfter().multipliedBy(2));
        zone.forEach(fleet::startIfDead);
        stage("The zone catches up", this::isLaidOut);

        zone.forEach(fleet::retire);
        zone.forEach(node -> world.caretaker.wish(node, Caretaker.Wish.DRAINED));
        stage("Repair of a drained zone", this::isLaidOut);
        zone.forEach(fleet::rebuild);
        zone.forEach(node -> world.caretaker.wish(node, Caretaker.Wish.ACTIVE));
        stage("The zone returns empty", this::isLaidOut);
        rest();

        sell("Selling", 5, nodes);
        world.providers.put(Provider.PAYMENT, "faults", "[{'fault':'refuse'}]");
        sell("Payment is down", SELLING_SECONDS, nodes);
        sell("Still down, no new orders", SELLING_SECONDS, 0);
        world.providers.put(Provider.PAYMENT, "settings", "{'capacity':" + 2 * nodes + "}");
        world.providers.put(Provider.PAYMENT, "faults", "[]");
        sell("Back, for 2 calls/s a node", 2 * SELLING_SECONDS, 0);
        world.providers.put(Provider.PAYMENT, "settings", "{'capacity':null}");
    }

    private boolean isLaidOut() {
        return unrest().isEmpty();
    }

    private List<String> unrest() {
        return Stream.concat(world.caretaker.unfinished().stream(), Layout.flaws(world.plan, fleet).stream())
                .toList();
    }

    private void rest() {
        pass("At rest", Duration.ofSeconds(10));
    }

    private void pass(String name, Duration time) {
        long untilMicros = world.story.micros() + time.toNanos() / 1000;
        stage(name, () -> world.story.micros() >= untilMicros);
    }

    private void stage(String name, BooleanSupplier done) {
        for (long polls = LONGEST_STAGE.dividedBy(POLL); ; polls--) {
            world.simulation.runFor(POLL);
            if (done.getAsBoolean()) {
                break;
            }
            if (polls == 0) {
                throw new AssertionError(
                        name + " never ended: " + unrest().stream().limit(10).toList());
            }
        }
        long changesNow = world.story.counts().getOrDefault(Leaders.CHANGES, 0L);
        out.accept(new Stage(name, (world.story.micros() - stageMicros) / 1e6, changesNow - changes, meter.read()));
        stageMicros = world.story.micros();
        changes = changesNow;
    }

    private void sell(String name, int seconds, int ordersPerSecond) {
        List<Long> calls = Stream.generate(() -> {
                    long before = world.providers.callsTo(Provider.PAYMENT);
                    for (int order = 0; order < ordersPerSecond; order++) {
                        world.simulation.loop().schedule(dice.upTo(Duration.ofSeconds(1)), this::placeOrder);
                    }
                    world.simulation.runFor(Duration.ofSeconds(1));
                    return world.providers.callsTo(Provider.PAYMENT) - before;
                })
                .limit(seconds)
                .toList();
        out.accept(new Calls(name, calls));
    }

    private void placeOrder() {
        world.clients.shop(world.shoppers.newOrder(dice.pick(customers)), _ -> {});
    }
}
