package larkspur.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.Reply;
import larkspur.transport.Http2Client;
import larkspur.transport.HttpHandler;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.HttpServer;
import larkspur.transport.NettyLoop;

/** Prints the CPU time that one HTTP/2 request costs each loop, over loopback. A measurement, not a test: run its main. */
final class RequestCost {
    private static final Duration ROUND = Duration.ofSeconds(4);
    private static final byte[] BODY = Rig.ORDER.getBytes(UTF_8);
    private static final HttpRequest PLACE = HttpRequest.post(Rig.ORDERS, Rig.PLACING, BODY);
    private static final HttpRequest READ = HttpRequest.get(Rig.ORDERS + "/o1", Rig.STOREFRONT);
    private static final HttpResponse ANSWER = HttpResponse.of(200, "application/json", BODY);

    private final Http2Client client;
    private final HttpRequest request;
    private final Duration timeout;
    private long ended;
    private long unanswered;
    private boolean stopped;

    private RequestCost(Http2Client client, HttpRequest request, Duration timeout) {
        this.client = client;
        this.request = request;
        this.timeout = timeout;
    }

    static void main() throws InterruptedException {
        Duration minute = Duration.ofMinutes(1);
        measure("transport only", 500, PLACE, minute, _ -> exchange -> exchange.respond(ANSWER));
        measure("transport only", 1, PLACE, minute, _ -> exchange -> exchange.respond(ANSWER));
        measure(
                "answers after 0 to 2 s",
                75_000,
                PLACE,
                minute,
                loop -> exchange -> loop.schedule(
                        Duration.ofMillis(ThreadLocalRandom.current().nextLong(2000)), () -> exchange.respond(ANSWER)));
        measure("all time out after 1 s", 75_000, PLACE, Duration.ofSeconds(1), _ -> _ -> {});
        measure("API, place", 500, PLACE, minute, RequestCost::api);
        measure("API, read", 500, READ, minute, RequestCost::api);
        measure(
                "API, read with a token",
                500,
                HttpRequest.get(READ.path(), TokensTest.bearerFor("alice")),
                minute,
                RequestCost::api);
    }

    private static HttpHandler api(NettyLoop loop) {
        FakeCluster cluster = new FakeCluster(loop);
        PlaceOrder placed = new OrderInput(new Features(() -> 6))
                .read(new JsonInput(BODY))
                .setCustomer("alice")
                .build();
        Cluster.Outcome answer = FakeCluster.answer(Reply.newBuilder().setOrder(FakeCluster.order(placed)));
        cluster.shards = (_, _) -> {
            cluster.asked.clear();
            return answer;
        };
        return Rig.newApi(loop, cluster);
    }

    private static void measure(
            String name, int inFlight, HttpRequest request, Duration timeout, Function<NettyLoop, HttpHandler> handler)
            throws InterruptedException {
        InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (NettyLoop serving = new NettyLoop("server");
                NettyLoop calling = new NettyLoop("client");
                HttpServer server = HttpServer.start(serving, anyPort, HttpApi.MAX_BODY_BYTES, handler.apply(serving));
                Http2Client client = new Http2Client(
                        calling,
                        URI.create("http://127.0.0.1:" + server.address().getPort()))) {
            RequestCost run = new RequestCost(client, request, timeout);
            for (int i = 0; i < inFlight; i++) {
                calling.execute(run::next);
            }
            Thread.sleep(ROUND);
            for (int round = 0; round < 3; round++) {
                long serverNanos = -cpuNanos(serving);
                long clientNanos = -cpuNanos(calling);
                long count = -calling.call(() -> run.ended);
                Thread.sleep(ROUND);
                serverNanos += cpuNanos(serving);
                clientNanos += cpuNanos(calling);
                count += calling.call(() -> run.ended);
                System.out.printf(
                        "%-24s %6d in flight %8d/s  server %6.1f us  client %6.1f us  unanswered so far %d%n",
                        name,
                        inFlight,
                        count / ROUND.toSeconds(),
                        serverNanos / 1e3 / count,
                        clientNanos / 1e3 / count,
                        calling.call(() -> run.unanswered));
            }
            calling.call(() -> run.stopped = true);
        }
    }

    private static long cpuNanos(NettyLoop loop) {
        return loop.call(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
    }

    private void next() {
        client.send(request, timeout, result -> {
            ended++;
            unanswered += result instanceof HttpResponse response && response.status() < 300 ? 0 : 1;
            if (!stopped) {
                next();
            }
        });
    }
}
