package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import javax.net.ssl.SSLHandshakeException;
import larkspur.archive.StoreProbe;
import larkspur.client.IdempotencyKeys;
import larkspur.transport.TlsTrouble;
import larkspur.transport.Trust;
import larkspur.transport.Urls;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** The operator's HTTP client. Every node answers every request, so it goes on to the next when one can't. */
final class Api {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    /** A node tries a new store out before it answers, and its refusal must not come too late. */
    private static final Duration PATCH_TIMEOUT = TIMEOUT.plus(StoreProbe.LONGEST_TRIAL);

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
    /** Longer than an election, during which a shard answers 503. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);
    /** A node's own, and a proxy's that has lost its node. */
    private static final Set<Integer> UNDECIDED = Set.of(502, 503, 504);

    private static final String FENCING_TOKEN = "Fencing-Token";

    private final List<URI> nodes;
    private final String key;
    private final Trust trust;

    Api(List<URI> nodes, String key, Trust trust) {
        this.trust = trust;
        this.nodes = new ArrayList<>(nodes);
        this.key = key;
    }

    JsonNode get(String path) throws InterruptedException {
        return result(call("GET", path, "", () -> {}));
    }

    /** The JSON as it came, for a caller that would lose too much time in building its tree. */
    String getText(String path) throws InterruptedException {
        var answer = call("GET", path, "", () -> {});
        if (answer.statusCode() != 200 || !answer.body().startsWith("{")) {
            throw new Failure(problem(answer));
        }
        return answer.body();
    }

    /** Empty on a 404. */
    Optional<JsonNode> find(String path) throws InterruptedException {
        var answer = call("GET", path, "", () -> {});
        return answer.statusCode() == 404 ? Optional.empty() : Optional.of(result(answer));
    }

    JsonNode post(String path, String body) throws InterruptedException {
        return post(path, body, "The request may have been carried out all the same");
    }

    /** @param doubt is added to a failure if a try may have reached a node, and brought no decision back */
    JsonNode post(String path, String body, String doubt) throws InterruptedException {
        return change("POST", path, body, doubt);
    }

    JsonNode patch(String path, String body) throws InterruptedException {
        return change("PATCH", path, body, "The change may have been made all the same");
    }

    private JsonNode change(String method, String path, String body, String doubt) throws InterruptedException {
        var answerLost = new AtomicBoolean();
        try {
            return result(call(method, path, body, () -> answerLost.set(true)));
        } catch (KeysUnconfirmed e) {
            throw e;
        } catch (Failure e) {
            throw answerLost.get() ? new Failure(e.getMessage() + ". " + doubt) : e;
        }
    }

    JsonNode dryRun(String path, String body) throws InterruptedException {
        return result(call("POST", path + "?dry_run=true", body, () -> {}));
    }

    /** Text as one segment of a path, or one value in a query. */
    static String escape(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }

    /** Repeats the request while its outcome is undecided. One key covers the repeats, so they start one job. */
    private HttpResponse<String> call(String method, String path, String body, Runnable answerLost)
            throws InterruptedException {
        String idempotencyKey = IdempotencyKeys.next();
        var deadline = new Deadline(PATIENCE);
        while (true) {
            String trouble = "";
            boolean anyAnswered = false;
            for (int tried = 0; tried < nodes.size(); tried++, Collections.rotate(nodes, -1)) {
                URI node = nodes.getFirst();
                try {
                    var request = request(
                                    method,
                                    URI.create(node + path),
                                    body,
                                    method.equals("PATCH") ? PATCH_TIMEOUT : TIMEOUT)
                            .header("Idempotency-Key", idempotencyKey)
                            .header(FENCING_TOKEN, "0");
                    var answer = send(request);
                    // A repeat could only fail, if the request has replaced the key that it came with.
                    switch (answer.statusCode() == 503
                            ? json(answer).path("code").asString("")
                            : "") {
                        case KeysUnconfirmed.CODE -> throw new KeysUnconfirmed(problem(answer));
                        case "change_unrecorded" -> throw new Failure(problem(answer));
                        default -> {}
                    }
                    if (isUndecided(answer) || (answer.statusCode() >= 500 && !isProblem(json(answer)))) {
                        answerLost.run();
                    }
                    if (!isUndecided(answer)) {
                        return answer;
                    }
                    anyAnswered = true;
                    trouble = problem(answer)
                            + answer.headers()
                                    .firstValue("Location")
                                    .map(job -> ". See " + job)
                                    .orElse("");
                } catch (IOException e) {
                    if (mayHaveBeenSent(e)) {
                        answerLost.run();
                    }
                    trouble = anyAnswered ? trouble : "no node answers; the last tried, " + node + ", " + why(e);
                }
            }
            if (!anyAnswered || !deadline.pause()) {
                throw new Failure(trouble);
            }
        }
    }

    private static boolean isUndecided(HttpResponse<String> answer) {
        return UNDECIDED.contains(answer.statusCode())
                && !json(answer).path("code").asString("").equals("order_unknown");
    }

    /** A shard that may have refused this key, or has been recovered, decides only with the token that it then gives. */
    private HttpResponse<String> send(HttpRequest.Builder request) throws IOException, InterruptedException {
        var answer = trust.blockingClient().send(authorized(request), BodyHandlers.ofString());
        Optional<String> token = answer.headers().firstValue(FENCING_TOKEN);
        return answer.statusCode() == 409 && token.isPresent()
                ? trust.blockingClient()
                        .send(request.setHeader(FENCING_TOKEN, token.get()).build(), BodyHandlers.ofString())
                : answer;
    }

    /** Whether one read, with the key and with no retry, gives the expected answer. */
    boolean succeeds(URI url, Predicate<JsonNode> expected) {
        return peek(url).filter(expected).isPresent();
    }

    /** One read, with the key and with no retry. Empty unless it answers 200. */
    Optional<JsonNode> peek(URI url) {
        return probe(trust, authorized(request("GET", url, "", PROBE_TIMEOUT)), 200)
                .map(Api::json);
    }

    /** Whether this node answers, and does not know the key. */
    boolean isRefusedBy(URI node) {
        return probe(trust, authorized(request("GET", node.resolve("/v1/topology"), "", PROBE_TIMEOUT)), 401)
                .isPresent();
    }

    /** Whether a read that needs no key answers 200. */
    boolean answersOk(URI url) {
        return isOk(url, trust);
    }

    static boolean isOk(URI url) {
        return isOk(url, Trust.SYSTEM);
    }

    static boolean isOk(URI url, Trust trust) {
        return probe(trust, request("GET", url, "", PROBE_TIMEOUT).build(), 200).isPresent();
    }

    /** Sets one of a simulator's controls. */
    static void put(URI url, String body) throws IOException, InterruptedException {
        var answer = Trust.SYSTEM
                .blockingClient()
                .send(request("PUT", url, body, TIMEOUT).build(), BodyHandlers.ofString());
        if (answer.statusCode() / 100 != 2) {
            throw new Failure(problem(answer));
        }
    }

    private static Optional<HttpResponse<String>> probe(Trust trust, HttpRequest request, int status) {
        return trust.blockingClient()
                .sendAsync(request, BodyHandlers.ofString())
                .thenApply(answer -> Optional.of(answer).filter(_ -> answer.statusCode() == status))
                .exceptionally(_ -> Optional.empty())
                .join();
    }

    private HttpRequest authorized(HttpRequest.Builder request) {
        return request.header("Authorization", "Bearer " + key).build();
    }

    private static HttpRequest.Builder request(String method, URI url, String body, Duration timeout) {
        var request =
                HttpRequest.newBuilder(Urls.forJdk(url)).timeout(timeout).method(method, BodyPublishers.ofString(body));
        return body.isEmpty() ? request : request.header("Content-Type", "application/json");
    }

    private static JsonNode result(HttpResponse<String> answer) {
        JsonNode json = json(answer);
        if (answer.statusCode() / 100 != 2 || !json.isObject()) {
            throw new Failure(problem(answer));
        }
        return json;
    }

    private static String problem(HttpResponse<String> answer) {
        JsonNode problem = json(answer);
        return isProblem(problem)
                ? "%s (%d %s)"
                        .formatted(
                                problem.path("detail").asString(),
                                answer.statusCode(),
                                problem.path("code").asString())
                : "%s answered %d, and not as Larkspur does".formatted(answer.uri(), answer.statusCode());
    }

    private static boolean isProblem(JsonNode json) {
        return json.has("code") && json.has("detail");
    }

    private static boolean mayHaveBeenSent(IOException e) {
        return !(e instanceof ConnectException
                || e instanceof HttpConnectTimeoutException
                || e instanceof SSLHandshakeException);
    }

    private static JsonNode json(HttpResponse<String> answer) {
        try {
            return Json.MAPPER.readTree(answer.body());
        } catch (JacksonException _) {
            return MissingNode.getInstance();
        }
    }

    private static String why(IOException e) {
        return switch (e) {
            case ConnectException _ -> "can't be reached";
            case HttpTimeoutException _ -> "timed out";
            case IOException other ->
                TlsTrouble.of(other).map("failed: "::concat).orElse("failed with " + Larkspur.describe(other));
        };
    }
}
