package larkspur.simulation;

import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Predicate;
import larkspur.platform.Buckets;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.platform.ShardMap;
import larkspur.replication.v1.Envelope;
import larkspur.testkit.SimulatedDisk;
import larkspur.testkit.Tap;

/**
 * Takes the power from one machine or zone at one step of a move, a split or a stand-in, and demands that every shard takes orders again. No other
 * fault is played, since the guarantees promise that time only for a single loss. A step is a change of members, a new target or a write of a split.
 */
final class LossAtAStep implements Plant {
    private static final List<Integer> NODES = List.of(0, 1, 2, 3, 4, 5);
    private static final Duration TRY = Duration.ofMillis(100);
    /** The two seconds of a failover, and as much again for orders that are sent to dead nodes. */
    private static final Duration FAILOVER = Duration.ofSeconds(4);
    /** With the time in which a survivor notices that it is alone, or a node starts. */
    private static final Duration RETURN = Duration.ofSeconds(8);
    /** Every group has its stand-in by then, even if the directory first had to elect a leader. */
    private static final Duration STAND_INS = Duration.ofSeconds(12);

    private enum Change {
        DRAIN,
        JOIN,
        SPLIT,
        STAND_IN
    }

    private final Dice dice;
    private final Change change;
    private final boolean zones;
    private final Set<List<Object>> changesOfMembers = new HashSet<>();
    private int stepsLeft = Integer.MAX_VALUE;

    private LossAtAStep(long seed) {
        dice = new Dice(new SplittableRandom(seed));
        change = dice.oneOf(Change.values());
        // A zone may hold both a voter and its stand-in, which are two losses beside the silent node's.
        zones = change != Change.STAND_IN && dice.chance(0.5);
    }

    static Run run(long seed) {
        LossAtAStep script = new LossAtAStep(seed);
        return Run.of(seed, script.plan(), script, script::play);
    }

    private Plan plan() {
        int machines = zones ? dice.oneOf(3, 6, 6) : change == Change.STAND_IN ? dice.oneOf(4, 6) : dice.oneOf(3, 4, 6);
        return Plan.scripted(
                        zones
                                ? NODES.stream()
                                        .map(node -> Plan.zone(node % 3))
                                        .toList()
                                : Collections.nCopies(NODES.size(), ""),
                        dice.oneOf(2, 2, 4),
                        100_000,
                        Duration.ofMinutes(15),
                        Duration.ofSeconds(1),
                        Plan.SMALL_LOG,
                        60)
                .onMachines(NODES.stream().map(node -> "m" + node % machines).toList());
    }

    @Override
    public Network network(int node, Network network, Loop loop) {
        return new Tap(network, (_, _, message) -> {
            if (message instanceof Envelope envelope) {
                VoterWatch.changesIn(envelope).stream()
                        .filter(members -> changesOfMembers.add(List.of(envelope.getStore(), members)))
                        .forEach(_ -> stepsLeft--);
            }
            return message;
        });
    }

    private void play(World world) {
        Fleet fleet = world.fleet;
        world.simulation.runUntil(() -> NODES.stream().allMatch(fleet::isReady), Duration.ofMinutes(1));
        world.simulation.runFor(Duration.ofSeconds(10));
        awaitOrders(world, "at first", FAILOVER);
        List<SimulatedDisk> oldDisks =
                NODES.stream().map(node -> fleet.cluster().disk(node).backUp()).toList();

        int subject = dice.pick(NODES);
        stepsLeft = dice.between(1, dice.oneOf(6, 12, 24));
        fleet.leaders().onSplitStep(_ -> stepsLeft--);
        countNewsOfMoves(world);
        Runnable endAbsence = begin(world, subject);
        long lastStepNanos =
                world.simulation.loop().nanoTime() + Duration.ofSeconds(12).toNanos();
        world.simulation.runUntil(
                () -> stepsLeft <= 0 || world.simulation.loop().nanoTime() > lastStepNanos, Duration.ofMinutes(1));
        world.story.count("losses at a step of a " + change, stepsLeft <= 0 ? 1 : 0);
        world.simulation.runFor(dice.oneOf(Duration.ZERO, dice.millis(0.1, 200)));

        List<Integer> lost = besides(fleet, dice.pick(NODES));
        world.story.tell("nodes " + lost + " lose power");
        lost.forEach(fleet.cluster()::losePower);
        if (change == Change.STAND_IN) {
            world.simulation.runFor(dice.upTo(Duration.ofSeconds(4)));
            endAbsence.run();
        }
        awaitOrders(world, "after the loss in a " + change, change == Change.STAND_IN ? RETURN : FAILOVER);

        List<Integer> left = fleet.inService().stream().filter(fleet::isAlive).toList();
        // A stand-in needs a third machine. One that has been drained may be switched off.
        long machines = left.stream()
                .filter(node -> !fleet.newestMap().hasLeft(node))
                .map(node -> fleet.profile(node).getMachine())
                .distinct()
                .count();
        if (machines >= Layout.COPIES) {
            world.simulation.runFor(STAND_INS);
            int restarted = dice.pick(left);
            boolean old = restarted < oldDisks.size() && dice.chance(0.5);
            world.story.tell("node " + restarted + " restarts" + (old ? " on an old disk" : ""));
            fleet.cluster().losePower(restarted);
            if (old) {
                fleet.cluster().disk(restarted).restore(oldDisks.get(restarted));
            }
            fleet.startIfDead(restarted);
            awaitOrders(world, "after the restart", RETURN);
        }
        fleet.inService().forEach(fleet::startIfDead);
    }

    private void countNewsOfMoves(World world) {
        world.cues.onNext(Cues.Moment.HEARD_OF_A_MOVE, _ -> {
            stepsLeft--;
            countNewsOfMoves(world);
        });
    }

    /** Returns what brings a node back that has been cut off. */
    private Runnable begin(World world, int node) {
        world.story.tell("a " + change + " begins, for node " + node);
        Runnable endAbsence = world.simulation.network()::heal;
        switch (change) {
            case DRAIN -> world.caretaker.wish(node, Caretaker.Wish.DRAINED);
            case JOIN -> world.caretaker.addLike(world.fleet.profile(node));
            case SPLIT -> world.splits.askFor(world.plan.shards() + dice.between(1, 3));
            case STAND_IN -> {
                world.simulation.network().isolate(node);
                world.simulation.loop().schedule(dice.millis(6000, 9000), endAbsence);
            }
        }
        return endAbsence;
    }

    /** The nodes of this one's zone, or of its machine. */
    private List<Integer> besides(Fleet fleet, int node) {
        Predicate<Integer> isBeside = zones
                ? other -> fleet.profile(other)
                        .getZone()
                        .equals(fleet.profile(node).getZone())
                : other -> fleet.profile(other)
                        .getMachine()
                        .equals(fleet.profile(node).getMachine());
        return fleet.inService().stream().filter(isBeside).toList();
    }

    /** Keeps ordering for a customer of each shard that has accepted none yet. That goes by the shards that the splits will leave. */
    private static void awaitOrders(World world, String when, Duration limit) {
        ShardMap shards = new ShardMap(world.plan.shards(), world.plan.shards() + 3);
        SortedSet<Integer> closed = new TreeSet<>();
        world.shoppers.customers().forEach(customer -> closed.add(shards.shardOf(Buckets.of(customer))));
        long tries = 0;
        for (; !closed.isEmpty(); tries++) {
            if (tries > limit.dividedBy(TRY)) {
                throw new AssertionError(
                        "Shards %s took no order for %d s %s".formatted(closed, limit.toSeconds(), when));
            }
            for (int shard : List.copyOf(closed)) {
                String customer = world.shoppers.customers().stream()
                        .filter(each -> shards.shardOf(Buckets.of(each)) == shard)
                        .findFirst()
                        .orElseThrow();
                world.clients.shop(world.shoppers.newOrder(customer), answer -> {
                    if (answer.getOrdersCount() > 0) {
                        closed.remove(shard);
                    }
                });
            }
            world.simulation.runFor(TRY);
        }
        world.story.count(
                "all shards open %s within %d s"
                        .formatted(when, 1 + TRY.multipliedBy(tries).toSeconds()),
                1);
    }
}
