package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.api.OpenApi;
import larkspur.cli.Storefront.Basket;
import larkspur.health.Alarm;
import larkspur.transport.Headers;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** What other people's tools rely on, held against a real node that has been through an outage. */
@Execution(ExecutionMode.SAME_THREAD) // The tests share one cluster.
class ConventionsIT {
    private static final Path DEPLOY = Path.of("../deploy");
    private static final String ORDERS = "/v1/customers/{customer}/orders";
    private static final int STUCK = 40;
    /** Of PromQL's words, only the metrics here have an underscore and no bracket after them. */
    private static final Pattern SELECTOR =
            Pattern.compile("(?<![\\w\"$])([a-z]+_\\w+)\\b(?![(\"])(?:\\{((?:\"[^\"]*\"|[^\"}])*)})?");

    private static final Pattern MATCHER = Pattern.compile("(\\w+)=(~?)\"([^\"]*)\"");

    private static TestCluster cluster;
    private static HttpClient http;
    private static List<JsonNode> orders;
    private static List<JsonNode> outageLog;

    @BeforeAll
    static void goThroughAnOutage(@TempDir Path dir) throws Exception {
        cluster = TestCluster.up(
                dir, Map.of("LARKSPUR_LOG_FORMAT", "json"), "--tls", "--nodes=1", "--shards=1", "--retry-budget=3s");
        http = cluster.trust().blockingClient();
        Storefront shop = cluster.storefront(0);
        awaitMetric("larkspur_orders_accepted_total 0.0");
        int linesBefore = log().size();

        setFaults("[{\"fault\": \"refuse\"}]");
        orders = IntStream.range(0, STUCK)
                .mapToObj(_ -> shop.place("ada", Basket.PLAIN))
                .toList();
        orders.forEach(order -> shop.awaitField(order, "status", "stuck"));
        awaitMetric("larkspur_orders_accepted_total " + (double) STUCK);
        awaitLog("The {} provider is down for {}");
        setFaults("[]");
        awaitLog("The {} provider is back");
        outageLog = log().stream().skip(linesBefore).toList();
    }

    @AfterAll
    static void down() {
        cluster.close();
    }

    @Test
    void anOutageIsLoggedOnceAndNotForEachOrder() {
        assertThat(outageLog.stream()
                        .map(line -> line.path("level").asString() + " "
                                + line.path("formattedMessage").asString()))
                .hasSizeLessThan(STUCK / 4)
                .containsSubsequence(
                        "WARN The payment provider is down for [authorize]", "INFO The payment provider is back");
    }

    @Test
    void anUnknownLogFormatIsRefused() throws Exception {
        var command = Run.command("--version");
        command.environment().put("LARKSPUR_LOG_FORMAT", "xml");

        Run.of(command, "").failedWith("LARKSPUR_LOG_FORMAT", "text or json");
    }

    @Test
    void answersAreAsTheDescriptionSays() throws Exception {
        for (String path : OpenApi.DOCUMENT.path("paths").propertyNames()) {
            if (!path.contains("{id}") && operation("GET", path).isObject()) {
                call("GET", path, "", "", 200);
            }
        }
        String letter = call("GET", "/v1/dead-letters", "", "", 200)
                .at("/dead_letters/0/id")
                .asString();
        call("GET", "/v1/dead-letters/{id}", letter, "", 200);
        call("POST", ORDERS, "", Basket.PLAIN.json(), 202);
        call("POST", ORDERS, "", "{}", 400);
        call("GET", ORDERS + "/{id}", id(0), "", 200);
        call("GET", ORDERS + "/{id}", "ord_unknown", "", 404);
        call("POST", ORDERS + "/{id}/replay", id(0), "", 202);
        call("POST", ORDERS + "/{id}/cancel", id(1), "", 202);
        call("POST", "/v1/nodes/{id}/drain", "0", "", 409);
        for (String jobs : List.of("/v1/replays", "/v1/cancellations")) {
            String job = call("POST", jobs, "", "{\"service\": \"stock\"}", 202)
                    .path("id")
                    .asString();
            call("GET", jobs + "/{id}", job, "", 200);
            call("POST", jobs + "/{id}/stop", job, "", 200);
            call("GET", jobs, "", "", 200);
        }
        call("GET", "/v1/actions", "", "", 200);
    }

    @Test
    void everySeriesThatAnAlertOrAPanelSelectsIsServed() throws Exception {
        List<String> queries = new ArrayList<>(
                Json.MAPPER.readTree(DEPLOY.resolve("dashboard.json")).findValuesAsString("expr"));
        Pattern.compile("(?s)expr:(.*?)\n +(?:for|labels):")
                .matcher(Files.readString(DEPLOY.resolve("alerts.yml")))
                .results()
                .forEach(rule -> queries.add(rule.group(1)));
        List<MatchResult> selectors = queries.stream()
                .flatMap(query -> SELECTOR.matcher(query).results())
                .toList();
        assertThat(selectors.stream().map(selector -> selector.group(1)))
                .contains("larkspur_loop_lag_seconds", "larkspur_health_age_seconds");

        awaitMetric("larkspur_health_judges_cluster 1.0");
        List<String> served = metrics().toList();
        for (MatchResult selector : selectors) {
            if (selector.group(1).equals("larkspur_health_finding")) {
                assertThat(kindsIn(selector)).as(selector.group()).allMatch(ConventionsIT::isKindOfFinding);
            } else {
                assertThat(served).as(selector.group()).anyMatch(line -> selects(selector, line));
            }
        }
        assertThat(served)
                .contains(
                        "larkspur_health_finding{kind=\"no_backup\",level=\"notice\",provider=\"\",subject=\"\"} 1.0");
    }

    /** A finding's series is served only while it lasts. */
    private static Stream<String> kindsIn(MatchResult selector) {
        return MATCHER.matcher(String.valueOf(selector.group(2)))
                .results()
                .filter(label -> label.group(1).equals("kind"))
                .flatMap(label -> Stream.of(label.group(3).split("\\|")));
    }

    private static boolean isKindOfFinding(String kind) {
        return Stream.of(Alarm.values()).anyMatch(alarm -> alarm.kind().equals(kind));
    }

    private static void setFaults(String rules) throws Exception {
        var request = HttpRequest.newBuilder(cluster.payment().url().resolve("/sim/faults"))
                .PUT(BodyPublishers.ofString(rules));
        assertThat(http.send(request.build(), BodyHandlers.discarding()).statusCode())
                .isEqualTo(200);
    }

    private static void awaitMetric(String line) {
        await().atMost(Run.PATIENCE).until(() -> metrics().anyMatch(line::equals));
    }

    /** Prometheus adds the job, and a status is served only once it has been answered. */
    private static boolean selects(MatchResult selector, String line) {
        return line.matches(selector.group(1) + "[{ ].*")
                && MATCHER.matcher(String.valueOf(selector.group(2)))
                        .results()
                        .filter(label -> !label.group(1).equals("job"))
                        .allMatch(label -> {
                            String value = label.group(2).isEmpty() ? Pattern.quote(label.group(3)) : label.group(3);
                            return line.matches(".*[{,]%s=\"(%s)\".*"
                                    .formatted(label.group(1), value.contains("503") ? "\\d+" : value));
                        });
    }

    private static Stream<String> metrics() throws Exception {
        return http.send(
                        HttpRequest.newBuilder(cluster.url(0).resolve("/metrics"))
                                .build(),
                        BodyHandlers.ofString())
                .body()
                .lines();
    }

    private static JsonNode call(String method, String template, String id, String body, int status) throws Exception {
        String key = method.equals("POST") && template.equals(ORDERS) ? "storefront_key" : "operator_key";
        var request = HttpRequest.newBuilder(cluster.url(0)
                        .resolve(template.replace("{customer}", "ada").replace("{id}", id)))
                .method(method, BodyPublishers.ofString(body))
                .header("Authorization", "Bearer " + cluster.file().path(key).asString())
                .header("Content-Type", "application/json")
                .header("Idempotency-Key", UUID.randomUUID().toString())
                .build();
        // A 503 is an answer like any other, but it decides nothing.
        HttpResponse answer = await().atMost(Run.PATIENCE)
                .until(
                        () -> {
                            var got = http.send(request, BodyHandlers.ofString());
                            var response = new HttpResponse(
                                    got.statusCode(), headers(got), got.body().getBytes(UTF_8));
                            OpenApi.check(operation(method, template), response);
                            return response;
                        },
                        response -> response.status() != 503);
        assertThat(answer.status())
                .as("%s %s: %s", method, template, answer.text())
                .isEqualTo(status);
        return answer.text().startsWith("{") ? Json.MAPPER.readTree(answer.body()) : Json.MAPPER.missingNode();
    }

    private static Headers headers(java.net.http.HttpResponse<?> answer) {
        return Headers.of(answer.headers().map().entrySet().stream()
                .flatMap(header -> Stream.of(header.getKey(), header.getValue().getFirst()))
                .toArray(String[]::new));
    }

    private static JsonNode operation(String method, String template) {
        return OpenApi.DOCUMENT.path("paths").path(template).path(method.toLowerCase(Locale.ROOT));
    }

    private static String id(int order) {
        return orders.get(order).path("id").asString();
    }

    private static void awaitLog(String template) {
        await().atMost(Run.PATIENCE)
                .until(() -> log().stream()
                        .anyMatch(line -> line.path("message").asString().equals(template)));
    }

    /** Every line must be JSON. */
    private static List<JsonNode> log() throws IOException {
        return Files.readAllLines(Path.of(cluster.node(0).path("log").asString())).stream()
                .map(Json.MAPPER::readTree)
                .toList();
    }
}
