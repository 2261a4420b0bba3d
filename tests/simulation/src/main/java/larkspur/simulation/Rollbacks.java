package larkspur.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import larkspur.platform.Loop;
import larkspur.replication.GroupId;
import larkspur.simulators.Provider;

/** What a seed does with a copy of all disks, and the other faults that only {@code recover} mends. */
final class Rollbacks {
    /** For how long a leader may be cut off with its write. */
    static final Duration LONGEST_CUT = Duration.ofSeconds(4);

    private final World world;
    private final Dice dice;
    private final Loop loop;
    private final List<Loop.Timer> restarts = new ArrayList<>();

    Rollbacks(World world, Dice dice) {
        this.world = world;
        this.dice = dice;
        this.loop = world.simulation.loop();
    }

    /** Cuts a leader off as it writes, so that the copy has a write which the cluster then drops. */
    void copyADroppedWrite(Consumer<Backups.Copy> then) {
        GroupId group = world.plan.groupOf(dice.pick(Plan.SERVICES), dice.below(world.plan.shards()));
        world.fleet.leaders().onNextWrite(group, node -> {
            world.story.tell("node " + node + " is cut off with a write to " + group);
            world.story.count("copies with a dropped write", 1);
            world.simulation.network().isolate(node);
            loop.schedule(dice.millis(15, 300), () -> then.accept(world.backups.take()));
            loop.schedule(dice.millis(1500, (double) LONGEST_CUT.toMillis()), world.simulation.network()::heal);
        });
    }

    /** Starts a twin some time after the copy, and stops it again. Returns the time by which it is over. */
    Duration runTwin(Backups.Copy copy) {
        Duration delay = dice.millis(1, 10_000);
        Duration life = dice.millis(500, 15_000);
        boolean announced = dice.chance(0.3);
        loop.schedule(delay, () -> {
            Fleet twin = world.backups.startTwin(copy, announced);
            Recoveries twinsOperator = new Recoveries(world, twin);
            // Two operators would take the providers from each other for ever, so only one is at work.
            (announced || dice.chance(0.5) ? world.recoveries : twinsOperator).stayAway();
            if (!announced) {
                twinsOperator.stayAway();
            }
            world.shoppers.comeBack(life);
            loop.schedule(life, () -> {
                twinsOperator.stayAway();
                world.backups.stopTwin(twin);
                world.recoveries.attend();
            });
        });
        return delay.plus(life);
    }

    /** A cluster with nothing to do would not notice that a twin has taken its fences. */
    void restartAfterTwin() {
        world.awaitRecovery();
        world.simulation.runFor(Wire.LONGEST_STRAGGLE);
        world.fleet.restartAll();
        world.awaitRecovery();
    }

    /** Puts the copy back once or twice, announced or not. */
    void restore(Backups.Copy copy) {
        world.backups.setDowntime(dice.millis(1000, 35_000));
        if (restoreFromTheBackup(copy)) {
            return;
        }
        Optional<String> alone = world.plan.serviceOnNodesOfItsOwn().filter(_ -> dice.chance(0.7));
        if (alone.isPresent()) {
            world.simulation.runFor(dice.millis(1, 20_000));
            world.backups.rollBackAlone(copy, alone.get());
            Duration time = dice.millis(1000, 15_000);
            world.shoppers.comeBack(time);
            world.simulation.runFor(time);
        }
        for (int restores = dice.oneOf(1, 1, 2); restores > 0; restores--) {
            world.simulation.runFor(dice.millis(1, 20_000));
            // A crash can come just after the last trouble has ended. Its restart must not start a node under this
            // restore.
            restarts.forEach(Loop.Timer::cancel);
            boolean announced = alone.isPresent() || dice.chance(0.5);
            if (announced) {
                world.backups.restore(copy);
            } else {
                world.backups.rollBack(copy, () -> {});
            }
            recoverInTrouble(() -> {});
            if (!announced) {
                world.awaitRecovery();
            }
        }
    }

    /** Most runs that have the continuous backup restore that: its latest state, or that at the time of the copy. Returns whether this one has. */
    boolean restoreFromTheBackup(Backups.Copy copy) {
        if (!world.plan.faults().contains(Fault.BACKUP_TROUBLE) || dice.chance(0.2)) {
            return false;
        }
        boolean isKept = world.story.micros() - copy.micros()
                < world.fleet.backup().keep().toNanos() / 1000;
        new BackupRestore(world, isKept && dice.chance(0.4) ? copy.micros() / 1000 : Long.MAX_VALUE)
                .play(() -> recoverInTrouble(() -> {}));
        return true;
    }

    /** An adapter loses its fences in one region. Its rows are rebuilt, and then the operator recovers the cluster. */
    void loseFences() {
        Provider provider = dice.oneOf(Provider.values());
        world.fleet.closures().giveCause();
        world.providers.loseFences(provider, dice.below(world.plan.regions().of(provider)));
        world.story.count("adapters that lost their fences", 1);
    }

    /** The command finds a lost fence only once that provider has answered, so the operator runs it again when the storm is over. */
    void recoverLostFences() {
        recoverInTrouble(world.recoveries::recoverAll);
        world.providers.answerAtOnce();
        world.simulation.runFor(Wire.LONGEST_STRAGGLE);
        world.recoveries.recoverAll();
        world.recoveries.followAlarms();
    }

    /** Shoppers send their keys again, nodes crash in the middle of the recovery, and half of the time there is another storm. */
    void recoverInTrouble(Runnable firstStep) {
        Duration time = dice.millis(1000, 15_000);
        world.recoveries.stayAway();
        firstStep.run();
        Loop.Timer arrival = loop.schedule(dice.millis(1, 8000), world.recoveries::attend);
        world.shoppers.comeBack(time);
        if (dice.chance(0.4)) {
            crashAtRequest(dice.between(1, 12 * world.plan.shards()));
        }
        if (dice.chance(0.5)) {
            // The copy may have caught a node that was still making a lost disk good, so no other may be lost.
            Run.storm(world, new FaultSchedule(world, LostDisks.none(world.fleet)), time);
        } else {
            world.simulation.runFor(time);
        }
        arrival.cancel();
        restarts.forEach(Loop.Timer::cancel);
        world.recoveries.attend();
        world.cues.onNext(Cues.Moment.CALLED_IN_A_RECOVERY, _ -> {});
        world.fleet.inService().forEach(world.fleet::startIfDead);
    }

    private void crashAtRequest(int request) {
        world.cues.onNext(Cues.Moment.CALLED_IN_A_RECOVERY, node -> {
            if (request > 1) {
                crashAtRequest(request - 1);
                return;
            }
            List<Integer> nodes = dice.chance(0.5) ? List.of(node) : world.fleet.inService();
            world.story.tell("nodes " + nodes + " lose power in a recovery");
            world.story.count(nodes.size() == 1 ? "failovers in a recovery" : "power cuts in a recovery", 1);
            nodes.forEach(world.fleet.cluster()::losePower);
            restarts.add(loop.schedule(dice.millis(10, 4000), () -> nodes.forEach(world.fleet::startIfDead)));
        });
    }
}
