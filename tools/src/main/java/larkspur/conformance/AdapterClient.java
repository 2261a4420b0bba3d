package larkspur.conformance;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.NettyLoop;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Blocking requests to an adapter, through the HTTP client that nodes use. Any thread may send them. */
final class AdapterClient {
    /** The default of a node's --call-timeout. */
    static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final int MOST_TRIES = 100;

    private final NettyLoop loop;
    private final HttpClient http;
    private final String key;

    /** @param key empty to send none */
    AdapterClient(NettyLoop loop, HttpClient http, String key) {
        this.loop = loop;
        this.http = http;
        this.key = key;
    }

    AdapterClient withKey(String other) {
        return new AdapterClient(loop, http, other);
    }

    Reply get(String target) {
        return send(HttpRequest.get(target, Headers.of("cache-control", "no-cache")));
    }

    /** Sends again while the adapter is busy, since a rate limit breaks no rule. */
    Reply send(HttpRequest request) {
        Reply reply = sendOnce(request, TIMEOUT);
        for (int tries = 1; tries < MOST_TRIES && reply.asksToWait(); tries++) {
            LockSupport.parkNanos(PAUSE.toNanos());
            reply = sendOnce(request, TIMEOUT);
        }
        return reply;
    }

    /** Hangs up after the timeout. */
    Reply sendOnce(HttpRequest request, Duration timeout) {
        Headers headers = key.isEmpty() ? request.headers() : request.headers().with("authorization", "Bearer " + key);
        HttpRequest keyed = HttpRequest.of(request.method(), request.target(), headers, request.body());
        CompletableFuture<HttpClient.Result> result = new CompletableFuture<>();
        loop.execute(() -> http.send(keyed, timeout, result::complete));
        return Reply.of(result.join());
    }

    static HttpRequest post(String route, Headers headers, JsonNode body) {
        return HttpRequest.post(
                "/v1/" + route,
                headers.with("content-type", "application/json"),
                JsonMapper.shared().writeValueAsBytes(body));
    }

    boolean declares(String ability) {
        return get("/v1/adapter").list("abilities", "GET /v1/adapter").stream()
                .anyMatch(name -> name.asString("").equals(ability));
    }
}
