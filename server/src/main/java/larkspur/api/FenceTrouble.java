package larkspur.api;

import java.util.List;
import java.util.stream.Stream;
import larkspur.api.v1.NodeReport;
import tools.jackson.core.JsonGenerator;

/** Writes which of the groups that a node leads are closed, which wait after a cold start, and which lack a fence at a provider. */
final class FenceTrouble {
    private record Missing(NodeReport.Replica replica, String region) {}

    private FenceTrouble() {}

    static void write(JsonGenerator json, NodeReport report) {
        List<NodeReport.Replica> closed = report.getReplicasList().stream()
                .filter(replica -> !replica.getClosedReason().isEmpty())
                .toList();
        List<Missing> missing = report.getReplicasList().stream()
                .flatMap(replica -> Stream.concat(
                                replica.getAwaitedFencesList().stream(), replica.getLostFencesList().stream())
                        .distinct()
                        .map(region -> new Missing(replica, region)))
                .toList();
        Json.objects(
                json,
                "closed_shards",
                closed,
                (out, replica) -> writeGroup(out, replica)
                        .writeStringProperty("reason", replica.getClosedReason())
                        .writeBooleanProperty("recovering", replica.getRecovering()));
        Json.objects(
                json,
                "waiting_shards",
                report.getReplicasList().stream()
                        .filter(replica -> !replica.getWaitsFor().isEmpty())
                        .toList(),
                (out, replica) -> writeGroup(out, replica).writeStringProperty("reason", replica.getWaitsFor()));
        Json.objects(
                json,
                "missing_fences",
                missing,
                (out, fence) -> writeGroup(out, fence.replica)
                        .writeStringProperty("region", fence.region)
                        .writeBooleanProperty(
                                "lost", fence.replica.getLostFencesList().contains(fence.region)));
    }

    private static JsonGenerator writeGroup(JsonGenerator json, NodeReport.Replica replica) {
        return json.writeStringProperty("service", replica.getService())
                .writeNumberProperty("shard", replica.getShard());
    }
}
