package larkspur.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import larkspur.platform.Loop;
import larkspur.platform.ShardMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The operator who asks for more shards in a storm, and the faults that hit the steps of those splits. */
final class SplitRequests {
    private static final Duration RETRY = Duration.ofMillis(500);

    /** A split writes its beginning, each region's answer, its fork and each half's first entry. */
    private static final int STEPS_OF_A_SPLIT = 6;

    private final World world;
    private final Dice dice;
    private final Loop loop;
    private final List<Loop.Timer> timers = new ArrayList<>();
    private final List<Integer> crashed = new ArrayList<>();
    private final Map<Integer, Runnable> atStep = new HashMap<>();
    private int wanted;
    private long grantedMicros;
    private int steps;
    private double crashChance;
    private boolean ended;

    SplitRequests(World world, Dice dice) {
        this.world = world;
        this.dice = dice;
        this.loop = world.simulation.loop();
        world.fleet.leaders().onSplitStep(node -> loop.execute(() -> step(node)));
    }

    /** In most runs whose services share their groups, asks at some time in the first half of the storm. */
    void start() {
        if (world.plan.serviceNodes().isEmpty() && dice.chance(0.7)) {
            wanted = world.plan.shards() + dice.oneOf(1, 2, 3, 6);
            crashChance = dice.oneOf(0.0, 0.1, 0.3);
            timers.add(loop.schedule(dice.upTo(world.plan.storm().dividedBy(2)), this::ask));
        }
    }

    /** In half of the runs that split, runs the task at a step of a split, and returns true. That step may never come. */
    boolean offerStep(Runnable task) {
        boolean taken = wanted > 0 && dice.chance(0.5);
        if (taken) {
            atStep.put(dice.between(1, 2 * STEPS_OF_A_SPLIT), task);
        }
        return taken;
    }

    /** The splits that were asked for go on, without faults. */
    void end() {
        ended = true;
        timers.forEach(Loop.Timer::cancel);
        crashed.stream().filter(world.fleet::isInService).forEach(world.fleet::startIfDead);
    }

    /** Goes by the answer, since a directory that forgot the request would show none in its map. A restore to before the answer may forget it. */
    Optional<String> judge() {
        ShardMap shards =
                new ShardMap(world.plan.shards(), world.fleet.leaders().shards());
        boolean stands = grantedMicros > 0
                && world.backups.forks().all().stream()
                        .noneMatch(fork -> fork.kind() != Fork.Kind.TWIN && fork.copyMicros() <= grantedMicros);
        return stands && shards.count() < wanted && shards.nextToSplit().partOf(world.fleet.backlogLimit()) > 1
                ? Optional.of("The shards were to split to " + wanted + ", but there are " + shards.count())
                : Optional.empty();
    }

    /** The continuous backup has no request, so the operator makes it again after such a restore. */
    void repeat() {
        if (grantedMicros > 0) {
            world.awaitRecovery();
            if (world.fleet.leaders().shards() < wanted) {
                world.<JsonNode>insist("a split", then -> send(wanted, then));
                grantedMicros = world.story.micros();
            }
        }
    }

    /** Asks once, for no fewer than before. */
    void askForMore() {
        if (world.plan.serviceNodes().isEmpty()) {
            send(Math.max(wanted, world.fleet.leaders().shards() + dice.between(1, 2)), _ -> {});
        }
    }

    /** The callback gets null unless the cluster itself agreed. What a twin grants, the cluster never hears of. */
    private void send(int shards, Consumer<@Nullable JsonNode> then) {
        world.clients.post("/v1/shards/split", "{\"to\":" + shards + "}", (answer, fromTwin) -> {
            if (fromTwin && answer != null) {
                world.story.tell("the twin's shards are to split to " + shards);
            }
            then.accept(fromTwin ? null : answer);
        });
    }

    /** Asks until it is answered. */
    void askFor(int shards) {
        wanted = shards;
        ask();
    }

    private void ask() {
        send(wanted, answer -> {
            if (answer != null) {
                world.story.tell("the shards are to split to " + wanted);
                grantedMicros = world.story.micros();
            } else if (!ended) {
                timers.add(loop.schedule(RETRY, this::ask));
            }
        });
    }

    private void step(int node) {
        if (ended) {
            return;
        }
        Runnable task = atStep.remove(++steps);
        if (task != null) {
            timers.add(loop.schedule(dice.millis(0.01, 30), task));
        }
        if (dice.chance(crashChance)) {
            timers.add(loop.schedule(dice.millis(0.01, 100), () -> crash(node)));
        }
    }

    private void crash(int leader) {
        List<Integer> all = world.fleet.inService();
        List<Integer> nodes = dice.pick(List.of(List.of(leader), List.of(dice.pick(all)), all)).stream()
                .filter(world.fleet::isAlive)
                .toList();
        world.story.tell("nodes " + nodes + " lose power in a split");
        world.story.count("crashes in a split", 1);
        nodes.forEach(world.fleet.cluster()::losePower);
        crashed.addAll(nodes);
        timers.add(loop.schedule(
                dice.millis(10, 4000),
                () -> nodes.stream().filter(world.fleet::isInService).forEach(world.fleet::startIfDead)));
    }
}
