package larkspur.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import larkspur.api.Topology;
import larkspur.api.v1.ClusterHealth;
import larkspur.api.v1.Finding;
import larkspur.api.v1.NodeHealth;
import larkspur.api.v1.NodeReport;
import larkspur.api.v1.OperationHealth;
import org.junit.jupiter.api.Test;

/** A thousand nodes, of which each leads one shard, and whose parts of the report a test changes. */
class ClusterJudgeTest {
    private static final int NODES = 1000;

    @Test
    void freshEvidenceOfEverythingIsAnAllClear() {
        ClusterHealth report = judge((_, _) -> {});

        assertThat(report.getFindingsList()).isEmpty();
        assertThat(report.getOperations(0).getSum().getCalls()).isEqualTo(100 * NODES);
    }

    @Test
    void aPartThatIsOldCountsAsNone() {
        assertThat(summaries(judge((node, health) -> health.setAgeMillis(node == 7 ? 6000 : 0))))
                .containsExactly("No leader has reported on 1 group.", "1 node gave no current health report.");
    }

    @Test
    void aGroupThatNoLeaderVouchesForIsNamedThoughEveryNodeAnswers() {
        ClusterHealth report = judge((node, health) -> {
            if (node == 700) {
                health.clearGroups();
            }
        });

        assertThat(report.getSeverity()).isEqualTo(Finding.Severity.CRITICAL);
        assertThat(report.getFindings(0).getShardsList()).containsExactly(700);
    }

    @Test
    void anOperationThatNobodyHasSeenServedIsUnknown() {
        assertThat(summaries(judge((_, health) -> health.getOperationsBuilder(0).setCalls(0))))
                .containsExactly("The payment provider has not lately been seen to serve refund.");
    }

    @Test
    void anAdapterWithoutHealthChecksGetsOnlyANotice() {
        ClusterHealth report = judge(
                (_, health) -> health.getOperationsBuilder(0).setCalls(0).setProbe(OperationHealth.Probe.NOT_OFFERED));

        assertThat(summaries(report)).containsExactly("The payment provider has no health check for refund.");
        assertThat(report.getSeverity()).isEqualTo(Finding.Severity.NOTICE);
    }

    @Test
    void failuresThatAreTooFewOnAnyOneNodeAreFoundInTheSum() {
        assertThat(summaries(judge((_, health) ->
                        health.getOperationsBuilder(0).setCalls(2).setFailures(1))))
                .containsExactly("The payment provider has failed 1,000 of 2,000 refund calls in the last 10 s.");
    }

    @Test
    void theOddDroppedCallIsNoFinding() {
        assertThat(summaries(
                        judge((node, health) -> health.getOperationsBuilder(0).setFailures(node % 30 == 0 ? 3 : 0))))
                .isEmpty();
    }

    @Test
    void aKindAndASeverityOfALaterReleaseAreShownAsCritical() {
        ClusterHealth report = judge((node, health) -> health.addFindingsBuilder()
                .setKind("later")
                .setSeverityValue(9)
                .setSummary("{count comet}.")
                .setCount(1)
                .addNodes(node));

        assertThat(summaries(report)).containsExactly("1,000 comets.");
        assertThat(report.getSeverity()).isEqualTo(Finding.Severity.CRITICAL);
    }

    @Test
    void theBacklogAndTheFeedAreJudgedOverAllShards() {
        assertThat(summaries(judge((node, health) -> health.getGroupsBuilder(0)
                        .getIntakeBuilder()
                        .setBacklog(node < 100 ? 600 : 0)
                        .setBacklogLimit(100)
                        .setFeedOn(node > 0))))
                .containsExactly(
                        "The backlog has 60,000 orders, and its limit is 100,000.",
                        "The feed is off in 1 of 1,000 shards.");
    }

    @Test
    void aNodeWhoseMapLacksAShardGivesNoAllClear() {
        assertThat(judge((_, health) -> health.setKnownShards(NODES + 1)).getFindingsList())
                .map(Finding::getKind)
                .containsExactly("map_outdated");
    }

    @Test
    void whatAnEarlierReleaseDoesReportIsStillJudgedAndADrainedNodeIsNotExpected() {
        List<Topology.Node> nodes = List.of(
                new Topology.Node(0, "", "", "", Topology.State.ACTIVE),
                new Topology.Node(1, "", "", "", Topology.State.DRAINED));
        ClusterJudge judge = new ClusterJudge(new Topology(1, 0, nodes, List.of(group(0)), Topology.Splits.NONE), 1);
        NodeReport.Builder report = NodeReport.newBuilder().setArchiveTrouble("no folder");
        report.addReplicasBuilder()
                .setService("orders")
                .setLeader(0)
                .setReady(true)
                .setClosedReason("its folders are old");

        assertThat(judge.expectedNodes()).containsExactly(0);
        judge.take(0, Optional.of(report.build()));
        assertThat(judge.conclude().getFindingsList())
                .map(Finding::getKind)
                .contains("shard_closed", "archive_failing", "no_report");
    }

    private static ClusterHealth judge(BiConsumer<Integer, NodeHealth.Builder> change) {
        List<Topology.Node> nodes = IntStream.range(0, NODES)
                .mapToObj(id -> new Topology.Node(id, "", "", "", Topology.State.ACTIVE))
                .toList();
        List<Topology.Group> groups =
                IntStream.range(0, NODES).mapToObj(ClusterJudgeTest::group).toList();
        ClusterJudge judge = new ClusterJudge(new Topology(1, 0, nodes, groups, Topology.Splits.NONE), NODES);
        for (int node : judge.expectedNodes()) {
            NodeHealth.Builder health = NodeHealth.newBuilder();
            health.addGroupsBuilder().setService("orders").setShard(node);
            health.addOperationsBuilder()
                    .setProvider("payment")
                    .setOperation("refund")
                    .setNeeded(true)
                    .setCalls(100);
            change.accept(node, health);
            judge.take(
                    node, Optional.of(NodeReport.newBuilder().setHealth(health).build()));
        }
        return judge.conclude();
    }

    private static Topology.Group group(int shard) {
        return new Topology.Group("orders", shard, List.of(shard), List.of(shard), List.of(), false);
    }

    private static List<String> summaries(ClusterHealth report) {
        return report.getFindingsList().stream().map(Finding::getSummary).toList();
    }
}
