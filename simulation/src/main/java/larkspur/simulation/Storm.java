package larkspur.simulation;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import larkspur.platform.Loop;
import larkspur.simulators.Provider;
import larkspur.testkit.SimulatedCluster;
import larkspur.testkit.SimulatedDisk;
import larkspur.testkit.SimulatedNetwork;
import larkspur.testkit.SimulatedProcess;
import org.jspecify.annotations.Nullable;

/** Plays a plan's faults, each for a while and often several at once, and in the end lifts those that remain. */
final class Storm {
    private static final List<String> PROVIDER_FAULTS =
            List.of("refuse", "hang", "reset", "lose_reply", "late", "saved_error", "garbage", "slow");

    private static final int NOBODY = -1;

    private final Plan plan;
    private final Loop loop;
    private final Dice dice;
    private final Story story;
    private final Cues cues;
    private final Wire wire;
    private final Fleet fleet;
    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final Providers providers;
    private final Set<Runnable> lifts = new LinkedHashSet<>();
    private final Map<Integer, SimulatedDisk> backups = new HashMap<>();

    /** A later setting of a provider's control replaces an earlier one, whose end then means nothing. */
    private final Map<String, Object> inForce = new HashMap<>();

    private boolean raging = true;

    /** The promises cover one lost disk at a time. */
    private int lastToLoseItsDisk = NOBODY;

    Storm(World world) {
        this.plan = world.plan;
        this.loop = world.simulation.loop();
        this.dice = new Dice(world.simulation.newRandom());
        this.story = world.story;
        this.cues = world.cues;
        this.wire = world.wire;
        this.fleet = world.fleet;
        this.cluster = fleet.cluster();
        this.network = world.simulation.network();
        this.providers = world.providers;
    }

    void start() {
        repeat(Duration.ofMillis(dice.oneOf(1000, 2500, 5000)), this::next);
        // The saga's deep states lie behind provider trouble that outlasts a budget, so most runs get extra.
        if (dice.chance(0.65)) {
            repeat(
                    Duration.ofSeconds(5),
                    () -> play(dice.oneOf(Fault.PROVIDER_OUTAGE, Fault.PROVIDER_FAULTS, Fault.PROVIDER_FAULTS), 0));
        }
    }

    void end() {
        raging = false;
        story.tell("the storm ends");
        List.copyOf(lifts).forEach(this::lift);
    }

    private void repeat(Duration gap, Runnable task) {
        loop.schedule(dice.upTo(gap), () -> {
            if (raging) {
                task.run();
                repeat(gap, task);
            }
        });
    }

    private void next() {
        if (plan.faults().contains(Fault.ROLLED_BACK_DISK) && dice.chance(0.3)) {
            plan.nodeNumbers()
                    .forEach(node -> backups.put(node, cluster.disk(node).backUp()));
            story.tell("the disks are backed up");
        }
        Fault fault = dice.pick(plan.faults());
        if (dice.chance(0.5)) {
            play(fault, dice.below(plan.nodes()));
        } else {
            cues.onNext(dice.oneOf(Cues.Moment.values()), node -> play(fault, node));
        }
    }

    private void play(Fault fault, int node) {
        if (!raging) {
            return;
        }
        Runnable undo = begin(fault, node);
        if (undo != null) {
            story.count("fault " + words(fault), 1);
            lifts.add(undo);
            loop.schedule(dice.chance(0.25) ? dice.millis(1, 1000) : dice.millis(1000, 12_000), () -> lift(undo));
        }
    }

    private void lift(Runnable undo) {
        if (lifts.remove(undo)) {
            undo.run();
        }
    }

    /** Returns what lifts the fault, or null if it can't be played now. */
    private @Nullable Runnable begin(Fault fault, int node) {
        Provider provider = dice.oneOf(Provider.values());
        SimulatedProcess process = cluster.process(node);
        Runnable restart = () -> fleet.startIfDead(node);
        return switch (fault) {
            case KILL -> told(fault, node, process::kill, restart);
            case STOP ->
                told(fault, node, () -> process.loop().execute(() -> stop(process)), () -> {
                    process.kill();
                    restart.run();
                });
            case POWER_LOSS -> told(fault, node, () -> cluster.losePower(node), restart);
            case POWER_LOSS_AT_A_WRITE ->
                told(fault, node, () -> cluster.losePowerAtChange(node, dice.between(1, 60)), () -> {
                    cluster.losePower(node);
                    restart.run();
                });
            case POWER_LOSS_EVERYWHERE ->
                told(
                        fault,
                        "",
                        () -> plan.nodeNumbers().forEach(cluster::losePower),
                        () -> plan.nodeNumbers().forEach(fleet::startIfDead));
            case WIPED_DISK -> loseDisk(fault, node, new SimulatedDisk(dice.random()));
            case ROLLED_BACK_DISK -> loseDisk(fault, node, backups.get(node));
            case PAUSE -> told(fault, node, process::pause, process::resume);
            case DEAF_PAUSE ->
                told(
                        fault,
                        node,
                        () -> {
                            process.pause();
                            network.isolate(node);
                        },
                        () -> {
                            process.resume();
                            network.heal();
                        });
            case ISOLATION -> told(fault, node, () -> network.isolate(node), network::heal);
            case ONE_WAY_PARTITION -> partition(node);
            case ROUGH_NETWORK ->
                told(
                        fault,
                        "",
                        () -> network.set(new SimulatedNetwork.Conditions(
                                Duration.ofMillis(1), dice.millis(5, 600), dice.oneOf(0.0, 0.03, 0.2), 0.2)),
                        () -> network.set(SimulatedNetwork.Conditions.CALM));
            case ROUGH_HTTP ->
                told(fault, "", () -> wire.set(Wire.Conditions.ROUGH), () -> wire.set(Wire.Conditions.CALM));
            case CLOCK_STEP -> {
                int steps = dice.oneOf(-1, 1);
                yield told(
                        fault,
                        " of node " + node + " by " + steps + " h",
                        () -> fleet.stepClock(node, steps),
                        () -> fleet.stepClock(node, -steps));
            }
            case OVERLOAD ->
                told(fault, node, () -> fleet.setOverloaded(node, true), () -> fleet.setOverloaded(node, false));
            case POISONED_RULES -> {
                String service = dice.pick(Plan.SERVICES);
                double share = dice.oneOf(0.5, 0.75, 1.0);
                yield told(
                        fault,
                        " in " + service + ", share " + share,
                        () -> fleet.poison().set(service, share),
                        () -> fleet.poison().set(service, 0));
            }
            case POISONED_BUILD -> told(fault, "", () -> deploy(true), () -> deploy(false));
            case PROVIDER_OUTAGE ->
                control(provider, "faults", "[{'fault':'" + dice.oneOf("refuse", "hang") + "'}]", "[]");
            case PROVIDER_FAULTS -> control(provider, "faults", rules(provider), "[]");
            case PROVIDER_CAPACITY ->
                control(provider, "settings", "{'capacity':" + dice.oneOf(1, 5, 30) + "}", "{'capacity':null}");
            case PROVIDER_400 ->
                told(
                        fault,
                        " at " + provider,
                        () -> providers.setLosingKeys(provider, true),
                        () -> providers.setLosingKeys(provider, false));
        };
    }

    private void stop(SimulatedProcess process) {
        cluster.stores(process.node()).handOver(process::kill);
    }

    private void deploy(boolean poisoned) {
        plan.nodeNumbers().forEach(node -> fleet.deploy(node, poisoned));
    }

    private @Nullable Runnable loseDisk(Fault fault, int node, @Nullable SimulatedDisk replacement) {
        boolean repaired = lastToLoseItsDisk == NOBODY || lastToLoseItsDisk == node || fleet.isReady(lastToLoseItsDisk);
        if (replacement == null || !repaired) {
            return null;
        }
        lastToLoseItsDisk = node;
        cluster.kill(node);
        return told(fault, node, () -> cluster.disk(node).restore(replacement), () -> fleet.startIfDead(node));
    }

    private Runnable partition(int node) {
        List<Integer> others = dice.shuffled(plan.nodeNumbers().stream()
                        .filter(other -> other != node)
                        .toList())
                .subList(0, dice.between(1, plan.nodes() - 1));
        boolean deaf = dice.chance(0.5);
        return told(
                Fault.ONE_WAY_PARTITION,
                deaf ? " from " + others + " to node " + node : " from node " + node + " to " + others,
                () -> others.forEach(other -> network.cut(deaf ? other : node, deaf ? node : other)),
                network::heal);
    }

    private String rules(Provider provider) {
        StringJoiner rules = new StringJoiner(",", "[", "]");
        for (int count = dice.between(1, 3); count > 0; count--) {
            rules.add("{'fault':'" + dice.pick(PROVIDER_FAULTS) + "'"
                    + (dice.chance(0.5) ? ",'operation':'" + dice.pick(Providers.operationsOf(provider)) + "'" : "")
                    + (dice.chance(0.2) ? ",'match':'" + Shoppers.FRAGILE_SKU + "'" : "")
                    + (dice.chance(0.5) ? ",'share':0.5" : "") + "}");
        }
        return rules.toString();
    }

    private Runnable control(Provider provider, String control, String during, String after) {
        Object setting = new Object();
        inForce.put(provider + control, setting);
        providers.put(provider, control, during);
        return () -> {
            if (inForce.remove(provider + control, setting)) {
                providers.put(provider, control, after);
            }
        };
    }

    private Runnable told(Fault fault, int node, Runnable begin, Runnable undo) {
        return told(fault, " on node " + node, begin, undo);
    }

    private Runnable told(Fault fault, String where, Runnable begin, Runnable undo) {
        story.tell(words(fault) + where);
        begin.run();
        return () -> {
            story.tell("end of " + words(fault) + where);
            undo.run();
        };
    }

    private static String words(Fault fault) {
        return fault.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
