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
    void aWaitForAnOperatorIsNeitherCatchingUpNorHiddenByAnotherNodesDoubt() {
        var text = new StringWriter();
        StatusCommand.describe(Json.MAPPER.readTree("""
                {"nodes": [{"id": 0, "url": "http://n", "state": "active", "up": true, "ready": false, "gates": [], "doubt": "Its map may be old.",
                   "replicas": [{"service": "orders", "shard": 0, "ready": true, "leader": null, "waiting_for": []}]},
                  {"id": 1, "url": "http://n", "state": "active", "up": true, "ready": false, "gates": [], "doubt": "Put its folder back.",
                   "replicas": [{"service": "orders", "shard": 0, "ready": false, "leader": null, "waiting_for": []}]}],
                 "moves": {"moving": 0, "repairing": 0, "degraded": 0, "groups": []}, "backlog": {"unanswered_shards": []}}
                """), new PrintWriter(text));

        assertThat(text.toString())
                .contains("Node 0 is not ready. Its map may be old.", "Node 1 is not ready. Put its folder back.")
                .doesNotContain("catching up");
    }

    @Test
    void namesRefusalsAndAProviderThatFailedItsLastCalls() {
        var text = new StringWriter();

        StatusCommand.describe(Json.MAPPER.readTree("""
                {"nodes": [{"id": 0, "url": "http://n", "state": "active", "up": true, "ready": true, "replicas": [],
                   "latency": {"turned_away": {"count": 1134}},
                   "gates": [{"provider": "payment", "down_operations": [], "last_calls_failed": true}]}],
                 "moves": {"moving": 0, "repairing": 0, "degraded": 0, "groups": []},
                 "backlog": {"shards_storage_full": 24, "shards_backlog_full": 0, "unanswered_shards": []}}
                """), new PrintWriter(text));

        assertThat(text.toString())
                .contains(
                        "refused with storage_full in 24 of the shards", "in the last 5 s: 1,134", "last calls failed")
                .doesNotContain("backlog_full");
    }

    @Test
    void namesClosedShardsAndMissingFencesWithTheWayOut() {
        var text = new StringWriter();

        StatusCommand.describe(Json.MAPPER.readTree("""
                {"nodes": [{"id": 0, "url": "http://n", "state": "active", "up": true, "ready": true, "replicas": [], "gates": [],
                   "closed_shards": [{"shard": 7, "reason": "it is old", "recovering": false}, {"shard": 2, "reason": "it is old", "recovering": false}],
                   "missing_fences": [{"shard": 3, "region": "payment-r0", "lost": true}, {"shard": 4, "region": "warehouse-r1", "lost": false}]}],
                 "moves": {"moving": 0, "repairing": 0, "degraded": 0, "groups": []}, "backlog": {"unanswered_shards": []}}
                """), new PrintWriter(text));

        assertThat(text.toString())
                .contains(
                        "Closed, in shards 2, 7: it is old.",
                        "run `larkspur recover`",
                        "payment-r0 has lost the fence of shard 3",
                        "warehouse-r1 has not taken the fence of shard 4");
    }

    @Test
    void aThousandNodesFitOnAScreenThatShowsTheOneInTrouble() {
        String nodes = IntStream.range(0, 1000)
                .mapToObj(id -> """
            {"id": %d, "url": "http://n", "state": "%s", "up": %b, "ready": %3$b, "replicas": [],
             "gates": [{"provider": "payment", "down_operations": []}, {"provider": "warehouse", "down_operations": []}]}""".formatted(id, id == 700 ? "lost" : "active", id != 700))
                .collect(Collectors.joining(","));
        var text = new StringWriter();

        StatusCommand.describe(
                Json.MAPPER.readTree(
                        """
                {"nodes": [%s], "backlog": {"unanswered_shards": %s},
                 "moves": {"moving": 1, "repairing": 1, "degraded": 0, "groups": [
                   {"service": "orders", "shard": 5, "state": "repairing", "voters": [1, 2], "learners": [3], "target": [1, 2, 3]},
                   {"service": "orders", "shard": 6, "state": "moving", "voters": [1, 2, 3], "learners": [], "target": [2, 1, 3]}]}}
                """.formatted(nodes, IntStream.range(0, 500).boxed().toList())),
                new PrintWriter(text));

        assertThat(text.toString())
                .containsPattern("700 .* down, lost")
                .contains("999 nodes are ready", "and 494 more", "1 moving; 1 being repaired", "orders-5")
                .doesNotContain("orders-6");
        assertThat(text.toString().lines()).hasSizeLessThan(24);
    }
}
