package larkspur.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Storms in which nodes join and drain and shards split, each followed by a restore of any copy of the history that is kept. */
final class SeveralRestores {
    private final World world;
    private final Dice dice;
    private final Rollbacks rollbacks;
    private final List<Backups.CopyWithMembers> copies = new ArrayList<>();

    SeveralRestores(World world, Dice dice, Rollbacks rollbacks) {
        this.world = world;
        this.dice = dice;
        this.rollbacks = rollbacks;
    }

    void copyTwiceWithin(Duration time) {
        for (int copy = 0; copy < 2; copy++) {
            world.simulation.loop().schedule(dice.upTo(time), () -> copies.add(world.backups.takeWithMembers()));
        }
    }

    void play() {
        for (int left = dice.between(2, 3); left > 0; left--) {
            copies.subList(dice.between(1, copies.size()), copies.size()).clear();
            world.backups.setDowntime(dice.millis(1000, 35_000));
            world.simulation.runFor(dice.millis(1, 20_000));
            if (rollbacks.restoreFromTheBackup(copies.getLast().copy())) {
                copies.clear();
            } else {
                world.backups.restore(copies.getLast());
                rollbacks.recoverInTrouble(() -> {});
            }
            if (dice.chance(0.7)) {
                world.awaitRecovery();
            }
            if (left > 1) {
                Duration time = dice.millis(4000, 20_000);
                copyTwiceWithin(time);
                world.shoppers.comeBack(time);
                world.simulation.loop().schedule(dice.upTo(time), world.splits::askForMore);
                Run.storm(world, new FaultSchedule(world, LostDisks.none(world.fleet)), time);
            }
        }
    }
}
