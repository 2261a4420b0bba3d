package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StatusTest {
    @Test
    void aSumThatLeavesShardsOutIsNeverShownAsZero() {
        var text = new StringWriter();

        StatusCommand.describe(Json.MAPPER.readTree("""
                {"nodes": [], "moves": {"moving": 0, "repairing": 0, "degraded": 0, "groups": []},
                 "backlog": {"moving": null, "stuck": null, "unanswered_shards": [1, 2],
                   "at_least": {"moving": 0, "stuck": 4, "dead_letters": 0}}}
                """), new PrintWriter(text));

        assertThat(text.toString())
                .contains("the totals are unknown", "Backlog: ? moving and at least 4 stuck", "Dead letters: ?");
    }

    @Test
    void aNodeThatCopiesFromItsLeaderIsCatchingUp() {
        var text = new StringWriter();
        StatusCommand.describe(Json.MAPPER.readTree("""
                {"nodes": [{"id": 2, "url": "http://n", "state": "active", "up": true, "ready": false, "gates": [],
                   "replicas": [{"service": "orders", "shard": 0, "leader": 0, "waiting_for": [0, 1]}]},
                  {"id": 3, "url": "http://n", "state": "active", "up": true, "ready": false, "gates": [],
                   "replicas": [{"service": "orders", "shard": 1, "leader": null, "waiting_for": [4]}]}],
                 "moves": {"moving": 0, "repairing": 0, "degraded": 0, "groups": []}, "backlog": {"unanswered_shards": []}}
                """), new PrintWriter(text));

        assertThat(text.toString())
                .contains("catching up", "waiting for node 4")
                .doesNotContain("for node 0");
    }

    @Test
    void aWaitForAnOperatorIsNotCalledCatchingUp() {
        assertThat(describe("null", "\"ready\": false, \"doubt\": \"Put its folder back.\""))
                .contains("not ready")
                .doesNotContain("catching up");
    }

    @Test
    void showsEachFindingInTheReportsOwnWordsWhateverItsKind() {
        String text = describe("""
                {"status": "critical", "nodes": [{"id": 0, "status": "ok"}], "findings": [
                  {"kind": "provider_failing", "severity": "critical", "summary": "Refunds fail.", "detail": "503.", "provider": "payment",
                   "nodes": [], "shards": [2, 7], "runbook": "docs/runbook.md#provider-down"},
                  {"kind": "of_a_later_release", "severity": "warning", "summary": "News.", "detail": null, "provider": null,
                   "nodes": [0], "shards": [], "runbook": "docs/health.md"}]}""", "\"ready\": true");

        assertThat(text)
                .contains("CRITICAL  Refunds fail.", "503. Shards 2, 7. See docs/runbook.md#provider-down")
                .contains("WARNING   News.", "Node 0. See docs/health.md")
                .containsPattern("ready .* failing +ok")
                .doesNotContain("Nothing needs attention");
    }

    @Test
    void withoutAReportTheHealthIsUnknown() {
        assertThat(describe("null", "\"ready\": true"))
                .contains("health is unknown")
                .containsPattern("ready .* \\? +\\?")
                .doesNotContain("Nothing needs attention");
        assertThat(new HealthStatus(Json.MAPPER.nullNode()).isAllClear()).isFalse();
    }

    @Test
    void aThousandNodesFitOnAScreenThatShowsTheOneInTrouble() {
        String nodes = IntStream.range(0, 1000)
                .mapToObj(id -> """
            {"id": %d, "url": "http://n", "state": "%s", "up": %b, "ready": %3$b, "replicas": [],
             "gates": [{"provider": "payment", "down_operations": []}, {"provider": "warehouse", "down_operations": []}]}""".formatted(id, id == 700 ? "lost" : "active", id != 700))
                .collect(Collectors.joining(","));
        String reported = IntStream.range(0, 1000)
                .mapToObj(id -> "{\"id\": %d, \"status\": \"%s\"}".formatted(id, id == 700 ? "unknown" : "ok"))
                .collect(Collectors.joining(","));
        var text = new StringWriter();

        StatusCommand.describe(
                Json.MAPPER.readTree("""
                {"health": {"status": "critical", "findings": [], "nodes": [%s]}, "nodes": [%s], "backlog": {"unanswered_shards": %s},
                 "moves": {"moving": 1, "repairing": 1, "degraded": 0, "groups": [
                   {"service": "orders", "shard": 5, "state": "repairing", "voters": [1, 2], "learners": [3], "target": [1, 2, 3]},
                   {"service": "orders", "shard": 6, "state": "moving", "voters": [1, 2, 3], "learners": [], "target": [2, 1, 3]}]}}
                """.formatted(
                                reported, nodes, IntStream.range(0, 500).boxed().toList())),
                new PrintWriter(text));

        assertThat(text.toString())
                .containsPattern("700 .* down, lost")
                .contains("999 nodes are ready", "and 494 more", "1 moving; 1 being repaired", "orders-5")
                .doesNotContain("orders-6");
        assertThat(text.toString().lines()).hasSizeLessThan(24);
    }

    private static String describe(String health, String fieldsOfNode) {
        var text = new StringWriter();
        StatusCommand.describe(Json.MAPPER.readTree("""
                {"health": %s, "nodes": [{"id": 0, "url": "http://n", "state": "active", "up": true, "replicas": [], %s,
                   "gates": [{"provider": "payment", "down_operations": []}, {"provider": "warehouse", "down_operations": []}]}],
                 "moves": {"moving": 0, "repairing": 0, "degraded": 0, "groups": []}, "backlog": {"unanswered_shards": []}}
                """.formatted(health, fieldsOfNode)), new PrintWriter(text));
        return text.toString();
    }
}
