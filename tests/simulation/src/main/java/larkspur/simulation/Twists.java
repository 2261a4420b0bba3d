package larkspur.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import larkspur.simulators.Provider;

/**
 * What some seeds get besides their plan's faults: holds that last seconds, a replay while payment is down, a power cut at
 * rest, and one of the {@link Rollbacks}. The draws have a stream of their own, so that they leave the other seeds' runs alone.
 */
final class Twists {
    /** A copy has the disks of the nodes that were members then, and the caretaker's wishes are not in it. */
    static final Set<Fault> CHANGING_MEMBERS = Set.of(Fault.JOIN, Fault.DRAIN, Fault.DESTROYED_NODE);

    /** Once the backup has one, no restore may be refused. */
    private static final Duration FIRST_FULL_COPY = Duration.ofSeconds(10);

    /** What only {@code recover} mends. */
    private enum Mishap {
        NONE,
        RESTORE,
        SEVERAL_RESTORES,
        TWIN,
        LOST_FENCES
    }

    private final World world;
    private final Dice dice;
    private final List<Backups.Copy> copies = new ArrayList<>();
    private final Rollbacks rollbacks;
    private final SeveralRestores severalRestores;
    private final long seed;
    private long twinEndsNanos;

    private Twists(long seed, World world) {
        this.world = world;
        this.dice = new Dice(new SplittableRandom(Long.reverse(seed) + 1));
        this.rollbacks = new Rollbacks(world, dice);
        this.severalRestores = new SeveralRestores(world, dice, rollbacks);
        this.seed = seed;
    }

    /** Plays the plan's storm, with the twists that this seed draws. */
    static void weather(long seed, World world) {
        new Twists(seed, world).play();
    }

    private void play() {
        List<Fault> faults = world.plan.faults();
        if (faults.contains(Fault.CLOCK_STEP) && seed % 4 != 0) {
            world.story.count("runs in which a stepped clock can reach ids", 1);
            world.providers.letWarehouseEchoClocks();
        }
        if (Extra.FAILING_STORES.isIn(seed)) {
            world.simulation.runFor(FIRST_FULL_COPY);
        }
        if (Extra.EARLY_RESTORES.isIn(seed)) {
            world.backups.openEarly(() -> dice.millis(2000, 60_000));
        }
        if (Extra.EXPIRING_KEYS.isIn(seed)) {
            world.shoppers.dateHalfOfTheKeys(world.story::now);
        }
        if (Extra.CHECKOUTS.isIn(seed)) {
            world.shoppers.useCheckouts(world.providers);
        }

        if (Extra.WAITS.isIn(seed) && !Extra.UPGRADE.isIn(seed)) {
            world.shoppers.askForWaits();
        }
        if (Extra.AMENDMENTS.isIn(seed) && !Extra.UPGRADE.isIn(seed)) {
            world.shoppers.amendOrders();
        }
        boolean shortHolds = dice.chance(0.25);
        if (shortHolds) {
            world.story.count("runs with short holds", 1);
            world.story.count("runs with short holds and stepped clocks", faults.contains(Fault.CLOCK_STEP) ? 1 : 0);
            // After the run's settings, which arrive first.
            world.simulation.loop().schedule(Duration.ofMillis(1), () -> setHoldLifetime(dice.oneOf(4, 8, 20)));
        }
        Mishap mishap = Extra.SEVERAL_RESTORES.isIn(seed)
                ? Mishap.SEVERAL_RESTORES
                : Collections.disjoint(faults, CHANGING_MEMBERS)
                        ? dice.oneOf(Mishap.NONE, Mishap.RESTORE, Mishap.RESTORE, Mishap.RESTORE, Mishap.TWIN)
                        : dice.chance(0.1) ? Mishap.LOST_FENCES : Mishap.NONE;
        boolean copiesInARenewal = shortHolds && mishap == Mishap.RESTORE && dice.chance(0.3);
        NewShardFaults newShards = new NewShardFaults(world, dice);
        if (Extra.NEW_SHARDS.isIn(seed)) {
            newShards.start();
        } else {
            world.splits.start();
        }
        if (!copiesInARenewal && !world.splits.offerStep(() -> begin(mishap))) {
            world.simulation.loop().schedule(dice.upTo(world.plan.storm()), () -> begin(mishap));
        }
        if (mishap == Mishap.SEVERAL_RESTORES) {
            severalRestores.copyTwiceWithin(world.plan.storm());
        }
        Run.weather(world);
        world.splits.end();
        newShards.end();
        world.fleet.leaders().awaitNoWrite();
        world.restartsAtRest = dice.chance(0.5);
        if (copiesInARenewal || (shortHolds && dice.chance(0.6))) {
            interruptRenewals(copiesInARenewal);
        }
        end(mishap);
        if (shortHolds) {
            setHoldLifetime(0);
        }
    }

    private void begin(Mishap mishap) {
        switch (mishap) {
            case NONE, SEVERAL_RESTORES -> {}
            case RESTORE -> {
                if (dice.chance(0.3)) {
                    rollbacks.copyADroppedWrite(copies::add);
                } else {
                    copies.add(world.backups.take());
                }
            }
            case TWIN ->
                twinEndsNanos = world.simulation.loop().nanoTime()
                        + rollbacks.runTwin(world.backups.take()).toNanos();
            case LOST_FENCES -> rollbacks.loseFences();
        }
    }

    private void end(Mishap mishap) {
        switch (mishap) {
            case NONE -> {}
            case RESTORE -> {
                world.simulation.runFor(Rollbacks.LONGEST_CUT);
                copies.forEach(rollbacks::restore);
            }
            case TWIN -> {
                world.simulation.runFor(Duration.ofNanos(
                        Math.max(0, twinEndsNanos - world.simulation.loop().nanoTime())));
                rollbacks.restartAfterTwin();
            }
            case SEVERAL_RESTORES -> severalRestores.play();
            case LOST_FENCES -> rollbacks.recoverLostFences();
        }
    }

    /** Replays all that is parked while payment fails at some stage of a renewal, and perhaps takes the copy there. */
    private void interruptRenewals(boolean copying) {
        world.story.count("replays while payment was down", 1);
        world.simulation.runFor(dice.millis(1000, 20_000));
        String fault = dice.oneOf("refuse", "lose_reply");
        String operation = dice.oneOf("void", "authorize", "capture");
        world.providers.put(
                Provider.PAYMENT,
                "faults",
                "[{'fault':'%s','operation':'%s'},{'fault':'refuse','operation':'%s'}]"
                        .formatted(fault, operation, dice.oneOf("lookup", operation)));
        replayEverything();
        world.simulation.runFor(dice.millis(100, 15_000));
        if (copying) {
            copies.add(world.backups.take());
        }
        world.providers.put(Provider.PAYMENT, "faults", "[]");
        if (dice.chance(0.5)) {
            replayEverything();
        }
    }

    private void replayEverything() {
        world.story.tell("an operator replays everything");
        world.clients.operate("POST", "/v1/replays", "{}", _ -> {});
    }

    /** A lifetime of 0 is the simulator's default, a week. */
    private void setHoldLifetime(int seconds) {
        world.providers.put(Provider.PAYMENT, "settings", "{'hold_lifetime_s':" + seconds + "}");
    }
}
