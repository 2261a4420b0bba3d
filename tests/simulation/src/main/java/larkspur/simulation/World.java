package larkspur.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import larkspur.platform.Feature;
import larkspur.platform.FileAbsent;
import larkspur.testkit.Simulation;
import org.jspecify.annotations.Nullable;

/** One run's cluster and everything around it. A seed and a plan decide all that happens in it. */
final class World {
    private static final Duration LONGEST_RECOVERY = Duration.ofMinutes(3);

    final Plan plan;
    final Simulation simulation;
    final Story story;
    final Cues cues;
    final Wire wire;
    final Providers providers;
    final ObjectStores objectStores;
    final BackupStore backupStore;
    final Fleet fleet;
    final Backups backups;
    final Caretaker caretaker;
    final Clients clients;
    final Shoppers shoppers;
    final Recoveries recoveries;
    final SplitRequests splits;
    final LookUps lookUps = new LookUps(this);

    /** Whether all nodes lose power once more before the closing replay. */
    boolean restartsAtRest;

    /** The cluster begins at a version at which goods leave with their booking. */
    final boolean beginsWithoutDispatch;

    World(long seed, Plan plan, Plant plant) {
        beginsWithoutDispatch = !Feature.DISPATCH.isOnAt(plant.firstRelease().getNewestVersion());
        this.plan = plan;
        simulation = new Simulation(seed);
        story = new Story(simulation.loop());
        cues = new Cues(simulation.loop());
        wire = new Wire(simulation.loop(), dice());
        providers = new Providers(simulation, story, plan.regions());
        backupStore = new BackupStore(new Dice(new SplittableRandom(seed)));
        objectStores = new ObjectStores(plan, plant, story, dice(), backupStore);
        fleet = new Fleet(
                plan, plant, simulation, simulation.network(), story, wire, cues, providers, objectStores, backupStore);
        fleet.found();
        backups = new Backups(this);
        caretaker = new Caretaker(simulation.loop(), dice(), story, fleet);
        clients = new Clients(simulation, story, wire, cues, fleet, plan.shards());
        shoppers = new Shoppers(plan, simulation.loop(), dice(), clients);
        recoveries = new Recoveries(this, fleet);
        if (plant.hidesCalls()) {
            recoveries.forgetLostOrders();
        }
        splits = new SplitRequests(this, new Dice(new SplittableRandom(Long.reverse(seed) + 2)));
    }

    Dice dice() {
        return new Dice(simulation.newRandom());
    }

    /** Sends a request until its callback gets an answer that is not null. */
    <T> T insist(String what, Consumer<Consumer<@Nullable T>> request) {
        for (int tries = 0; tries < 20; tries++) {
            List<@Nullable T> answers = new ArrayList<>();
            request.accept(answers::add);
            simulation.runUntil(() -> !answers.isEmpty(), Duration.ofMinutes(1));
            T answer = answers.getFirst();
            if (answer != null) {
                return answer;
            }
            // This request may have been the first to meet a damaged file, and a node has told it to wait.
            if (fleet.awaitsCopyOfAFile()) {
                simulation.runUntil(() -> !fleet.awaitsCopyOfAFile(), Duration.ofSeconds(5));
            }
        }
        throw new AssertionError("A healthy cluster did not answer " + what);
    }

    /** Runs a checker's reads of the leaders' rows, again after each damaged file that they are the first to meet. */
    <T> T readRows(Supplier<T> reads) {
        for (int tries = 1; ; tries++) {
            try {
                return reads.get();
            } catch (FileAbsent absent) {
                if (tries == 20 || !fleet.awaitsCopyOfAFile()) {
                    throw absent;
                }
                // The replica may also take a snapshot, and hand its lead on for that.
                simulation.runUntil(
                        () -> !fleet.awaitsCopyOfAFile()
                                && fleet.leaders().leftIn(new TreeMap<>()).isEmpty(),
                        Duration.ofSeconds(10));
            }
        }
    }

    /** Until every shard has either all its fences, or has closed and been recovered. */
    void awaitRecovery() {
        for (long seconds = 0;
                recoveries.isBusy() || !fleet.leaders().withoutFences().isEmpty();
                seconds++) {
            if (seconds > LONGEST_RECOVERY.toSeconds()) {
                throw new AssertionError(
                        "The recovery never ended: " + fleet.leaders().withoutFences());
            }
            simulation.runFor(Duration.ofSeconds(1));
        }
    }
}
