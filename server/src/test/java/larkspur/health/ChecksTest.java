package larkspur.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.api.RecentLatency;
import larkspur.api.v1.NodeReport;
import larkspur.engine.calls.OldestWork;
import larkspur.events.v1.Reason;
import larkspur.intake.v1.Reply;
import larkspur.testkit.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a node finds in states that a running cluster is seldom in. */
class ChecksTest {
    @ParameterizedTest
    @EnumSource
    void everyKindLeadsToAHeadingOfTheManual(Alarm alarm) throws IOException {
        String[] place = alarm.runbook().split("#", 2);

        assertThat(Files.readAllLines(Path.of("../docs", place[0])))
                .filteredOn(line -> line.startsWith("#"))
                .map(line ->
                        line.replaceAll("^#+ |[^\\w -]", "").replace(' ', '-').toLowerCase(Locale.ROOT))
                .contains(place[1]);
    }

    @Test
    void eachTroubleOfANodeIsAFindingWithItsCause() {
        assertThat(ofNode(_ -> {})).isEmpty();
        assertThat(ofNode(report -> report.getBackupBuilder().setTrouble("no folder")))
                .containsPattern("backup has failed.*no folder");
        assertThat(ofNode(report -> report.getBackupBuilder().setLagMillis(45_000)))
                .contains("45 s behind");
        assertThat(ofNode(report -> report.getBackupBuilder().setGroupsWithoutBase(2)))
                .contains("no current base of 2 groups");
        assertThat(ofNode(report -> report.setArchiveTrouble("its cause"))).contains("its cause");
        assertThat(ofNode(report -> report.setVersionMismatch("its cause"))).contains("its cause");
        assertThat(ofNode(report ->
                        report.addGatesBuilder().setProvider("payment").setCallsPerSecond(7)))
                .contains("The payment provider gets only so many calls.");
        assertThat(found(findings -> NodeChecks.judgePurge(1.1, findings))).contains("erased data");
    }

    @Test
    void aReplicaIsDamagedWaitsCatchesUpOrHasNoLeader() {
        assertThat(ofNode(report -> report.addReplicasBuilder().setDamaged(true)))
                .contains("Damaged rows");
        assertThat(ofNode(report -> report.addReplicasBuilder().addWaitingFor(4)))
                .contains("waits for nodes [4]");
        assertThat(ofNode(report -> report.addReplicasBuilder().addWaitingFor(4).setLeader(0)))
                .contains("catch up");
        assertThat(ofNode(report -> report.addReplicasBuilder().setReady(true))).contains("No leader");
        assertThat(ofNode(report -> report.addReplicasBuilder().setReady(true).setLedLately(true)))
                .isEmpty();
    }

    @Test
    void oneNodesReasonForNotBeingReadyDoesNotHideAnothers() {
        String text = found(findings -> Stream.of("No map.", "No map.", "One peer.")
                .forEach(doubt -> NodeChecks.judge(healthy().setDoubt(doubt).build(), findings)));

        assertThat(text).containsOnlyOnce("No map.").contains("One peer.");
    }

    @Test
    void closedShardsAndMissingFencesNameTheWayOut() {
        NodeReport.Replica leader = NodeReport.Replica.newBuilder()
                .setClosedReason("its folders are old")
                .addAllAwaitedFences(List.of("payment-r0", "warehouse-r1"))
                .addLostFences("payment-r0")
                .build();

        assertThat(found(findings -> GroupChecks.judgeState(leader, findings)))
                .containsPattern("its folders are old.*larkspur recover")
                .contains("payment-r0 has lost the fence", "warehouse-r1 has not taken the fence")
                .doesNotContain("payment-r0 has not taken");
    }

    @Test
    void eachTroubleOfAShardIsAFinding() {
        assertThat(ofShard(false, _ -> {})).isEmpty();
        assertThat(ofShard(false, reply -> reply.getFeedBacklogBuilder().setOn(true)))
                .contains("no brokers");
        assertThat(ofShard(
                        false,
                        reply -> reply.getFeedBacklogBuilder().setEvents(500).setLagMillis(90_000)))
                .contains("The feed is 90 s behind, with 500 events to send.");
        assertThat(ofShard(false, reply -> reply.getBacklogBuilder().setShardsBacklogFull(1)))
                .contains("backlog_full");
        assertThat(ofShard(false, reply -> reply.setOldestPendingMillis(20_000)))
                .contains("pending order has waited 20 s");
        assertThat(ofShard(
                        false,
                        reply -> reply.setOldestErasureMillis(
                                Duration.ofHours(25).toMillis())))
                .contains("An erasure has waited 25 hours");
        assertThat(ofShard(false, reply -> reply.setLacksArchive(true))).contains("archive=PLACE");
        assertThat(ofShard(true, reply -> reply.setLacksArchive(true))).contains("Never give it");
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "UNRECOGNIZED")
    void aDeadLetterOfAnyReasonIsAFinding(Reason reason) {
        assertThat(ofShard(
                        false,
                        reply -> reply.getLetterCausesBuilder()
                                .addCausesBuilder()
                                .setReason(reason)
                                .setCount(1)))
                .contains("1 dead letter (" + reason.name().toLowerCase(Locale.ROOT));
    }

    @Test
    void onlyARefundMayStayPendingAtTheProvider() {
        List<OldestWork> work = Stream.of("refund", "capture")
                .map(kind ->
                        new OldestWork(kind, false, true, Duration.ofDays(3).toMillis(), ""))
                .toList();

        assertThat(found(findings -> GroupChecks.judgeWork(work, findings)))
                .isEqualTo("The oldest capture has waited 3 days.");
    }

    @Test
    void slowAcceptsAndOrdersThatAreTurnedAwayAreFindings() {
        NodeReport report = NodeReport.newBuilder()
                .setAcceptLatency(latency(90, Duration.ofMillis(750)).encode(0))
                .setTurnedAwayLatency(latency(10, Duration.ZERO).encode(0))
                .build();

        assertThat(found(findings -> new LatencyCheck(new Simulation(1).loop()).look(report, findings)))
                .contains("One order in a hundred takes 7", "10 of 100 orders got a 503");
    }

    @Test
    void aCheckThatThrowsIsAFinding() {
        assertThat(found(findings -> findings.run(() -> {
                    throw new IllegalStateException("unreadable");
                })))
                .contains("is unknown", "unreadable");
    }

    private static RecentLatency latency(int requests, Duration each) {
        RecentLatency latency = new RecentLatency(5);
        for (int count = 0; count < requests; count++) {
            latency.recordByStart(0, each.toNanos());
        }
        return latency;
    }

    private static NodeReport.Builder healthy() {
        return NodeReport.newBuilder()
                .setFeedTrouble("no brokers")
                .setBackup(NodeReport.Backup.newBuilder().setStore("/backup").setLagMillis(900));
    }

    private static String ofNode(Consumer<NodeReport.Builder> change) {
        NodeReport.Builder report = healthy();
        change.accept(report);
        return found(findings -> NodeChecks.judge(report.build(), findings));
    }

    private static String ofShard(boolean detached, Consumer<Reply.Builder> change) {
        Reply.Builder reply = Reply.newBuilder();
        change.accept(reply);
        return found(findings ->
                GroupChecks.judgeShard(reply.build(), healthy().build(), Duration.ofDays(1), detached, findings));
    }

    private static String found(Consumer<Findings> check) {
        Findings findings = new Findings();
        check.accept(findings);
        MergedFindings merged = new MergedFindings();
        findings.found().forEach(finding -> merged.add(finding.build()));
        return String.join(
                "\n",
                merged.worstFirst().stream()
                        .map(finding -> (finding.getSummary() + " " + finding.getDetail()).strip())
                        .toList());
    }
}
