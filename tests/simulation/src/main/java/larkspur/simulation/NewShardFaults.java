package larkspur.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import larkspur.directory.ClusterMap;
import larkspur.replication.GroupId;
import larkspur.replication.Stores;

/**
 * Has many shards split, and strikes between a fork and the moment at which the map and the backup have its child. The child's nodes then lose
 * power or lose touch with the directory, and nodes are drained. Throughout, the map must be able to take every shard that runs.
 */
final class NewShardFaults {
    private static final Duration LOOK = Duration.ofMillis(2);

    private final World world;
    private final Fleet fleet;
    private final Dice dice;
    private final List<Runnable> lifts = new ArrayList<>();
    private int next;
    private int mostMapped;
    private boolean ended;

    NewShardFaults(World world, Dice dice) {
        this.world = world;
        this.fleet = world.fleet;
        this.dice = dice;
        this.next = world.plan.shards();
    }

    void start() {
        world.splits.askFor(world.plan.shards() + dice.oneOf(3, 6, 10));
        look();
    }

    void end() {
        ended = true;
        lifts.forEach(Runnable::run);
    }

    private void look() {
        if (ended) {
            return;
        }
        world.simulation.loop().schedule(LOOK, this::look);
        ClusterMap map = fleet.newestMap();
        mostMapped = Math.max(mostMapped, map.shardMap().count());
        SortedSet<Integer> holders = new TreeSet<>();
        for (int node : fleet.inService()) {
            if (fleet.isAlive(node)) {
                Stores stores = fleet.cluster().stores(node);
                require(
                        !stores.holds(group(mostMapped + 1)),
                        "A shard has forked before the map had shard " + mostMapped);
                require(
                        !stores.holds(group(mostMapped)) || !map.hasLeft(node),
                        "Node " + node + " counts as drained, and holds shard " + mostMapped);
                if (stores.holds(group(next))) {
                    holders.add(node);
                }
            }
        }
        if (!holders.isEmpty()) {
            GroupId child = group(next++);
            if (dice.chance(0.6)) {
                world.simulation.loop().schedule(dice.oneOf(Duration.ZERO, dice.millis(1, 300)), () -> strike(child));
            }
        }
    }

    private void strike(GroupId child) {
        if (ended) {
            return;
        }
        List<Integer> nodes =
                dice
                        .shuffled(fleet.newestMap()
                                .groupPlacement(child)
                                .getRecorded()
                                .getVotersList())
                        .stream()
                        .filter(node -> fleet.isInService(node) && fleet.isAlive(node))
                        .toList();
        world.story.count("faults at a new shard", 1);
        world.story.count("faults at a shard that the map lacked", child.shard() >= mostMapped ? 1 : 0);
        if (dice.chance(0.6)) {
            List<Integer> crashed =
                    nodes.stream().limit(dice.oneOf(1, 2, 2, 2, 3)).toList();
            world.story.tell("nodes " + crashed + " lose power at the birth of " + child);
            crashed.forEach(fleet.cluster()::losePower);
            liftLater(() -> crashed.stream().filter(fleet::isInService).forEach(fleet::startIfDead));
        } else {
            world.story.tell("nodes " + nodes + " are kept from the directory at the birth of " + child);
            nodes.forEach(node -> fleet.setKeptFromNews(node, true));
            liftLater(() -> nodes.forEach(node -> fleet.setKeptFromNews(node, false)));
        }
        int drained = dice.pick(fleet.inService());
        if (dice.chance(0.5) && world.caretaker.wishFor(drained) == Caretaker.Wish.ACTIVE) {
            world.story.tell("node " + drained + " is to be drained and switched off");
            world.caretaker.addLike(fleet.profile(drained));
            world.caretaker.wish(drained, Caretaker.Wish.SWITCHED_OFF);
        }
    }

    private void liftLater(Runnable lift) {
        lifts.add(lift);
        world.simulation.loop().schedule(dice.millis(500, 12_000), () -> {
            if (!ended && lifts.remove(lift)) {
                lift.run();
            }
        });
    }

    private static void require(boolean condition, String failure) {
        if (!condition) {
            throw new AssertionError(failure);
        }
    }

    private static GroupId group(int shard) {
        return new GroupId("orders", shard);
    }
}
