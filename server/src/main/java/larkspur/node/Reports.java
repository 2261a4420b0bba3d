package larkspur.node;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import larkspur.api.v1.LatencySeries;
import larkspur.api.v1.NodeHealth;
import larkspur.api.v1.NodeReport;
import larkspur.engine.gate.Gate;
import larkspur.engine.transactions.NodeContext;
import larkspur.node.v1.NodeMessage;
import larkspur.platform.Network.Topic;
import larkspur.providers.RegionGates;
import larkspur.replication.Stores;

/** Describes this node to operators, and asks other nodes to describe themselves. */
final class Reports {
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final NodeContext world;
    private final Stores stores;
    private final Elections elections;
    private final Map<String, RegionGates> gates;
    private final Supplier<String> feedTrouble;
    private final Map<Long, Consumer<Optional<NodeReport>>> asked = new HashMap<>();
    private Consumer<NodeReport.Builder> addition = _ -> {};
    private Supplier<Optional<NodeHealth>> health = Optional::empty;
    private Supplier<List<LatencySeries>> latencies = List::of;

    Reports(
            NodeContext world,
            Stores stores,
            Elections elections,
            Map<String, RegionGates> gates,
            Supplier<String> feedTrouble) {
        this.elections = elections;
        this.world = world;
        this.stores = stores;
        this.gates = new TreeMap<>(gates);
        this.feedTrouble = feedTrouble;
        world.network().listen(Topic.NODE, (from, bytes) -> receive(from, NodeMessage.parseFrom(bytes)));
    }

    void add(Consumer<NodeReport.Builder> part) {
        addition = addition.andThen(part);
    }

    void ask(int node, Consumer<Optional<NodeReport>> callback) {
        if (node == world.node()) {
            callback.accept(Optional.of(own()));
            return;
        }
        send(node, NodeMessage.newBuilder(), callback);
    }

    /** A node that has no health report answers with its ordinary one. */
    void askForHealth(int node, Consumer<Optional<NodeReport>> callback) {
        if (node == world.node()) {
            callback.accept(Optional.of(health.get()
                    .map(latest -> NodeReport.newBuilder().setHealth(latest).build())
                    .orElseGet(this::own)));
        } else {
            send(node, NodeMessage.newBuilder().setWantsHealth(true), callback);
        }
    }

    void askForLatency(int node, Consumer<Optional<NodeReport>> callback) {
        if (node == world.node()) {
            callback.accept(Optional.of(NodeReport.newBuilder()
                    .addAllLatencyHistory(latencies.get())
                    .build()));
        } else {
            send(node, NodeMessage.newBuilder().setWantsLatency(true), callback);
        }
    }

    void takeHealthFrom(Supplier<Optional<NodeHealth>> latest, Supplier<List<LatencySeries>> history) {
        health = latest;
        latencies = history;
    }

    /** For a node that may be alive behind a cut link. */
    void askThrough(int peer, int node, Consumer<Optional<NodeReport>> callback) {
        if (peer == world.node()) {
            ask(node, callback);
        } else {
            send(peer, NodeMessage.newBuilder().setAbout(node), callback);
        }
    }

    private void send(int node, NodeMessage.Builder question, Consumer<Optional<NodeReport>> callback) {
        long id = world.random().nextLong();
        asked.put(id, callback);
        world.network().send(node, Topic.NODE, question.setId(id).build());
        world.loop().schedule(PATIENCE, () -> finish(id, Optional.empty()));
    }

    private void receive(int from, NodeMessage message) throws InvalidProtocolBufferException {
        if (message.hasReport()) {
            finish(message.getId(), Optional.of(NodeReport.parseFrom(message.getReport())));
            return;
        }
        Consumer<Optional<NodeReport>> reply = answer -> answer.ifPresent(report -> world.network()
                .send(
                        from,
                        Topic.NODE,
                        message.toBuilder().setReport(report.toByteString()).build()));
        if (message.getWantsHealth()) {
            askForHealth(world.node(), reply);
        } else if (message.getWantsLatency()) {
            askForLatency(world.node(), reply);
        } else {
            ask(message.hasAbout() ? message.getAbout() : world.node(), reply);
        }
    }

    private void finish(long id, Optional<NodeReport> report) {
        Consumer<Optional<NodeReport>> callback = asked.remove(id);
        if (callback != null) {
            callback.accept(report);
        }
    }

    private NodeReport own() {
        NodeReport.Builder report = NodeReport.newBuilder()
                .setFeedTrouble(feedTrouble.get())
                .setDamagedSealedBytes(stores.absentFiles().damagedBytes());
        elections.look();
        for (Stores.ReplicaStatus status : stores.status()) {
            NodeReport.Replica.Builder replica = report.addReplicasBuilder()
                    .setService(status.id().name())
                    .setShard(status.id().shard())
                    .setReady(status.ready())
                    .setLedLately(elections.wasLedLately(status.id()))
                    .setDamaged(status.damaged())
                    .addAllWaitingFor(status.waitingFor())
                    .setCommitIndex(status.commitIndex())
                    .setCheckpointIndex(status.checkpointIndex());
            if (status.leadership() != null) {
                replica.setLeader(status.leadership().node())
                        .setTerm(status.leadership().term());
            }
        }
        gates.forEach((provider, gate) -> {
            Gate.Status status = gate.status();
            NodeReport.Gate.Builder entry = report.addGatesBuilder()
                    .setProvider(provider)
                    .addAllDownOperations(status.downOperations())
                    .setInFlight(status.inFlight())
                    .setRecentCalls(status.recentCalls())
                    .setRecentFailures(status.recentFailures());
            if (Double.isFinite(status.callsPerSecond())) {
                entry.setCallsPerSecond(status.callsPerSecond());
            }
        });
        addition.accept(report);
        return report.build();
    }
}
