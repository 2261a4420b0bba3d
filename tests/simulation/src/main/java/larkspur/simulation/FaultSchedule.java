package larkspur.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.Function;
import larkspur.directory.Directory;
import larkspur.directory.GroupPlacements;
import larkspur.directory.v1.Profile;
import larkspur.platform.Loop;
import larkspur.simulation.Caretaker.Wish;
import larkspur.simulators.Provider;
import larkspur.testkit.SimulatedCluster;
import larkspur.testkit.SimulatedDisk;
import larkspur.testkit.SimulatedNetwork;
import larkspur.testkit.SimulatedProcess;
import org.jspecify.annotations.Nullable;

/** Plays a plan's faults, each for a while and often several at once, and in the end lifts those that remain. */
final class FaultSchedule {
    private static final List<String> PROVIDER_FAULTS =
            List.of("refuse", "hang", "reset", "lose_reply", "late", "saved_error", "garbage", "slow");

    private static final List<Cues.Moment> MOMENTS = List.of(
            Cues.Moment.ACCEPTED_AN_ORDER,
            Cues.Moment.CALLED_A_PROVIDER,
            Cues.Moment.BEGAN_TO_LEAD,
            Cues.Moment.HEARD_OF_A_MOVE);
    private static final int MOST_NODES = 10;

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
    private final ObjectStores objectStores;
    private final Caretaker caretaker;
    private final LostDisks lostDisks;
    private final BackupStore backupStore;
    private final Upgrade upgrade;
    private final Set<Runnable> lifts = new LinkedHashSet<>();
    private final Map<Integer, SimulatedDisk> backups = new HashMap<>();

    /** A later setting of a provider's control replaces an earlier one, whose end then means nothing. */
    private final Map<String, Object> inForce = new HashMap<>();

    /** Nodes whose disk will cut their power. A second process would keep the fault's end from reaching that disk. */
    private final List<Integer> fused = new ArrayList<>();

    private boolean raging = true;
    private boolean isReturnUnderWay;

    FaultSchedule(World world) {
        this(world, new LostDisks(world.fleet));
    }

    FaultSchedule(World world, LostDisks lostDisks) {
        this(world, world.plan, lostDisks);
    }

    FaultSchedule(World world, Plan plan, LostDisks lostDisks) {
        this.plan = plan;
        this.loop = world.simulation.loop();
        this.dice = new Dice(world.simulation.newRandom());
        this.story = world.story;
        this.cues = world.cues;
        this.wire = world.wire;
        this.fleet = world.fleet;
        this.cluster = fleet.cluster();
        this.network = world.simulation.network();
        this.providers = world.providers;
        this.objectStores = world.objectStores;
        this.caretaker = world.caretaker;
        this.lostDisks = lostDisks;
        this.backupStore = world.backupStore;
        this.upgrade = new Upgrade(world, dice);
    }

    void start() {
        repeat(Duration.ofMillis(dice.oneOf(1000, 2500, 5000)), this::next);
        // The saga's deep states lie behind provider trouble that outlasts a budget, so most runs get extra.
        if (dice.chance(0.65)) {
            repeat(
                    Duration.ofSeconds(5),
                    () -> play(
                            dice.oneOf(Fault.PROVIDER_OUTAGE, Fault.PROVIDER_FAULTS, Fault.PROVIDER_FAULTS),
                            anyNode()));
        }
        // The other faults can only hit a move if there are moves.
        List<Fault> moves = plan.faults().stream()
                .filter(Set.of(Fault.JOIN, Fault.DRAIN)::contains)
                .toList();
        if (!moves.isEmpty()) {
            repeat(Duration.ofSeconds(10), () -> play(dice.pick(moves), anyNode()));
        }
        plan.faults().stream()
                .filter(fault -> !Fault.OF_ANY_SEED.contains(fault))
                .forEach(extra -> repeat(Duration.ofSeconds(8), () -> play(extra, anyNode())));
    }

    void end() {
        raging = false;
        story.tell("the storm ends");
        List.copyOf(lifts).forEach(this::lift);
        deploy(false);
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
            fleet.inService()
                    .forEach(node -> backups.put(node, cluster.disk(node).backUp()));
            story.tell("the disks are backed up");
        }
        Fault fault = dice.pick(plan.faults());
        if (dice.chance(0.5)) {
            play(fault, anyNode());
        } else {
            cues.onNext(dice.pick(MOMENTS), node -> play(fault, node));
        }
    }

    private int anyNode() {
        return dice.pick(fleet.inService());
    }

    private void play(Fault fault, int node) {
        if (!raging || !fleet.isInService(node)) {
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
                told(
                        fault,
                        node,
                        () -> {
                            fused.add(node);
                            cluster.losePowerAtChange(node, dice.between(1, 60));
                        },
                        () -> {
                            fused.remove(Integer.valueOf(node));
                            cluster.losePower(node);
                            restart.run();
                        });
            case POWER_LOSS_EVERYWHERE -> outage(fault, fleet.inService(), cluster::losePower);
            case ZONE_OUTAGE -> domainOutage(fleet.profile(node));
            case DIRECTORY_OUTAGE -> {
                List<Integer> holders =
                        GroupPlacements.nodesOf(fleet.newestMap().groupPlacement(Directory.GROUP));
                yield outage(
                        fault,
                        holders.stream()
                                .filter(fleet::isInService)
                                .limit(dice.between(2, 3))
                                .toList(),
                        cluster::kill);
            }
            case WIPED_DISK -> loseDisk(fault, node, SimulatedDisk::wipe);
            case ROLLED_BACK_DISK -> {
                SimulatedDisk backup = backups.get(node);
                yield backup == null ? null : loseDisk(fault, node, disk -> disk.restore(backup));
            }
            case DAMAGED_DISK -> loseDisk(fault, node, disk -> story.tell("it hits " + LostDisks.damage(disk, dice)));
            case NEARLY_FULL_DISK ->
                told(fault, node, () -> fleet.setShortOfDisk(node, true), () -> fleet.setShortOfDisk(node, false));
            case SLOW_DISK ->
                told(fault, node, () -> cluster.delaySyncs(node, dice.millis(5, 4000)), () -> {
                    cluster.delaySyncs(node, Duration.ZERO);
                    if (dice.oneOf(true, false) && process.isAlive()) {
                        story.tell("node " + node + " loses power");
                        cluster.losePower(node);
                        restart.run();
                    }
                });
            case LAST_COPY_AWAY -> lastCopyAway();
            case RETURN_AFTER_A_SECOND_DEATH -> returnAfterASecondDeath();
            case TWO_PROCESSES -> twoProcesses();
            case OLD_MAP ->
                told(fault, node, () -> fleet.setKeptFromNews(node, true), () -> fleet.setKeptFromNews(node, false));
            case JOIN -> join(node);
            case DRAIN -> drain(node);
            case DESTROYED_NODE -> destroy(node);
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
            case ARCHIVE_AWAY ->
                archive(
                        fault,
                        node,
                        dice.oneOf(
                                ObjectStores.Trouble.DOWN,
                                ObjectStores.Trouble.UNMOUNTED,
                                ObjectStores.Trouble.HANGING));
            case ARCHIVE_LOSES_WRITES -> archive(fault, node, ObjectStores.Trouble.LOSING_WRITES);
            case ARCHIVE_FAILS_HALFWAY -> archive(fault, node, ObjectStores.Trouble.FAILING_HALFWAY);
            case BACKUP_TROUBLE -> {
                BackupStore.Trouble trouble = dice.oneOf(BackupStore.Trouble.values());
                yield told(
                        fault,
                        ": " + trouble,
                        () -> backupStore.setTrouble(trouble),
                        () -> backupStore.setTrouble(BackupStore.Trouble.NONE));
            }
            case FULL_DISK -> fillDisks(dice.chance(0.6) ? List.of(node) : fleet.inService());
            case DISK_ERROR -> {
                SimulatedDisk disk = cluster.disk(node);
                yield told(fault, node, () -> disk.failAtChange(dice.between(1, 60)), () -> {
                    disk.failAtChange(0);
                    restartOnceHalted(node);
                });
            }
            case DAMAGED_SEALED_FILE -> damageSealedFile();
            case UPGRADE -> told(fault, "", () -> upgrade.goOn(() -> raging), () -> {});
            case BROKEN_PROXY ->
                told(
                        fault,
                        " at " + provider,
                        () -> providers.setBrokenProxy(provider, true),
                        () -> providers.setBrokenProxy(provider, false));
        };
    }

    private Runnable fillDisks(List<Integer> nodes) {
        List<SimulatedDisk> disks = nodes.stream().map(cluster::disk).toList();
        // Below zero, another program takes the room that the node frees.
        int room = dice.oneOf(-1 << 20, 0, 500, 5000, 50_000);
        boolean roomForNames = dice.chance(0.7);
        return told(
                Fault.FULL_DISK,
                " on nodes " + nodes + ", with room for " + room + " bytes" + (roomForNames ? "" : " and no file"),
                () -> disks.forEach(disk -> {
                    disk.allowHaltsWhenFull();
                    disk.setCapacity(disk.usedBytes() + room);
                    disk.setRoomForNames(roomForNames);
                }),
                () -> {
                    for (SimulatedDisk disk : disks) {
                        disk.setCapacity(Long.MAX_VALUE);
                        disk.setRoomForNames(true);
                    }
                    nodes.forEach(this::restartOnceHalted);
                });
    }

    /** A node that is paused or stalled hears of a failed write only later. */
    private void restartOnceHalted(int node) {
        story.count("nodes that were down after a disk's failure", fleet.isAlive(node) ? 0 : 1);
        cluster.process(node).afterFailingOnItsDisk(() -> loop.execute(() -> fleet.startIfDead(node)));
        fleet.startIfDead(node);
    }

    private Runnable archive(Fault fault, int node, ObjectStores.Trouble trouble) {
        List<Integer> nodes = dice.chance(0.5) ? List.of(node) : fleet.inService();
        return told(
                fault,
                " for nodes " + nodes + ": " + trouble,
                () -> nodes.forEach(each -> objectStores.begin(each, trouble)),
                () -> nodes.forEach(objectStores::end));
    }

    private void stop(SimulatedProcess process) {
        fleet.node(process.node()).leave(process::kill);
    }

    private void deploy(boolean poisoned) {
        fleet.inService().forEach(node -> fleet.deploy(node, poisoned));
    }

    private Runnable outage(Fault fault, List<Integer> nodes, Consumer<Integer> blow) {
        return told(fault, " on nodes " + nodes, () -> nodes.forEach(blow), () -> nodes.forEach(fleet::startIfDead));
    }

    private @Nullable Runnable domainOutage(Profile hit) {
        Function<Profile, String> domain =
                !hit.getMachine().isEmpty() && (hit.getZone().isEmpty() || dice.chance(0.5))
                        ? Profile::getMachine
                        : Profile::getZone;
        List<Integer> nodes = fleet.inService().stream()
                .filter(node -> domain.apply(fleet.profile(node)).equals(domain.apply(hit)))
                .toList();
        return domain.apply(hit).isEmpty() ? null : outage(Fault.ZONE_OUTAGE, nodes, cluster::losePower);
    }

    private @Nullable Runnable loseDisk(Fault fault, int node, Consumer<SimulatedDisk> loss) {
        return lostDisks.take(node)
                ? told(fault, node, () -> loss.accept(cluster.disk(node)), () -> fleet.startIfDead(node))
                : null;
    }

    /** In random order, or none if the group that was drawn lacks a node. */
    private List<Integer> nodesOfAnyGroup() {
        List<Integer> nodes = dice.shuffled(
                GroupPlacements.nodesOf(dice.pick(List.copyOf(fleet.newestMap().groupPlacements()))));
        return nodes.size() >= Layout.COPIES && nodes.stream().allMatch(fleet::isInService) ? nodes : List.of();
    }

    private @Nullable Runnable twoProcesses() {
        List<Integer> nodes = nodesOfAnyGroup();
        if (nodes.isEmpty() || fused.contains(nodes.get(1)) || !lostDisks.displace(cluster.process(nodes.get(1)))) {
            return null;
        }
        int away = nodes.get(0);
        int doubled = nodes.get(1);
        story.tell(words(Fault.TWO_PROCESSES) + ": node " + doubled + " is frozen, and started again");
        SimulatedProcess first = cluster.process(doubled);
        first.pause();
        Runnable keepFirst = fleet.startTwin(
                doubled, dice.chance(0.5) ? cluster.disk(doubled).backUp() : new SimulatedDisk(dice.random()));
        Duration untilCut = dice.millis(50, 1500);
        Loop.Timer cut = loop.schedule(untilCut, () -> network.isolate(nodes.get(2)));
        Loop.Timer thaw = loop.schedule(untilCut.plus(dice.millis(200, 3000)), () -> {
            if (fleet.isInService(doubled) && first.isAlive()) {
                story.tell("node " + away + " and the second node " + doubled + " are killed, and the first thaws");
                cluster.kill(away);
                keepFirst.run();
                first.resume();
                network.heal();
            }
        });
        return () -> {
            story.tell("end of " + words(Fault.TWO_PROCESSES));
            cut.cancel();
            thaw.cancel();
            if (!first.equals(cluster.process(doubled))) {
                first.kill();
            }
            network.heal();
            fleet.startIfDead(away);
        };
    }

    private @Nullable Runnable lastCopyAway() {
        List<Integer> nodes = nodesOfAnyGroup();
        if (nodes.isEmpty()) {
            return null;
        }
        int away = nodes.get(0);
        int forgetful = nodes.get(1);
        Loop.Timer blow = loop.schedule(dice.millis(200, 3000), () -> {
            if (fleet.isInService(forgetful) && lostDisks.take(forgetful)) {
                story.tell("node " + away + " is killed, and node " + forgetful + " loses its disk");
                cluster.kill(away);
                SimulatedDisk backup = dice.chance(0.5) ? backups.get(forgetful) : null;
                cluster.disk(forgetful).restore(backup == null ? new SimulatedDisk(dice.random()) : backup);
                fleet.startIfDead(forgetful);
                network.heal();
            }
        });
        return told(
                Fault.LAST_COPY_AWAY,
                ": node " + nodes.get(2) + " is cut off",
                () -> network.isolate(nodes.get(2)),
                () -> {
                    blow.cancel();
                    network.heal();
                    fleet.startIfDead(away);
                });
    }

    /** It outlasts other faults, so it ends by itself. */
    private @Nullable Runnable returnAfterASecondDeath() {
        List<Integer> nodes = nodesOfAnyGroup();
        if (nodes.isEmpty() || isReturnUnderWay) {
            return null;
        }
        isReturnUnderWay = true;
        int forgetful = nodes.get(0);
        SimulatedProcess second = cluster.process(nodes.get(1));
        SimulatedProcess first = cluster.process(nodes.get(2));
        SimulatedDisk old = cluster.disk(forgetful).backUp();
        Duration untilReturn = dice.millis(3500, 6000);
        Duration untilLoss = untilReturn.plus(dice.millis(1500, 5000));
        Loop.Timer swap = loop.schedule(untilReturn, () -> {
            story.tell("node " + second.node() + " is frozen, and node " + first.node() + " thaws");
            second.pause();
            first.resume();
        });
        Loop.Timer blow = loop.schedule(untilLoss, () -> {
            if (fleet.isInService(forgetful) && lostDisks.take(forgetful)) {
                story.tell("they change places again, and node " + forgetful + " loses its disk");
                first.pause();
                second.resume();
                cluster.disk(forgetful).restore(dice.chance(0.7) ? old : new SimulatedDisk(dice.random()));
                fleet.startIfDead(forgetful);
            }
        });
        Runnable end = told(Fault.RETURN_AFTER_A_SECOND_DEATH, first.node(), first::pause, () -> {
            swap.cancel();
            blow.cancel();
            first.resume();
            second.resume();
            isReturnUnderWay = false;
        });
        lifts.add(end);
        loop.schedule(untilLoss.plus(dice.millis(500, 4000)), () -> lift(end));
        return () -> {};
    }

    private @Nullable Runnable join(int like) {
        if (fleet.inService().size() >= MOST_NODES) {
            return null;
        }
        Profile.Builder model = fleet.profile(like).toBuilder();
        if (!model.getZone().isEmpty() && dice.chance(0.3)) {
            model.setZone(Plan.zone(dice.below(4))).clearMachine();
        }
        return told(Fault.JOIN, " like node " + like, () -> caretaker.addLike(model.build()), () -> {});
    }

    private @Nullable Runnable drain(int node) {
        if (caretaker.wishFor(node) != Wish.ACTIVE) {
            return null;
        }
        Wish then = dice.oneOf(Wish.ACTIVE, Wish.DRAINED, Wish.SWITCHED_OFF);
        Wish first = then == Wish.ACTIVE ? Wish.DRAINED : then;
        return told(Fault.DRAIN, node, () -> caretaker.wish(node, first), () -> {
            if (fleet.isInService(node) && caretaker.wishFor(node) == first) {
                caretaker.wish(node, then);
            }
        });
    }

    private @Nullable Runnable destroy(int node) {
        if (!lostDisks.take(node)) {
            return null;
        }
        return told(
                Fault.DESTROYED_NODE,
                node,
                () -> {
                    fleet.retire(node);
                    caretaker.wish(node, Wish.FORGOTTEN);
                },
                () -> {
                    caretaker.addLike(fleet.profile(node));
                    if (!fleet.isInService(node) && dice.chance(0.5)) {
                        caretaker.wish(node, Wish.GONE);
                    }
                });
    }

    private Runnable partition(int node) {
        List<Integer> all = dice.shuffled(
                fleet.inService().stream().filter(other -> other != node).toList());
        List<Integer> others = all.subList(0, dice.between(Math.min(1, all.size()), all.size()));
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

    /** Always on the same node, since damage that lies unseen on two and a lost disk on the third would leave no copy. */
    private @Nullable Runnable damageSealedFile() {
        int node = plan.founders().get(plan.shards() % plan.founders().size());
        List<String> paths = fleet.isInService(node) ? SealedCopies.pathsOn(cluster.disk(node)) : List.of();
        if (paths.isEmpty()) {
            return null;
        }
        String path = dice.pick(paths);
        return told(
                Fault.DAMAGED_SEALED_FILE,
                ": " + path + " on node " + node,
                () -> SealedCopies.damage(cluster.disk(node), path, dice),
                () -> {});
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
