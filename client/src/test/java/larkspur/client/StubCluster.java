package larkspur.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import larkspur.transport.Exchange;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.HttpServer;
import larkspur.transport.NettyLoop;
import tools.jackson.databind.json.JsonMapper;

/** Four nodes on real sockets, with two shards whose map and answers a test sets. */
final class StubCluster implements AutoCloseable {
    /** Their buckets lie in the first shard and in the second. */
    static final String FIRST = "dave";

    static final String SECOND = "alice";

    record Seen(int node, HttpRequest request) {}

    final List<HttpServer> servers;
    final List<URI> urls;
    /** Requests about orders. */
    final List<Seen> seen = new CopyOnWriteArrayList<>();

    final AtomicInteger mapsAsked = new AtomicInteger();
    volatile int listedNodes = 3;
    volatile int version = 14;
    /** Whether all but the last node are silent, as if a firewall let only a load balancer through. */
    volatile boolean firewalled;

    volatile List<List<Integer>> shards = List.of(List.of(0, 1, 2), List.of(1, 2, 0));
    /** This node answers nothing, as if it had lost power. */
    volatile int silent = -1;
    /** This node answers late, and fails its health check. */
    volatile int remote = -1;
    /** Null leaves the request unanswered. */
    volatile Function<Seen, HttpResponse> answer = _ -> order(202, 1, "pending");

    volatile Duration delay = Duration.ZERO;

    private final NettyLoop loop = new NettyLoop("stub-cluster");

    StubCluster() {
        InetSocketAddress any = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
        servers = IntStream.range(0, 4)
                .mapToObj(node -> HttpServer.start(loop, any, 1 << 16, exchange -> serve(node, exchange)))
                .toList();
        urls = servers.stream()
                .map(server -> URI.create("http://127.0.0.1:" + server.address().getPort()))
                .toList();
    }

    static HttpResponse order(int status, int version, String word) {
        return HttpResponse.of(
                status, "application/json", """
                {"id": "o1", "customer": "dave", "version": %d, "status": "%s", "step": "payment", "replays": 0, "attempt": 1,
                 "reason": null, "hold": "unknown", "charge": "uncharged", "total": 1, "added_later": {}}""".formatted(version, word).getBytes(UTF_8));
    }

    static HttpResponse problem(int status, String code) {
        return HttpResponse.of(
                status,
                "application/problem+json",
                json(status, Map.of("code", code)).body());
    }

    /** Returns once the node has closed its last connection. */
    void drain(int node) {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        loop.execute(() -> servers.get(node).drain(() -> done.complete(true)));
        done.join();
    }

    List<Integer> nodesSeen() {
        return seen.stream().map(Seen::node).toList();
    }

    private void serve(int node, Exchange exchange) {
        HttpRequest request = exchange.request();
        Seen one = new Seen(node, request);
        boolean aboutOrders = request.path().startsWith("/v1/customers/");
        if (aboutOrders) {
            seen.add(one);
        }
        HttpResponse response =
                node == silent || (firewalled && node < 3) ? null : aboutOrders ? answer.apply(one) : describe(request);
        if (node == remote && request.path().equals("/healthz")) {
            exchange.respond(problem(503, "unavailable"));
        } else if (node == remote && response != null) {
            loop.schedule(Duration.ofMillis(200), () -> exchange.respond(response));
        } else if (response != null) {
            loop.schedule(aboutOrders ? delay : Duration.ZERO, () -> exchange.respond(response));
        }
    }

    private HttpResponse describe(HttpRequest request) {
        if (request.path().equals("/healthz")) {
            return json(200, Map.of());
        }
        if (!"Bearer shop".equals(request.headers().get("authorization"))) {
            return problem(401, "unauthorized");
        }
        mapsAsked.incrementAndGet();
        return json(
                200,
                Map.of(
                        "version",
                        version,
                        "nodes",
                        urls.stream()
                                .limit(listedNodes)
                                .map(url -> Map.of("url", url))
                                .toList(),
                        "shards",
                        List.of(
                                Map.of("first_bucket", 0, "nodes", shards.get(0)),
                                Map.of("first_bucket", 32_768, "nodes", shards.get(1)))));
    }

    private static HttpResponse json(int status, Object body) {
        return HttpResponse.of(status, "application/json", JsonMapper.shared().writeValueAsBytes(body));
    }

    @Override
    public void close() {
        servers.forEach(HttpServer::close);
        loop.close();
    }
}
