package larkspur.api;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import larkspur.api.v1.NodeReport;
import larkspur.platform.Buckets;
import larkspur.platform.Loop;
import larkspur.platform.ShardRange;
import larkspur.transport.HttpResponse;
import tools.jackson.core.JsonGenerator;

/** What the cluster looks like, and whether this node is well. */
final class ClusterEndpoints {
    private final Loop loop;
    private final Cluster cluster;
    private final Shards shards;
    private final Departure departure;
    private boolean hasBeenReady;

    ClusterEndpoints(Loop loop, Cluster cluster, Shards shards, Departure departure) {
        this.departure = departure;
        this.loop = loop;
        this.cluster = cluster;
        this.shards = shards;
    }

    Runnable status(Call call) {
        Census census = new Census(cluster, call);
        return () -> census.take(loop, shards);
    }

    Runnable healthReport(Call call) {
        return () -> cluster.health(report ->
                call.ok(json -> HealthJson.write(json.writeNumberProperty("answered_by", cluster.self()), report)));
    }

    /** The tag is weak and names the map alone, so that it is the same at every node, whoever that node believes to lead. */
    Runnable topology(Call call) {
        return () -> {
            Topology map = cluster.topology();
            String tag = '"' + Long.toHexString(map.era()) + "-" + map.version() + "-" + cluster.shards() + '"';
            HttpResponse response = EntityTags.includes(EntityTags.known(call.headers()), tag)
                    ? HttpResponse.notModified(Json.HEADERS)
                    : Json.response(200, json -> {
                        json.writeNumberProperty("version", map.version())
                                .writeNumberProperty("buckets", Buckets.COUNT);
                        Json.objects(json, "nodes", map.nodes(), MapView::writeIdentity);
                        Json.objects(json, "shards", upTo(cluster.shards()), this::writeShard);
                    });
            call.respond(response.with("etag", "W/" + tag));
        };
    }

    Runnable health(Call call) {
        departure.noteCheck();
        departure.failIfBegun();
        return () -> cluster.whyUseless().ifPresentOrElse(why -> call.fail(Problem.unavailable(why)), liveness(call));
    }

    Runnable liveness(Call call) {
        return () -> call.ok(json -> json.writeStringProperty("status", "ok"));
    }

    Runnable readiness(Call call) {
        departure.failIfBegun();
        return () -> cluster.report(cluster.self(), report -> answerReadiness(call, report));
    }

    static List<Integer> upTo(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    private void answerReadiness(Call call, Optional<NodeReport> report) {
        if (report.isEmpty()) {
            call.fail(Problem.unavailable("The node can't report on its replicas."));
            return;
        }
        String mismatch = report.get().getVersionMismatch();
        Optional<String> obstacle = obstacleIn(report.get());
        if (obstacle.isPresent()) {
            call.fail(Problem.unavailable((mismatch + " " + obstacle.get()).strip()));
            return;
        }
        hasBeenReady = true;
        call.ok(json -> {
            Json.text(json.writeStringProperty("status", "ready"), "version_mismatch", mismatch);
            // A closed shard's nodes are ready, since a balancer that dropped them would keep `recover` out.
            FenceTrouble.write(json, report.get());
        });
    }

    private Optional<String> obstacleIn(NodeReport report) {
        List<String> behind = report.getReplicasList().stream()
                .filter(replica -> !replica.getReady())
                .map(replica -> nameOf(replica)
                        + (replica.getDamaged()
                                ? " (its rows are damaged, and it needs a peer's copy and room for it)"
                                : "")
                        + (replica.getWaitingForCount() == 0
                                ? ""
                                : " (waiting for nodes " + replica.getWaitingForList() + ")"))
                .toList();
        // Without a leader it can't know how far behind it is. But nothing commits during an election.
        List<String> leaderless = report.getReplicasList().stream()
                .filter(replica -> !replica.hasLeader() && !replica.getLedLately())
                .map(ClusterEndpoints::nameOf)
                .toList();
        // Whoever waits for a start to be ready must not then have orders accepted by a shard that is about to close.
        List<String> comparing = report.getReplicasList().stream()
                .filter(replica -> replica.getComparing() && !hasBeenReady)
                .map(ClusterEndpoints::nameOf)
                .toList();
        List<String> repairs = repairsThatMatter();
        if (!report.getDoubt().isEmpty() && (behind.isEmpty() || report.getRebuilding())) {
            return Optional.of(report.getDoubt());
        }
        return listing("These replicas have not caught up", behind)
                .map(text -> (text + " " + report.getDoubt()).strip())
                .or(() -> listing("These replicas have no leader", leaderless))
                .or(() -> listing("These groups are making sure that their data is the latest", comparing))
                .or(() -> listing("These groups lack a copy until their repair ends", repairs));
    }

    private static Optional<String> listing(String heading, List<String> names) {
        return Optional.of(heading + ": " + String.join(", ", names) + ".").filter(_ -> !names.isEmpty());
    }

    /** A node that has just started may have been dropped from any group while it was away, and the map doesn't say from which. */
    private List<String> repairsThatMatter() {
        return new MapView(cluster.topology())
                .repairs()
                .filter(group -> !hasBeenReady
                        || group.voters().contains(cluster.self())
                        || group.target().contains(cluster.self()))
                .map(group -> group.service() + " of shard " + group.shard())
                .toList();
    }

    private static String nameOf(NodeReport.Replica replica) {
        return replica.getService() + " of shard " + replica.getShard();
    }

    private void writeShard(JsonGenerator json, int shard) {
        ShardRange range = cluster.shardMap().rangeOf(shard);
        json.writeNumberProperty("shard", shard)
                .writeNumberProperty("first_bucket", range.first())
                .writeNumberProperty("last_bucket", range.end() - 1);
        Json.numbers(json, "nodes", cluster.nodesOf(shard));
    }
}
