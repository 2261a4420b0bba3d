package larkspur.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.load.history.FaultLog;
import tools.jackson.databind.JsonNode;

/** Deals blows. Each ends with every node ready again, so that only one disk is ever lost at a time. */
record FaultInjector(LocalCluster cluster, Fleet fleet, LinkProxy cables, FaultLog log) {
    /** A reset ends every call on its connection, so it is kept rarer. */
    private static final String MISBEHAVIOUR = Stream.of(
                    "refuse", "hang", "lose_reply", "late", "saved_error", "garbage", "slow")
            .map("{\"fault\": \"%s\", \"share\": 0.03}"::formatted)
            .collect(Collectors.joining(", ", "[", ", {\"fault\": \"reset\", \"share\": 0.002}]"));

    /** Shows that orders flow, before the next fault takes the blame for a stall. */
    private static final Duration CALM = Duration.ofSeconds(3);

    /** Long enough for two nodes to start, elect a leader and answer shoppers, if they wrongly could. */
    private static final Duration WITHOUT_WITNESS = Duration.ofSeconds(8);

    void deal(ScheduledFault blow) throws IOException, InterruptedException {
        log.begin(blow.fault().victim(), blow.describe());
        workOf(blow).run();
        awaitRest();
    }

    void awaitRest() throws IOException, InterruptedException {
        awaitBalance();
        fleet.pause(CALM);
        // A node with damaged rows may have halted meanwhile.
        awaitBalance();
    }

    /** A blow to a node that leads nothing would be too easy to survive. */
    private void awaitBalance() throws IOException, InterruptedException {
        Api api = cluster.api();
        fleet.await("every node to lead its share again", () -> {
            fleet.awaitReady();
            JsonNode status = StatusCommand.read(api);
            return new Moves(status.path("moves")).underWay() == 0
                    && status.path("nodes")
                            .valueStream()
                            .filter(node -> node.path("up").asBoolean())
                            .allMatch(node -> node.path("ready").asBoolean() && new NodeStatus(node).leads() > 0);
        });
        log.endAll();
    }

    private Work workOf(ScheduledFault blow) {
        int a = blow.nodes().get(0);
        int b = blow.nodes().get(1);
        return switch (blow.fault()) {
            case KILL -> () -> crash(List.of(a), () -> fleet.pause(blow.time()));
            case TERMINATE -> () -> restart(a, blow.time());
            case ROLLING_RESTART ->
                () -> {
                    for (int node : blow.nodes()) {
                        restart(node, Duration.ZERO);
                        fleet.awaitReady();
                    }
                };
            case KILL_ALL -> () -> crash(blow.nodes(), () -> {});
            case FREEZE -> () -> fleet.freeze(a, () -> fleet.pause(blow.time()));
            case CUT_OFF -> () -> cut(blow, (from, to) -> from == a || to == a);
            case MUTE -> () -> cut(blow, (from, _) -> from == a);
            case DEAFEN -> () -> cut(blow, (_, to) -> to == a);
            case CUT_LINK -> () -> cut(blow, (from, to) -> (from == a && to == b) || (from == b && to == a));
            case WIPE -> () -> crash(List.of(a), () -> Disks.delete(disk(a)));
            case ROLL_BACK ->
                () -> {
                    backUp(a);
                    fleet.pause(blow.time());
                    crash(List.of(a), () -> restore(a));
                };
            case LOSE_WITNESS -> () -> loseWitness(a, b, blow.nodes().get(2), blow.time());
            case CORRUPT_LOG -> () -> corrupt(a, "log/*.log", Disks::flipBit, blow);
            case CORRUPT_ROWS -> () -> corrupt(a, "**/*.sst", Disks::flipBit, blow);
            case TRUNCATE -> () -> corrupt(a, "{log/*.log,**/*.sst}", Disks::truncate, blow);
            case DESTROY -> () -> destroy(a);
            case JOIN -> () -> join(a, () -> {});
            case JOIN_AND_KILL -> () -> join(a, () -> crash(List.of(a), () -> fleet.pause(blow.time())));
            case DRAIN -> () -> drain(a, () -> {});
            case DRAIN_AND_KILL -> () -> drain(a, () -> crash(List.of(b), () -> fleet.pause(blow.time())));
            case LOSE_MACHINE -> () -> crash(onMachineOf(a, blow), () -> fleet.pause(blow.time()));
            case LOSE_ZONE -> () -> loseZone(blow);
            case PAYMENT_DOWN ->
                () -> trouble(blow, "[{\"fault\": \"refuse\"}]", cluster.plan().paymentUrl());
            case WAREHOUSE_DOWN ->
                () -> trouble(blow, "[{\"fault\": \"hang\"}]", cluster.plan().warehouseUrl());
            case PROVIDERS_MISBEHAVE ->
                () -> trouble(
                        blow,
                        MISBEHAVIOUR,
                        cluster.plan().paymentUrl(),
                        cluster.plan().warehouseUrl());
        };
    }

    private void crash(List<Integer> nodes, Work meanwhile) throws IOException, InterruptedException {
        fleet.kill(nodes);
        meanwhile.run();
        for (int node : nodes) {
            fleet.start(node);
        }
    }

    private void restart(int node, Duration away) throws IOException, InterruptedException {
        fleet.terminate(node);
        fleet.pause(away);
        fleet.start(node);
    }

    private void cut(ScheduledFault blow, LinkProxy.Links links) throws IOException, InterruptedException {
        cables.cut(links);
        fleet.pause(blow.time());
        cables.mend(new Random(blow.seed()).nextBoolean());
    }

    private List<Integer> onMachineOf(int member, ScheduledFault blow) {
        Racks racks = cluster.plan().racks();
        return blow.nodes().stream()
                .filter(node -> racks.machineOf(node) == racks.machineOf(member))
                .toList();
    }

    private void loseZone(ScheduledFault blow) throws IOException, InterruptedException {
        Racks racks = cluster.plan().racks();
        Predicate<Integer> isLost =
                node -> racks.zoneOf(node) == racks.zoneOf(blow.nodes().getFirst());
        cables.cut((from, to) -> isLost.test(from) != isLost.test(to));
        fleet.pause(blow.time());
        List<Integer> restarted = onMachineOf(
                blow.nodes().stream().filter(isLost.negate()).findFirst().orElseThrow(), blow);
        crash(restarted, () -> {});
        for (int node : restarted) {
            fleet.await(
                    "node " + node + " to start",
                    () -> Api.isOk(cluster.node(node).url().resolve("/livez")));
        }
        fleet.pause(WITHOUT_WITNESS);
        cables.mend(new Random(blow.seed()).nextBoolean());
    }

    /** Two nodes accept orders alone. One dies, and the other forgets them and meets the node that never heard. */
    private void loseWitness(int forgetful, int behind, int dead, Duration alone)
            throws IOException, InterruptedException {
        backUp(forgetful);
        cables.cut((from, to) -> from == behind || to == behind);
        fleet.pause(alone);
        crash(List.of(dead), () -> {
            crash(List.of(forgetful), () -> {
                cables.mend(true);
                restore(forgetful);
            });
            fleet.await(
                    "node " + forgetful + " to start",
                    () -> Api.isOk(cluster.node(forgetful).url().resolve("/livez")));
            fleet.pause(WITHOUT_WITNESS);
        });
    }

    /** A fault that found nothing to damage would pass for one that was survived. */
    private void corrupt(int node, String files, Disks.Damage damage, ScheduledFault blow)
            throws IOException, InterruptedException {
        var random = new Random(blow.seed());
        fleet.await("node " + node + " to write " + files, () -> Disks.holds(disk(node), files));
        fleet.markDamaged(node);
        crash(List.of(node), () -> {
            boolean damaged = false;
            for (Path file : Disks.find(disk(node), files)) {
                damaged |= damage.apply(file, random);
            }
            if (!damaged) {
                throw new Failure("node " + node + " has nothing to damage in " + files);
            }
        });
    }

    private void destroy(int node) throws IOException, InterruptedException {
        fleet.kill(List.of(node));
        Disks.delete(disk(node));
        cluster.retire(node);
        awaitRoll(
                "node " + node + "'s replicas to be rebuilt",
                roll -> roll.holds(node) == 0 && roll.moves().underWay() == 0);
        Roll.act(cluster.api(), node, "gone");
    }

    private void join(int node, Work inMidMove) throws IOException, InterruptedException {
        cables.connect(node, cluster.plan().peerPort(node));
        cluster.admit(node);
        fleet.adopt(node);
        awaitRoll("a replica to reach node " + node, roll -> roll.holds(node) > 0);
        inMidMove.run();
    }

    private void drain(int node, Work inMidMove) throws IOException, InterruptedException {
        long held = Roll.act(cluster.api(), node, "drain").path("holds").asLong();
        awaitRoll("a replica to leave node " + node, roll -> roll.holds(node) < held);
        inMidMove.run();
        awaitRoll("node " + node + " to be drained", roll -> roll.state(node).equals("drained"));
        fleet.terminate(node);
        cluster.retire(node);
    }

    private void awaitRoll(String what, Predicate<Roll> wanted) throws IOException, InterruptedException {
        Api api = cluster.api();
        fleet.await(what, () -> wanted.test(Roll.read(api)));
    }

    private void trouble(ScheduledFault blow, String rules, URI... providers) throws IOException, InterruptedException {
        for (URI provider : providers) {
            Api.put(provider.resolve("/sim/faults"), rules);
        }
        fleet.pause(blow.time());
        for (URI provider : providers) {
            Api.put(provider.resolve("/sim/faults"), "[]");
        }
    }

    /** Frozen, so that the copy is of one moment, as a volume's snapshot is. */
    private void backUp(int node) throws IOException, InterruptedException {
        fleet.freeze(node, () -> Disks.copy(disk(node), backup(node)));
    }

    private void restore(int node) throws IOException {
        Disks.delete(disk(node));
        Files.move(backup(node), disk(node));
    }

    private Path disk(int node) {
        return cluster.node(node).dataDir();
    }

    private Path backup(int node) {
        return disk(node).resolveSibling("backup");
    }
}
