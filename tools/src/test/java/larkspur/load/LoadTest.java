package larkspur.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import larkspur.load.history.History;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.Event;
import larkspur.load.v1.Exchange;
import larkspur.platform.Buckets;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The client rightly leaves a node that is silent for a second, as the shop can be beside other tests. */
@Isolated
class LoadTest {
    private final FakeShop shop = new FakeShop();
    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();

    @TempDir
    Path dir;

    @AfterEach
    void closeShop() {
        shop.close();
    }

    @Test
    void flashRecordsAllThatItSendsAndSees() throws IOException {
        Summary summary = run(file("{\"extends\": \"flash\", \"customers\": {\"count\": 20}}"), 1_000);

        assertThat(List.of(summary.offered(), summary.accepted(), summary.settled()))
                .containsOnly(500L);
        assertThat(shop.ordersByKey).hasSize(500);
        assertThat(summary.latency().get("settle_overhead").count()).isEqualTo(500);
        assertThat(shop.controls)
                .filteredOn(control -> control.matches("warehouse /sim/stock/SALE-.* \\{\"units\":11}"))
                .hasSize(3);
        assertThat(shop.controls)
                .filteredOn(control -> control.contains("\"authorize\":{\"p50\":400,\"p99\":2000}"))
                .hasSize(2);
        assertThat(shop.controls).noneMatch(control -> control.contains("/sim/faults"));

        List<Exchange> exchanges = exchanges();
        assertThat(exchanges)
                .allSatisfy(exchange -> assertThat(List.of(
                                exchange.getDueMicros(), exchange.getSentMicros(), exchange.getAnsweredMicros()))
                        .isSorted());
        assertThat(exchanges).filteredOn(Exchange::hasPlace).allSatisfy(exchange -> {
            assertThat(exchange.getOrders(0).getContentsDigest())
                    .isEqualTo(OrderJson.digest(exchange.getPlace().getContents()));
            assertThat(exchange.getNode().equals(owner(exchange)))
                    .isNotEqualTo(exchange.getPlace().getDuplicate());
        });
        assertThat(exchanges.stream().filter(Exchange::getReplayed).count())
                .isPositive()
                .isEqualTo(exchanges.stream()
                        .filter(exchange -> exchange.getPlace().getDuplicate())
                        .count());
        assertThat(exchanges)
                .filteredOn(exchange -> !exchange.hasPlace()
                        && !exchange.getRead().getSettling()
                        && exchange.getList().getCursor().isEmpty())
                .hasSize(1_500);
        assertThat(exchanges)
                .anyMatch(exchange -> !exchange.getList().getCursor().isEmpty() && exchange.getOrdersCount() > 0);
        assertThat(Files.readAllLines(history().folder().resolve("series.csv")).stream()
                        .skip(1)
                        .mapToInt(row -> Integer.parseInt(row.split(",", -1)[2]))
                        .sum())
                .isEqualTo(500);
    }

    @Test
    void theRetryBudgetIsRecordedBeforeTheFirstOrderAndAfterTheLast() throws IOException {
        run("plain", 200);

        var readings = history().budgetReadings();
        assertThat(readings).hasSize(2).allSatisfy(reading -> {
            assertThat(reading.getBudgetMicros()).isEqualTo(500_000);
            assertThat(reading.getSettingsNumber()).isEqualTo(3);
        });
        assertThat(exchanges())
                .allSatisfy(exchange -> assertThat(exchange.getSentMicros())
                        .isBetween(
                                readings.getFirst().getAtMicros(),
                                readings.getLast().getAtMicros()));
    }

    @Test
    void plainReadsOnlyAfterItsTimedPart() throws IOException {
        Summary summary = run("plain", 200);

        long ended = history().events().stream()
                .filter(event -> event.getKind() == Event.Kind.OFFER_ENDED)
                .findFirst()
                .orElseThrow()
                .getSentMicros();
        assertThat(exchanges())
                .filteredOn(exchange -> !exchange.hasPlace())
                .hasSize(100)
                .allMatch(read -> read.getSentMicros() >= ended);
        assertThat(summary.settled()).isEqualTo(100);
        assertThat(summary.readP99Ms()).isNull();
    }

    @Test
    void anOrderThatIsNeverSeenFinalHasNotSettled() {
        shop.statusOnceRead = "pending";

        Summary summary = new Load(
                        shop.target(dir),
                        new Load.Options(
                                "plain", 200.0, List.of(), Duration.ofMillis(500), 1L, Duration.ZERO, Part.WHOLE, null))
                .run(_ -> {});

        assertThat(summary.settled()).isZero();
        assertThat(summary.statuses()).isEqualTo(Map.of("pending", 100L));
        assertThat(summary.settleOverheadP99Ms()).isNull();
    }

    @Test
    void resendsUnderTheSameKeyThroughAnotherNode() throws IOException {
        Set<String> seen = new HashSet<>();
        shop.override = (_, request) -> {
            String key = request.headers().get("idempotency-key");
            return key != null && seen.add(key) ? FakeShop.problem(503, "unavailable") : null;
        };

        Summary summary = run("plain", 200);

        assertThat(summary.accepted()).isEqualTo(100);
        assertThat(summary.failedTries()).containsEntry("unavailable", 100L);
        assertThat(summary.retried()).isEqualTo(100);
        assertThat(summary.failedAfterOneRetry()).isZero();
        assertThat(summary.slowest().getFirst().tries()).isEqualTo(2);
        assertThat(summary.slowest().getFirst().ms())
                .isCloseTo(summary.latency().get("accept").maxMs(), withinPercentage(2));
        assertThat(exchanges().stream()
                        .filter(Exchange::hasPlace)
                        .collect(groupingBy(Exchange::getPlace))
                        .values())
                .hasSize(100)
                .allSatisfy(tries -> {
                    assertThat(tries).extracting(Exchange::getProblem).containsExactly("unavailable", "");
                    assertThat(tries.get(1).getNode()).isNotEqualTo(tries.get(0).getNode());
                    assertThat(tries.get(1).getDueMicros())
                            .isEqualTo(tries.get(0).getDueMicros());
                });
        assertThat(summary.latency().get("accept").p50Ms())
                .as("the pause before a resend counts")
                .isGreaterThanOrEqualTo(10);
    }

    @Test
    void readsAnOpenOrderAgainUntilItIsFinal() {
        Set<String> read = new HashSet<>();
        shop.override = (_, request) -> request.path().contains("/orders/") && read.add(request.path())
                ? HttpResponse.of(200, "application/json", "{}".getBytes(UTF_8))
                : null;

        assertThat(run("plain", 200).statuses()).isEqualTo(Map.of("confirmed", 100L));
    }

    @Test
    void anOrderThatTheClusterHasLostIsReadOnce() throws IOException {
        shop.override = (_, request) -> request.path().contains("/orders/") ? FakeShop.problem(404, "not_found") : null;

        assertThat(run("plain", 200).statuses()).isEqualTo(Map.of("missing", 100L));
        assertThat(exchanges()).filteredOn(Exchange::hasRead).hasSize(100);
    }

    @Test
    void aNodesClockDoesNotCountAsSettling() {
        shop.skew = Duration.ofHours(1);

        assertThat(run("plain", 200).latency().get("settle_overhead").maxMs()).isBetween(0.1, 600_000.0);
    }

    @Test
    void partsSendTheSaleThatOneLoadWouldAndAddUpToIt() throws IOException {
        String workload = file("""
                {"marks": [{"share": 0.1, "customer": "watched"}],
                 "timeline": [{"at": 0, "provider": "payment", "faults": [{"fault": "slow"}]}]}""");
        List<RateStep> steps = List.of(new RateStep(Duration.ofSeconds(1), 300));
        // Near enough to keep the test short, so a busy machine may have to try a later start.
        List<Summary> parts = List.of();
        for (int lead = 3; parts.isEmpty(); lead *= 2) {
            Instant start = Instant.now().plusSeconds(lead);
            parts = runTogether(
                    IntStream.rangeClosed(1, 3)
                            .mapToObj(number -> new Load.Options(
                                    workload,
                                    100.0,
                                    steps,
                                    Duration.ofSeconds(2),
                                    7L,
                                    Duration.ofMinutes(1),
                                    new Part(number, 3),
                                    start)),
                    lead);
        }

        Workload read = WorkloadFile.read(workload, 100.0, Duration.ofSeconds(2), steps);
        Visits whole = new Visits(read, 7);
        Schedule schedule = new Schedule(read);
        List<String> keys = new ArrayList<>();
        for (Summary part : parts) {
            History history = History.open(Path.of(part.run().history()));
            assertThat(exchanges(history)).isNotEmpty().allSatisfy(exchange -> {
                assertThat(history.part().has(exchange.getCustomer())).isTrue();
                assertThat(exchange.getNode())
                        .isEqualTo(shop.urls.get(history.part().number() - 1).toString());
            });
            assertThat(history.events().stream().anyMatch(event -> event.getKind() == Event.Kind.FAULTS))
                    .isEqualTo(history.part().number() == 1);
            exchanges(history).stream()
                    .filter(Exchange::hasPlace)
                    .forEach(place -> keys.add(place.getPlace().getKey()));
        }
        assertThat(keys)
                .containsExactlyInAnyOrderElementsOf(LongStream.range(0, 400)
                        .mapToObj(number -> whole.draw(number, schedule.dueMicros(number))
                                .place()
                                .getKey())
                        .toList());

        assertThat(merge(dir.toString())).isZero();
        JsonNode merged = JsonMapper.shared().readTree(out.toString());
        assertThat(List.of(
                        merged.get("settled").asInt(),
                        merged.at("/latency/accept/count").asInt()))
                .containsOnly(400);
        assertThat(merged.at("/latency/accept/max_ms").asDouble())
                .isEqualTo(parts.stream()
                        .mapToDouble(part -> part.latency().get("accept").maxMs())
                        .max()
                        .orElseThrow());
        assertThat(Files.readAllLines(dir.resolve("all.csv")).subList(1, 3))
                .extracting(row -> row.split(",", -1)[2])
                .containsExactly("100", "300");

        Map.of("--until=1", 100, "--from=1", 300).forEach((span, offered) -> {
            out.getBuffer().setLength(0);
            assertThat(merge(span, dir.toString())).isZero();
            assertThat(JsonMapper.shared()
                            .readTree(out.toString())
                            .get("offered")
                            .asInt())
                    .isEqualTo(offered);
        });

        assertThat(merge(parts.get(0).run().history(), parts.get(2).run().history()))
                .isOne();
        assertThat(err.toString()).contains("these are missing: [2]");
    }

    @Test
    void aPartNeedsAStartThatIsStillToCome() throws IOException {
        assertThat(command("--part=1/2")).isOne();
        assertThat(command("--part=1/2", "--start-at=2020-01-01 00:00:00+01:00"))
                .isOne();
        assertThat(command("--part=0/2")).isEqualTo(2);

        assertThat(err.toString()).containsSubsequence("the same --start-at", "too late", "Parts count from 1");
        assertThat(shop.ordersByKey).isEmpty();
    }

    @Test
    void goesAroundADeadNode() {
        shop.servers.getFirst().close();

        assertThat(run("plain", 200).settled()).isEqualTo(100);
    }

    @Test
    void aRefusalIsFinal() throws IOException {
        shop.override = (_, request) ->
                request.headers().get("idempotency-key") != null ? FakeShop.problem(503, "backlog_full") : null;

        Summary summary = run("plain", 200);

        assertThat(summary.refusedByCode()).isEqualTo(Map.of("backlog_full", 100L));
        assertThat(summary.accepted() + summary.unknown()).isZero();
        assertThat(exchanges()).hasSize(100);
    }

    @Test
    void aReplayThatTheClusterWouldRefuseEndsTheRunBeforeAnyOrder() throws IOException {
        shop.override = (_, request) ->
                request.path().equals("/v1/dead-letters") ? FakeShop.problem(400, "invalid_request") : null;
        String workload = file("{\"timeline\": [{\"at\": \"80%\", \"replay\": {\"service\": \"paiment\"}}]}");

        assertThatThrownBy(() -> run(workload, 200)).hasMessageContaining("paiment");
        assertThat(shop.controls).isEmpty();
    }

    @Test
    void playsTheTimelineAndTakesItBack() throws IOException {
        Summary summary = run(file("""
                {"timeline": [
                  {"at": "80%", "replay": {"service": "payment"}},
                  {"at": "100ms", "provider": "payment", "faults": [{"fault": "refuse"}]},
                  {"at": "50%", "rate": "200%"},
                  {"at": "60%", "provider": "warehouse", "settings": {"capacity": 5}}]}"""), 200);

        assertThat(summary.offered()).isEqualTo(150);
        assertThat(shop.controls.subList(2, shop.controls.size()))
                .containsExactly(
                        "payment /sim/faults [{\"fault\":\"refuse\"}]",
                        "warehouse /sim/settings {\"capacity\":5}",
                        "cluster /v1/replays {\"service\":\"payment\"}",
                        "payment /sim/faults []",
                        "warehouse /sim/settings {\"capacity\":null}");
        assertThat(history().events())
                .extracting(event -> event.getKind().name())
                .containsExactly(
                        "SETTINGS",
                        "SETTINGS",
                        "OFFER_BEGAN",
                        "FAULTS",
                        "RATE",
                        "SETTINGS",
                        "REPLAY",
                        "OFFER_ENDED",
                        "FAULTS",
                        "SETTINGS",
                        "FINISHED");
    }

    @Test
    void aStoppedRunClearsItsFaultsAndCompletesItsHistory() throws IOException {
        String workload =
                file("{\"timeline\": [{\"at\": 0, \"provider\": \"payment\", \"faults\": [{\"fault\": \"hang\"}]}]}");
        Load load = new Load(
                shop.target(dir),
                new Load.Options(
                        workload, 100.0, List.of(), Duration.ofHours(1), null, Duration.ofHours(1), Part.WHOLE, null));

        Summary summary = load.run(_ -> {
            if (shop.controls.getLast().contains("hang")) {
                load.stop();
            }
        });

        assertThat(summary.run().stopped()).isEqualTo("Interrupted");
        assertThat(shop.controls).endsWith("payment /sim/faults []");
        assertThat(history().finished()).isTrue();
        assertThat(exchanges()).hasSameSizeAs(shop.ordersByKey.values());
    }

    @Test
    void theCommandEndsWithTheContractsLineAndUsesNewKeysEachTime() throws IOException {
        assertThat(command()).isZero();
        assertThat(command()).isZero();

        JsonNode last =
                JsonMapper.shared().readTree(out.toString().lines().toList().getLast());
        assertThat(last.propertyNames())
                .startsWith(
                        "accepted", "settled", "accept_p99_ms", "read_p99_ms", "list_p99_ms", "settle_overhead_p99_ms");
        assertThat(last.get("settled").asInt()).isEqualTo(10);
        assertThat(shop.ordersByKey).hasSize(20);
        assertThat(History.all(dir.resolve("histories"))).hasSize(2);
    }

    @Test
    void theCommandFailsOnAWrongKeyOrAMissingServer() throws IOException {
        assertThat(command("--storefront-key", "secret-1")).isOne();
        assertThat(command("--operator-key", "secret-2")).isOne();
        shop.servers.getLast().close();
        assertThat(command()).isOne();
        shop.servers.subList(0, FakeShop.NODES).forEach(server -> server.close());
        assertThat(command()).isOne();

        assertThat(err.toString())
                .containsSubsequence(
                        "the storefront key",
                        "the operator key",
                        "The warehouse simulator at",
                        "Can't reach the cluster")
                .doesNotContain("secret");
        assertThat(out.toString()).isEmpty();
        assertThat(shop.ordersByKey).isEmpty();
    }

    /** Empty if one of them was not ready in time. */
    private List<Summary> runTogether(Stream<Load.Options> parts, int folder) {
        List<CompletableFuture<Summary>> runs = parts.map(options -> CompletableFuture.supplyAsync(
                        () -> new Load(shop.target(dir.resolve("try-" + folder)), options).run(_ -> {}),
                        Thread::startVirtualThread))
                .toList();
        List<Summary> summaries = new ArrayList<>();
        for (CompletableFuture<Summary> run : runs) {
            try {
                summaries.add(run.join());
            } catch (CompletionException e) {
                assertThat(e).hasMessageContaining("too late");
            }
        }
        return summaries.size() == runs.size() ? summaries : List.of();
    }

    private int merge(String... paths) {
        return execute(Stream.concat(Stream.of("merge", "--series=" + dir.resolve("all.csv")), Stream.of(paths)));
    }

    private int execute(Stream<String> arguments) {
        return new CommandLine(new LoadCommand())
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(arguments.toArray(String[]::new));
    }

    private int command(String... flags) throws IOException {
        Target target = shop.target(dir);
        Files.writeString(
                dir.resolve("cluster.json"),
                JsonMapper.shared()
                        .writeValueAsString(Map.of(
                                "storefront_key", target.storefrontKey(),
                                "operator_key", target.operatorKey(),
                                "payment_url", target.paymentUrl(),
                                "warehouse_url", target.warehouseUrl(),
                                "nodes",
                                        target.nodes().stream()
                                                .map(url -> Map.of("url", url, "pid", 1))
                                                .toList())));
        return execute(Stream.concat(
                Stream.of("--dir", dir.toString(), "--workload=plain", "--rate=100", "--duration=100ms"),
                Stream.of(flags)));
    }

    private Summary run(String workload, double rate) {
        return new Load(
                        shop.target(dir),
                        new Load.Options(
                                workload,
                                rate,
                                List.of(),
                                Duration.ofMillis(500),
                                1L,
                                Duration.ofMinutes(1),
                                Part.WHOLE,
                                null))
                .run(_ -> {});
    }

    private String file(String json) throws IOException {
        return Files.writeString(dir.resolve("workload.json"), json).toString();
    }

    private String owner(Exchange exchange) {
        return shop.urls
                .get(Buckets.shardOf(Buckets.of(exchange.getCustomer()), FakeShop.NODES))
                .toString();
    }

    private History history() throws IOException {
        return History.all(dir).getFirst();
    }

    private List<Exchange> exchanges() throws IOException {
        return exchanges(history());
    }

    private static List<Exchange> exchanges(History history) throws IOException {
        List<Exchange> exchanges = new ArrayList<>();
        for (int partition = 0; partition < History.PARTITIONS; partition++) {
            history.read(partition, exchanges::add);
        }
        return exchanges;
    }
}
