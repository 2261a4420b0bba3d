package larkspur.verify;

import static larkspur.verify.Story.confirmed;
import static larkspur.verify.Story.pending;
import static larkspur.verify.Story.rejected;
import static larkspur.verify.Story.stuck;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import larkspur.load.history.FaultLog;
import larkspur.load.history.HistoryWriter;
import larkspur.load.history.Micros;
import larkspur.load.v1.ClockOffset;
import larkspur.load.v1.Run;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class VerifyCommandTest {
    private final FakeCluster cluster = new FakeCluster();
    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();

    @TempDir
    private Path dir;

    @BeforeEach
    void describeCluster() throws IOException {
        Files.writeString(dir.resolve("cluster.json"), """
                {"storefront_key":"key","operator_key":"key","payment_url":"%s","warehouse_url":"%s","nodes":[{"url":"%s"}]}
                """.formatted(
                FakeCluster.url(cluster.payment), FakeCluster.url(cluster.warehouse), FakeCluster.url(cluster.node)));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void resolvesUnknownOutcomesFindsOrdersPlacedByHandAndOnlyReads() throws IOException {
        record(Story.happy());
        record(new Story()
                .next("k2", "o2")
                .asking(place -> place.setPaymentToken("two"))
                .timeout(1_000)
                .served(1_100));
        cluster.calls.addAll(new Story()
                .next("", "o3")
                .served(2_000)
                .doctor("authorize", call -> call.setCustomer("bob"))
                .doctor("reserve", call -> call.setCustomer("bob"))
                .doctor("book", call -> call.setCustomer("bob"))
                .doctor("capture", call -> call.setCustomer("bob"))
                .calls);
        cluster.orders.addAll(List.of(
                confirmed().setId("o3").setCustomer("bob").build(),
                BrokenPromisesTest.second().build(),
                confirmed().build()));

        assertThat(verify()).as("%s%s", out, err).isZero();
        assertThat(out.toString())
                .contains("Orders in 2 histories: 2 (2 confirmed)", "unknown outcome: 1", "by hand: 1 (1 confirmed)")
                .containsPattern("P3 +holds +Never charged twice +3 orders")
                .containsPattern("P12 +no evidence +Stuck means uncharged +0 stuck sightings")
                .containsPattern("P24 +not judged")
                .endsWith("PASS: every judged promise holds\n");
        assertThat(cluster.methods).containsExactly("GET");
        try (Stream<Path> left = Files.list(dir.resolve("histories"))) {
            assertThat(left).hasSize(2);
        }
    }

    @Test
    void waitsForTheOrderAndThenForAnUndoThatOnlyTheLedgerShows() throws IOException {
        record(Story.accepted()
                .did(100, "authorize")
                .did(200, "reserve")
                .got(300, "book", "undeliverable")
                .did(400, "void"));
        cluster.orders.add(pending().setVersion(2).setReason("delayed").build());
        cluster.after.put(
                "/orders/o1",
                () -> cluster.orders.set(0, rejected("undeliverable").build()));
        cluster.after.put("?order=o1", () -> cluster.calls.addAll(new Story().did(500, "release").calls));

        assertThat(verify()).as("%s%s", out, err).isZero();
        assertThat(cluster.after).isEmpty();
    }

    @Test
    void waitsForAnOrderToShowThatTheBankHasSentItsRefundBack() throws IOException {
        record(ReturnedRefundsTest.refunded());
        cluster.returned.addAll(List.of("ref_of_another_cluster", "ref_1"));
        cluster.orders.add(ReturnedRefundsTest.showing(51, "refunded").build());
        cluster.after.put(
                "?order=o1",
                () -> cluster.orders.set(
                        0, ReturnedRefundsTest.showing(52, "failed").build()));

        assertThat(verify()).as("%s%s", out, err).isZero();
        assertThat(cluster.after).isEmpty();
    }

    @Test
    void reportsADoubleChargeToAScript() throws IOException {
        record(Story.happy().did(500, "capture"));
        cluster.orders.add(confirmed().build());

        assertThat(verify("--json")).isEqualTo(1);
        JsonNode verdict = JsonMapper.shared().readTree(out.toString());
        assertThat(verdict.get("ok").asBoolean()).isFalse();
        assertThat(verdict.get("promises")
                        .valueStream()
                        .filter(line -> line.get("result").asString().equals("broken")))
                .singleElement()
                .satisfies(line -> assertThat(line.toString()).contains("\"P3\"", "order o1 of alice: captured more"));
    }

    @Test
    void anUnknownChargeFails() throws IOException {
        record(Story.happy().read(130, Story.authorized().setVersion(3).setCharge("unknown")));
        cluster.orders.add(confirmed().build());

        assertThat(verify()).isEqualTo(1);
        assertThat(out.toString()).endsWith("FAIL: CONTRACT\n");
    }

    @Test
    void anOrderIsHeldToTheRetryBudgetThatItsLoadRecorded() throws IOException {
        record(Story.accepted().read(60_000, stuck()));
        cluster.orders.add(stuck().build());
        assertThat(verify("--allow-stuck")).as("%s%s", out, err).isZero();
        assertThat(out.toString()).contains("P11 was not judged for its orders");

        try (HistoryWriter history = new HistoryWriter(dir.resolve("histories"), Run.getDefaultInstance())) {
            history.add(RecordedFaultsTest.reading(0, 900, 1));
        }
        assertThat(verify("--allow-stuck", "--retry-budget", "60s")).isZero();
        assertThat(verify("--allow-stuck")).isEqualTo(1);
        assertThat(out.toString()).contains("stuck before its retry budget had passed");
    }

    @Test
    void aDelayIsJudgedOnlyByARecordOfFaults() throws IOException {
        FaultLog log = new FaultLog();
        Story story = Story.happy().read(50, pending().setVersion(2).setReason("delayed"));
        long now = Micros.now() + 2_000;
        story.history.replaceAll(exchange -> exchange.toBuilder()
                .setSentMicros(now)
                .setAnsweredMicros(now)
                .setOrders(0, exchange.getOrders(0).toBuilder().setAcceptedMicros(now / 1_000 * 1_000))
                .build());
        story.calls.replaceAll(call ->
                call.toBuilder().setReceivedMicros(now).setExecutedMicros(now).build());
        record(story);
        cluster.orders.add(confirmed().setAcceptedMicros(now).build());
        assertThat(verify()).as("%s%s", out, err).isZero();
        assertThat(out.toString()).contains("`delayed` was not judged");

        log.save(dir.resolve("histories"));
        assertThat(verify()).isEqualTo(1);
        assertThat(out.toString()).endsWith("FAIL: P10\n");
    }

    @Test
    void anOrderThatNoProviderHeardOfMayBeLostOnlyIfItsShardWasRecovered() throws IOException {
        record(Story.accepted());
        assertThat(verify()).isEqualTo(1);

        cluster.timeline = 1;
        assertThat(verify()).as("%s%s", out, err).isZero();
        assertThat(out.toString()).contains("1 lost_in_restore");
    }

    @Test
    void reportsALostOrder() throws IOException {
        record(Story.happy());

        assertThat(verify()).isEqualTo(1);
        assertThat(out.toString()).contains("1 missing").endsWith("FAIL: P1, P2, P7\n");
    }

    @Test
    void aStuckOrderPassesOnlyIfAllowed() throws IOException {
        record(Story.accepted());
        cluster.orders.add(stuck().build());

        assertThat(verify("--wait", "0s")).isEqualTo(1);
        assertThat(out.toString()).endsWith("FAIL: P14\n");
        assertThat(verify("--allow-stuck")).isZero();
    }

    @Test
    void failsWithNothingToCheck() throws IOException {
        assertThat(verify()).isEqualTo(1);
        assertThat(err.toString()).contains("No history in");
        record(new Story());
        assertThat(verify()).isEqualTo(1);
        assertThat(err.toString()).contains("hold no orders");
        assertThat(out.toString()).isEmpty();
    }

    @Test
    void judgesEachHistoryByItsOwnClock() throws IOException {
        record(Story.happy());
        try (HistoryWriter history = new HistoryWriter(dir.resolve("histories"), Run.getDefaultInstance())) {
            history.add(ClockOffset.newBuilder()
                    .setLeastMicros(149_900)
                    .setMostMicros(150_100)
                    .build());
            new Story().read(300, confirmed()).history.forEach(history::add);
        }
        cluster.orders.add(confirmed().build());

        assertThat(verify()).as("%s%s", out, err).isZero();
        assertThat(out.toString()).contains("to within 0.10 ms", "measured no clock");
    }

    @Test
    void failsWithoutTheCluster() throws IOException {
        record(Story.happy());
        assertThat(verify("--storefront-key", "wrong")).isEqualTo(1);
        assertThat(err.toString()).contains("does not take the storefront key");

        cluster.node.close();
        assertThat(verify("--json")).isEqualTo(1);
        assertThat(out.toString()).contains("\"ok\":false", "Can't reach the cluster");
    }

    private void record(Story story) throws IOException {
        try (HistoryWriter history = new HistoryWriter(
                dir.resolve("histories"),
                Run.newBuilder().setWorkloadName("test").build())) {
            story.history.forEach(history::add);
        }
        cluster.calls.addAll(story.calls);
    }

    private int verify(String... options) {
        return new CommandLine(new VerifyCommand())
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(Stream.concat(Stream.of("--dir", dir.toString()), Stream.of(options))
                        .toArray(String[]::new));
    }
}
