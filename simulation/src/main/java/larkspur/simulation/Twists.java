package larkspur.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import larkspur.simulators.Provider;

/**
 * What some seeds get besides their plan's faults: holds that last seconds, a replay while payment is down, and a restore or a
 * restart of all nodes. The draws have a stream of their own, so that they leave the other seeds' runs alone.
 */
final class Twists {
    /** A copy has the disks of the nodes that were members then, and the caretaker's wishes are not in it. */
    private static final Set<Fault> CHANGING_MEMBERS = Set.of(Fault.JOIN, Fault.DRAIN, Fault.DESTROYED_NODE);

    private final long seed;
    private final World world;
    private final Dice dice;
    private final List<Backups.Copy> copies = new ArrayList<>();

    private Twists(long seed, World world) {
        this.seed = seed;
        this.world = world;
        this.dice = new Dice(new SplittableRandom(Long.reverse(seed) + 1));
    }

    /** Plays the plan's storm, with the twists that this seed draws. */
    static void weather(long seed, World world) {
        new Twists(seed, world).play();
    }

    private void play() {
        List<Fault> faults = world.plan.faults();
        boolean shortHolds = dice.chance(0.25);
        if (shortHolds) {
            world.story.count("runs with short holds", 1);
            world.story.count("runs with short holds and stepped clocks", faults.contains(Fault.CLOCK_STEP) ? 1 : 0);
            // After the run's settings, which arrive first.
            world.simulation.loop().schedule(Duration.ofMillis(1), () -> setHoldLifetime(dice.oneOf(4, 8, 20)));
        }
        if (dice.chance(0.6) && Collections.disjoint(faults, CHANGING_MEMBERS)) {
            world.simulation.loop().schedule(dice.upTo(world.plan.storm()), () -> copies.add(world.backups.take()));
        }
        Run.weather(world);
        // Another stream again, so that a seed has the twists that it had before these were added.
        Dice later = new Dice(new SplittableRandom(Long.reverse(seed) + 2));
        world.restartsAtRest = later.chance(0.5);
        if (shortHolds && later.chance(0.6)) {
            interruptRenewals(later, Collections.disjoint(faults, CHANGING_MEMBERS) && copies.isEmpty());
        }
        for (Backups.Copy copy : copies) {
            for (int restores = dice.oneOf(1, 1, 2); restores > 0; restores--) {
                restore(copy);
            }
        }
        if (shortHolds) {
            setHoldLifetime(0);
        }
    }

    /** Replays all that is parked while payment fails at some stage of a renewal, and perhaps takes the copy there. */
    private void interruptRenewals(Dice later, boolean mayCopy) {
        world.story.count("replays while payment was down", 1);
        world.simulation.runFor(later.millis(1000, 20_000));
        String fault = later.oneOf("refuse", "lose_reply");
        String operation = later.oneOf("void", "authorize", "capture");
        world.providers.put(
                Provider.PAYMENT,
                "faults",
                "[{'fault':'%s','operation':'%s'},{'fault':'refuse','operation':'%s'}]"
                        .formatted(fault, operation, later.oneOf("lookup", operation)));
        replayEverything();
        world.simulation.runFor(later.millis(100, 15_000));
        if (mayCopy && later.chance(0.6)) {
            copies.add(world.backups.take());
        }
        world.providers.put(Provider.PAYMENT, "faults", "[]");
        if (later.chance(0.5)) {
            replayEverything();
        }
    }

    private void replayEverything() {
        world.story.tell("an operator replays everything");
        world.clients.operate("POST", "/v1/replays", "{}", _ -> {});
    }

    /** Half of the time the cluster has to reconcile its orders in another storm. */
    private void restore(Backups.Copy copy) {
        world.simulation.runFor(dice.millis(1, 20_000));
        world.backups.restore(copy);
        if (dice.chance(0.5)) {
            // The copy may have caught a node that was still making a lost disk good, so no other may be lost.
            Run.storm(world, new Storm(world, LostDisks.none(world.fleet)), dice.millis(1000, 15_000));
        }
    }

    /** A lifetime of 0 is the simulator's default, a week. */
    private void setHoldLifetime(int seconds) {
        world.providers.put(Provider.PAYMENT, "settings", "{'hold_lifetime_s':" + seconds + "}");
    }
}
