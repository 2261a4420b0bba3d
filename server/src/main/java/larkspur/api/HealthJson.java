package larkspur.api;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import larkspur.api.v1.ClusterHealth;
import larkspur.api.v1.Finding;
import larkspur.api.v1.OperationHealth;
import larkspur.api.v1.WorkAge;
import tools.jackson.core.JsonGenerator;

/** Writes the health report. It judges nothing. */
final class HealthJson {
    private HealthJson() {}

    static void write(JsonGenerator json, ClusterHealth report) {
        json.writeStringProperty("status", statusOf(report.getSeverity()))
                .writeNumberProperty("shards", report.getShards());
        Json.objects(json, "findings", report.getFindingsList(), HealthJson::writeFinding);
        Json.objects(json, "oldest_work", report.getWorkList(), HealthJson::writeWork);
        Json.objects(json, "operations", report.getOperationsList(), HealthJson::writeOperation);
        Json.objects(json, "nodes", report.getNodesList(), HealthJson::writeNode);
    }

    private static String statusOf(Finding.Severity worst) {
        return worst == Finding.Severity.NOTICE ? "ok" : Json.name(worst);
    }

    private static void writeFinding(JsonGenerator json, Finding finding) {
        json.writeStringProperty("kind", finding.getKind())
                .writeStringProperty("severity", Json.name(finding.getSeverity()))
                .writeStringProperty("summary", finding.getSummary())
                .writeStringProperty("runbook", "docs/" + finding.getRunbook());
        Json.text(json, "subject", finding.getSubject());
        Json.text(json, "detail", finding.getDetail());
        Json.text(json, "provider", finding.getProvider());
        json.writeArrayPropertyStart("operations");
        finding.getOperationsList().forEach(json::writeString);
        json.writeEndArray();
        Json.numbers(json, "nodes", finding.getNodesList());
        Json.numbers(json, "shards", finding.getShardsList());
    }

    private static void writeWork(JsonGenerator json, WorkAge work) {
        json.writeStringProperty("kind", work.getKind())
                .writeNumberProperty("age_ms", work.getAgeMillis())
                .writeNumberProperty("shard", work.getShard());
    }

    private static void writeOperation(JsonGenerator json, ClusterHealth.Operation operation) {
        OperationHealth sum = operation.getSum();
        boolean seen = sum.getCalls() + sum.getHanging() > 0
                || List.of(OperationHealth.Probe.PASSED, OperationHealth.Probe.FAILED)
                        .contains(sum.getProbe());
        json.writeStringProperty("provider", sum.getProvider())
                .writeNumberProperty("region", sum.getRegion())
                .writeStringProperty("operation", sum.getOperation())
                .writeStringProperty("status", seen ? statusOf(operation.getSeverity()) : "unknown")
                .writeNumberProperty("calls", sum.getCalls())
                .writeNumberProperty("failures", sum.getFailures())
                .writeNumberProperty("throttled", sum.getThrottled())
                .writeStringProperty("health_check", Json.name(sum.getProbe()));
        Json.object(json, "latency", Stream.of(sum.getLatency()), RecentLatency::write);
    }

    private static void writeNode(JsonGenerator json, ClusterHealth.Node node) {
        json.writeNumberProperty("id", node.getId())
                .writeStringProperty("status", node.getReported() ? statusOf(node.getSeverity()) : "unknown")
                .writeObjectPropertyStart("measures");
        new TreeMap<>(node.getMeasuresMap()).forEach(json::writeNumberProperty);
        json.writeEndObject();
    }
}
