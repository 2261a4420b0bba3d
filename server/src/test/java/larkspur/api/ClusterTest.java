package larkspur.api;

import static larkspur.api.Rig.assertProblem;
import static larkspur.api.Rig.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import larkspur.api.v1.NodeReport;
import larkspur.intake.v1.Backlog;
import larkspur.intake.v1.Reply;
import larkspur.platform.Buckets;
import larkspur.transport.HttpRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ClusterTest {
    private static final NodeReport READY = NodeReport.newBuilder()
            .addReplicas(NodeReport.Replica.newBuilder()
                    .setService("intake")
                    .setLeader(0)
                    .setReady(true))
            .addGates(NodeReport.Gate.newBuilder()
                    .setProvider("payment")
                    .addDownOperations("authorize")
                    .setCallsPerSecond(1.5))
            .build();
    private static final NodeReport WAITING = NodeReport.newBuilder()
            .addReplicas(NodeReport.Replica.newBuilder()
                    .setService("stock")
                    .setShard(1)
                    .addWaitingFor(2))
            .addGates(NodeReport.Gate.newBuilder().setProvider("warehouse"))
            .build();

    private final Rig rig = new Rig();

    @BeforeEach
    void reportBacklogs() {
        rig.cluster.reply((shard, _) -> Reply.newBuilder()
                .setBacklog(
                        Backlog.newBuilder().setMoving(shard + 1).setLimit(100).setConfiguredLimit(90)));
    }

    @Test
    void answersAtOnceWhenAllAreUp() {
        ClusterEndpoints.upTo(3).forEach(node -> rig.cluster.reports.put(node, READY));
        assertThat(json(rig.get("/v1/cluster")).at("/backlog/moving").asLong()).isEqualTo(6);
        assertThat(rig.took).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void doesNotWaitForThoseThatAreDown() {
        rig.cluster.reports.put(0, READY);
        rig.cluster.reports.put(1, WAITING);
        rig.cluster.down.add(2);

        JsonNode status = json(rig.get("/v1/cluster"));

        assertThat(rig.took).isLessThan(Duration.ofMillis(1100));
        assertThat(status.get("nodes").valueStream().map(node -> node.get("up") + " " + node.get("ready")))
                .containsExactly("true true", "true false", "false false");
        assertThat(status.at("/nodes/1/replicas/0/leader").isNull()).isTrue();
        assertThat(status.at("/nodes/0/gates/0/calls_per_second").asDouble()).isEqualTo(1.5);
        assertThat(status.get("backlog")).isEqualTo(json("""
                {"moving": null, "replaying": null, "stuck": null, "waiting": null, "finishing": null, "limit": null, "configured_limit": null, "accepted": null, "settled": null,
                 "dead_letters": null, "shards_storage_full": null, "shards_backlog_full": null,
                 "at_least": {"moving": 3, "replaying": 0, "stuck": 0, "waiting": 0, "finishing": 0, "limit": 200, "configured_limit": 180, "accepted": 0, "settled": 0, "dead_letters": 0,
                   "shards_storage_full": 0, "shards_backlog_full": 0},
                 "unanswered_shards": [2]}"""));
    }

    @Test
    void aNodeThatLeadsClosedShardsIsReadyAndNamesThemAndItsMissingFences() {
        NodeReport.Builder report = READY.toBuilder();
        report.getReplicasBuilder(0)
                .setClosedReason("it is old")
                .addAwaitedFences("payment-r0")
                .addAwaitedFences("warehouse-r0")
                .addLostFences("payment-r0");
        rig.cluster.reports.put(0, report.build());

        for (JsonNode node : List.of(json(rig.get("/v1/cluster")).at("/nodes/0"), json(rig.get("/readyz")))) {
            assertThat(node.get("closed_shards")).isEqualTo(json("""
                    [{"service": "intake", "shard": 0, "reason": "it is old", "recovering": false}]"""));
            assertThat(node.get("missing_fences")).isEqualTo(json("""
                    [{"service": "intake", "shard": 0, "region": "payment-r0", "lost": true},
                     {"service": "intake", "shard": 0, "region": "warehouse-r0", "lost": false}]"""));
        }
    }

    @Test
    void failuresAreRememberedUntilTheNextCall() {
        assertThat(List.of(
                        lastCallsFailed(0, 0),
                        lastCallsFailed(3, 3),
                        lastCallsFailed(0, 0),
                        lastCallsFailed(1, 0),
                        lastCallsFailed(0, 0)))
                .containsExactly(false, true, true, false, false);
    }

    private boolean lastCallsFailed(int calls, int failures) {
        NodeReport.Builder report = READY.toBuilder();
        report.getGatesBuilder(0).setRecentCalls(calls).setRecentFailures(failures);
        rig.cluster.reports.put(0, report.build());
        return json(rig.get("/v1/cluster"))
                .at("/nodes/0/gates/0/last_calls_failed")
                .asBoolean();
    }

    @Test
    void theTopologyAgreesWithTheRoutingRule() {
        int bucket = 0;
        for (JsonNode shard : json(rig.get("/v1/topology")).get("shards")) {
            assertThat(shard.get("first_bucket").asInt()).isEqualTo(bucket);
            assertThat(shard.at("/nodes/0")).isEqualTo(shard.get("shard"));
            for (; bucket <= shard.get("last_bucket").asInt(); bucket++) {
                assertThat(Buckets.shardOf(bucket, 3))
                        .isEqualTo(shard.get("shard").asInt());
            }
        }
        assertThat(bucket).isEqualTo(Buckets.COUNT);
    }

    @Test
    void aCallerWhoHasTheTopologyIsNotSentItAgain() {
        String tag = Objects.requireNonNull(rig.get("/v1/topology").headers().get("etag"));
        assertThat(rig.send(HttpRequest.get("/v1/topology", Rig.OPERATOR.with("if-none-match", tag)))
                        .status())
                .isEqualTo(304);
        assertThat(rig.send(HttpRequest.get(
                                "/v1/topology", Rig.OPERATOR.with("if-none-match", tag.replace("-7", "-6"))))
                        .status())
                .isEqualTo(200);
    }

    @Test
    void isNotReadyWhileARepairHasLeftAGroupWithTwoVoters() {
        rig.cluster.reports.put(0, READY);
        rig.cluster.states.add(Topology.State.ACTIVE);
        rig.cluster.groups.add(new Topology.Group("stock", 0, List.of(1, 2, 3), List.of(1, 2), List.of(3), true));

        assertThat(rig.get("/readyz").status()).isEqualTo(503);
    }

    @Test
    void aNodeThatHasBeenReadyMindsOnlyTheRepairsOfItsOwnGroups() {
        rig.cluster.reports.put(0, READY);
        rig.cluster.states.add(Topology.State.ACTIVE);
        assertThat(rig.get("/readyz").status()).isEqualTo(200);

        rig.cluster.groups.add(new Topology.Group("stock", 0, List.of(1, 2, 3), List.of(1, 2), List.of(3), true));
        assertThat(rig.get("/readyz").status()).isEqualTo(200);
        rig.cluster.groups.add(new Topology.Group("stock", 1, List.of(0, 2, 3), List.of(0, 2), List.of(3), true));
        assertThat(rig.get("/readyz").text()).contains("until their repair ends: stock of shard 1.");
    }

    @Test
    void aGroupWithNowhereToRebuildIsDegradedAlthoughItsLeaderMoves() {
        rig.cluster.states.set(2, Topology.State.LOST);
        rig.cluster.groups.add(new Topology.Group("stock", 0, List.of(2, 0, 1), List.of(0, 1, 2), List.of(), true));

        assertThat(new MapView(rig.cluster.topology()).repairs()).isEmpty();
    }

    @Test
    void aGroupIsDegradedIfNoneOfTheOtherNodesMayHoldIt() {
        rig.cluster.states.set(2, Topology.State.LOST);
        rig.cluster.states.add(Topology.State.ACTIVE);
        rig.cluster.groups.add(new Topology.Group("stock", 0, List.of(2, 0, 1), List.of(0, 1, 2), List.of(), true));

        assertThat(new MapView(rig.cluster.topology()).repairs()).isEmpty();
    }

    @Test
    void aStoppingNodeFailsThreeChecksOfItsBalancerWhileItStillServes() {
        rig.simulation
                .loop()
                .schedule(
                        Duration.ofSeconds(2),
                        () -> assertThat(rig.api.announceStop()).isGreaterThan(Duration.ofSeconds(6)));
        assertThat(rig.get("/healthz").status()).isEqualTo(200);
        assertProblem(rig.get("/healthz"), 503, "unavailable");
        assertThat(rig.get("/readyz").text()).contains("stopping");
        assertThat(rig.get("/livez").status()).isEqualTo(200);
        assertThat(rig.get("/v1/topology").status()).isEqualTo(200);
    }

    @Test
    void aNodeThatNobodyChecksStopsAtOnce() {
        assertThat(rig.api.announceStop()).isZero();
    }

    @Test
    void isHealthyBeforeItIsReady() {
        rig.cluster.reports.put(0, WAITING);
        assertThat(rig.get("/healthz").status()).isEqualTo(200);
        assertProblem(rig.get("/readyz"), 503, "unavailable");
        assertThat(rig.get("/readyz").text()).contains("stock of shard 1 (waiting for nodes [2])");
        rig.cluster.reports.put(0, READY);
        assertThat(rig.get("/readyz").status()).isEqualTo(200);
    }
}
