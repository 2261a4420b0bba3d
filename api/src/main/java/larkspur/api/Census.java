package larkspur.api;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import larkspur.api.v1.NodeReport;
import larkspur.intake.v1.Backlog;
import larkspur.intake.v1.Request;
import larkspur.platform.Loop;
import tools.jackson.core.JsonGenerator;

/** One round of asking every node and shard how it is. It is needed most when some are down, so it doesn't wait for them. */
final class Census {
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final Cluster cluster;
    private final Call call;
    private final List<String> urls;
    private final Map<Integer, NodeReport> reports = new HashMap<>();
    private Runnable onAllHeard = () -> {};
    private int awaited;

    Census(Cluster cluster, Call call) {
        this.cluster = cluster;
        this.call = call;
        this.urls = cluster.nodeUrls();
    }

    void take(Loop loop, Shards shards) {
        // The nodes, the shards as one, and the end of this method, since answers may come at once.
        awaited = urls.size() + 2;
        for (int node : ClusterEndpoints.upTo(urls.size())) {
            cluster.report(node, report -> {
                report.ifPresent(found -> reports.put(node, found));
                heard();
            });
        }
        Shards.Answers backlogs = shards.askAll(Request.newBuilder().setReadBacklog(true), _ -> heard());
        Loop.Timer deadline = loop.schedule(PATIENCE, () -> answer(backlogs));
        onAllHeard = () -> {
            deadline.cancel();
            answer(backlogs);
        };
        heard();
    }

    private void heard() {
        if (--awaited == 0) {
            onAllHeard.run();
        }
    }

    private void answer(Shards.Answers backlogs) {
        onAllHeard = () -> {};
        call.ok(json -> {
            json.writeNumberProperty("answered_by", cluster.self());
            Json.objects(json, "nodes", ClusterEndpoints.upTo(urls.size()), this::writeNode);
            Json.object(json, "backlog", backlogs, Census::writeBacklog);
        });
    }

    private void writeNode(JsonGenerator json, int node) {
        boolean up = reports.containsKey(node);
        NodeReport report = reports.getOrDefault(node, NodeReport.getDefaultInstance());
        json.writeNumberProperty("id", node)
                .writeStringProperty("url", urls.get(node))
                .writeBooleanProperty("up", up)
                .writeBooleanProperty(
                        "ready", up && report.getReplicasList().stream().allMatch(NodeReport.Replica::getReady));
        Json.objects(json, "replicas", report.getReplicasList(), Census::writeReplica);
        Json.objects(json, "gates", report.getGatesList(), Census::writeGate);
    }

    private static void writeReplica(JsonGenerator json, NodeReport.Replica replica) {
        json.writeStringProperty("service", replica.getService()).writeNumberProperty("shard", replica.getShard());
        if (replica.hasLeader()) {
            json.writeNumberProperty("leader", replica.getLeader());
        } else {
            json.writeNullProperty("leader");
        }
        json.writeNumberProperty("term", replica.getTerm()).writeBooleanProperty("ready", replica.getReady());
        Json.numbers(json, "waiting_for", replica.getWaitingForList());
        json.writeNumberProperty("commit_index", replica.getCommitIndex())
                .writeNumberProperty("checkpoint_index", replica.getCheckpointIndex());
    }

    private static void writeGate(JsonGenerator json, NodeReport.Gate gate) {
        json.writeStringProperty("provider", gate.getProvider()).writeArrayPropertyStart("down_operations");
        gate.getDownOperationsList().forEach(json::writeString);
        json.writeEndArray();
        if (gate.hasCallsPerSecond()) {
            json.writeNumberProperty("calls_per_second", gate.getCallsPerSecond());
        } else {
            json.writeNullProperty("calls_per_second");
        }
        json.writeNumberProperty("in_flight", gate.getInFlight());
    }

    /** Every field of a shard's backlog is a count that adds up. */
    private static void writeBacklog(JsonGenerator json, Shards.Answers backlogs) {
        for (var field : Backlog.getDescriptor().getFields()) {
            json.writeNumberProperty(
                    field.getName(),
                    backlogs.byShard().values().stream()
                            .mapToLong(reply -> ((Number) reply.getBacklog().getField(field)).longValue())
                            .sum());
        }
        Json.numbers(json, "unanswered_shards", backlogs.unanswered());
    }
}
