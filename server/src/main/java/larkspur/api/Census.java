package larkspur.api;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import larkspur.api.v1.NodeReport;
import larkspur.intake.v1.Backlog;
import larkspur.intake.v1.Request;
import larkspur.platform.Loop;
import larkspur.platform.v1.Release;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Asks a page of nodes how they are and, for the first page, every shard for its backlog. It is needed most when some are down,
 * so it doesn't wait for them.
 */
final class Census {
    /** Each node has about a hundred replicas to report, and the answer is written on the loop. */
    static final int NODES_A_PAGE = 100;

    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final Cluster cluster;
    private final Call call;
    private final MapView map;
    private final List<Topology.Node> nodes;
    private final Map<Integer, NodeReport> reports = new HashMap<>();
    private final Map<String, Long> backlog = new HashMap<>();
    private final FeedSum feed = new FeedSum();
    private Shards.@Nullable Heard shardsHeard;
    private long oldestPendingMillis;
    private int shardsWithoutArchive;
    private boolean nodesEnded;
    private boolean shardsEnded;

    /** The cursor is the number of the page's first node. */
    Census(Cluster cluster, Call call) {
        this.cluster = cluster;
        this.call = call;
        this.map = new MapView(cluster.topology());
        String cursor = call.query().text("cursor");
        int first = cursor.isEmpty()
                ? 0
                : map.node(cursor).orElseThrow(Problem::badCursor).id();
        this.nodes = map.nodes().subList(first, Math.min(map.nodes().size(), first + NODES_A_PAGE));
    }

    void take(Loop loop, Shards shards) {
        if (nodes.getFirst().id() == 0) {
            Request request = Request.newBuilder().setReadBacklog(true).build();
            shards.askAll(
                    _ -> request,
                    (_, reply) -> {
                        add(reply.getBacklog());
                        oldestPendingMillis = Math.max(oldestPendingMillis, reply.getOldestPendingMillis());
                        shardsWithoutArchive += reply.getLacksArchive() ? 1 : 0;
                        feed.add(reply.getFeedBacklog());
                    },
                    heard -> {
                        shardsHeard = heard;
                        loop.schedule(PATIENCE, this::endShards);
                    },
                    _ -> endShards());
        } else {
            endShards();
        }
        Round.run(loop, nodes.size(), this::askNode, () -> {}, () -> {
            nodesEnded = true;
            answerIfEnded();
        });
    }

    private void askNode(int place, Runnable ended) {
        Topology.Node node = nodes.get(place);
        if (node.state() == Topology.State.GONE) {
            ended.run();
            return;
        }
        cluster.report(node.id(), report -> {
            report.ifPresent(found -> reports.put(node.id(), found));
            ended.run();
        });
    }

    /** Every field of a shard's backlog is a count that adds up. */
    private void add(Backlog part) {
        part.getAllFields()
                .forEach((field, count) -> backlog.merge(field.getName(), ((Number) count).longValue(), Long::sum));
    }

    private void endShards() {
        if (!shardsEnded) {
            shardsEnded = true;
            answerIfEnded();
        }
    }

    private void answerIfEnded() {
        if (nodesEnded && shardsEnded) {
            call.ok(this::write);
        }
    }

    private void write(JsonGenerator json) {
        int next = nodes.getLast().id() + 1;
        json.writeNumberProperty("answered_by", cluster.self())
                .writeNumberProperty("cluster_version", cluster.settingsAccess().clusterVersion());
        Json.objects(json, "nodes", nodes, this::writeNode);
        Json.object(json, "latency", reports.values(), Census::writeLatency);
        Json.text(json, "next_cursor", next < map.nodes().size() ? Integer.toString(next) : "");
        if (shardsHeard != null) {
            Json.object(json, "backlog", shardsHeard, this::writeBacklog);
            json.writeNumberProperty("oldest_pending_ms", oldestPendingMillis);
            json.writeNumberProperty("shards_without_archive", shardsWithoutArchive);
            json.writeBooleanProperty("detached", cluster.settingsAccess().isDetached());
            Json.object(json, "feed", feed, FeedSum::write);
            map.writeMoves(json);
        }
    }

    private void writeNode(JsonGenerator json, Topology.Node node) {
        boolean up = reports.containsKey(node.id());
        NodeReport report = reports.getOrDefault(node.id(), NodeReport.getDefaultInstance());
        map.writeNode(json, node);
        json.writeBooleanProperty("up", up)
                .writeBooleanProperty(
                        "ready",
                        up
                                && report.getDoubt().isEmpty()
                                && report.getReplicasList().stream().allMatch(NodeReport.Replica::getReady));
        Json.objects(json, "replicas", report.getReplicasList(), Census::writeReplica);
        Json.objects(json, "gates", report.getGatesList(), Census::writeGate);
        FenceTrouble.write(json, report);
        Json.text(json, "feed_trouble", report.getFeedTrouble());
        Json.text(json, "doubt", report.getDoubt());
        Json.text(json, "archive_trouble", report.getArchiveTrouble());
        Json.object(json, "backup", report.getBackup(), Census::writeBackup);
        Json.object(json, "release", report.getRelease(), Census::writeRelease);
        Json.text(json, "version_mismatch", report.getVersionMismatch());
        json.writeNumberProperty("settings_number", report.getSettingsNumber())
                .writeArrayPropertyStart("differing_options");
        report.getDifferingOptionsList().forEach(json::writeString);
        json.writeEndArray();
        Json.object(json, "latency", List.of(report), Census::writeLatency);
    }

    private static void writeRelease(JsonGenerator json, Release release) {
        Json.text(json, "name", release.getName());
        json.writeNumberProperty("oldest_version", release.getOldestVersion())
                .writeNumberProperty("newest_version", release.getNewestVersion());
    }

    private static void writeBackup(JsonGenerator json, NodeReport.Backup backup) {
        Json.text(json, "store", backup.getStore());
        json.writeNumberProperty("lag_ms", backup.getLagMillis())
                .writeNumberProperty("groups_without_base", backup.getGroupsWithoutBase());
        Json.text(json, "trouble", backup.getTrouble());
    }

    private static void writeLatency(JsonGenerator json, Collection<NodeReport> reports) {
        Json.object(json, "accept", reports.stream().map(NodeReport::getAcceptLatency), RecentLatency::write);
        Json.object(json, "read", reports.stream().map(NodeReport::getReadLatency), RecentLatency::write);
        Json.object(json, "turned_away", reports.stream().map(NodeReport::getTurnedAwayLatency), RecentLatency::write);
    }

    private static void writeReplica(JsonGenerator json, NodeReport.Replica replica) {
        json.writeStringProperty("service", replica.getService()).writeNumberProperty("shard", replica.getShard());
        if (replica.hasLeader()) {
            json.writeNumberProperty("leader", replica.getLeader());
        } else {
            json.writeNullProperty("leader");
        }
        json.writeNumberProperty("term", replica.getTerm())
                .writeBooleanProperty("ready", replica.getReady())
                .writeBooleanProperty("damaged", replica.getDamaged());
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
        json.writeNumberProperty("in_flight", gate.getInFlight())
                .writeNumberProperty("recent_calls", gate.getRecentCalls())
                .writeNumberProperty("recent_failures", gate.getRecentFailures())
                .writeBooleanProperty("last_calls_failed", gate.getLastCallsFailed());
        if (gate.hasIdleMillis()) {
            json.writeNumberProperty("idle_ms", gate.getIdleMillis());
        } else {
            json.writeNullProperty("idle_ms");
        }
    }

    /** A sum that leaves shards out is not the cluster's, and a reader would take its 0 for an empty backlog. */
    private void writeBacklog(JsonGenerator json, Shards.Heard heard) {
        if (heard.complete()) {
            writeSums(json, backlog);
            json.writeNullProperty("at_least");
        } else {
            Backlog.getDescriptor().getFields().forEach(field -> json.writeNullProperty(field.getName()));
            Json.object(json, "at_least", backlog, Census::writeSums);
        }
        Json.numbers(json, "unanswered_shards", heard.unanswered());
    }

    private static void writeSums(JsonGenerator json, Map<String, Long> sums) {
        for (var field : Backlog.getDescriptor().getFields()) {
            json.writeNumberProperty(field.getName(), sums.getOrDefault(field.getName(), 0L));
        }
    }
}
