package larkspur.load;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import larkspur.load.history.History;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.Event;
import larkspur.load.v1.Exchange;
import larkspur.platform.Buckets;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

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
        assertThat(summary.latency().settleOverhead().count()).isEqualTo(500);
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
                        shop.target(dir), new Load.Options("plain", 200.0, Duration.ofMillis(500), 1L, Duration.ZERO))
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
            return key != null && seen.add(key) ? FakeShop.problem(503, "overloaded") : null;
        };

        Summary summary = run("plain", 200);

        assertThat(summary.accepted()).isEqualTo(100);
        assertThat(summary.failedTries()).containsEntry("overloaded", 100L);
        assertThat(exchanges().stream()
                        .filter(Exchange::hasPlace)
                        .collect(groupingBy(Exchange::getPlace))
                        .values())
                .hasSize(100)
                .allSatisfy(tries -> {
                    assertThat(tries).extracting(Exchange::getProblem).containsExactly("overloaded", "");
                    assertThat(tries.get(1).getNode()).isNotEqualTo(tries.get(0).getNode());
                    assertThat(tries.get(1).getDueMicros())
                            .isEqualTo(tries.get(0).getDueMicros());
                });
        assertThat(summary.latency().accept().p50Ms())
                .as("the pause before a resend counts")
                .isGreaterThanOrEqualTo(10);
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
                shop.target(dir), new Load.Options(workload, 100.0, Duration.ofHours(1), null, Duration.ofHours(1)));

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
        return new CommandLine(new LoadCommand())
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(Stream.concat(
                                Stream.of(
                                        "--dir", dir.toString(), "--workload=plain", "--rate=100", "--duration=100ms"),
                                Stream.of(flags))
                        .toArray(String[]::new));
    }

    private Summary run(String workload, double rate) {
        return new Load(
                        shop.target(dir),
                        new Load.Options(workload, rate, Duration.ofMillis(500), 1L, Duration.ofMinutes(1)))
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
        History history = history();
        List<Exchange> exchanges = new ArrayList<>();
        for (int partition = 0; partition < History.PARTITIONS; partition++) {
            history.read(partition, exchanges::add);
        }
        return exchanges;
    }
}
