package larkspur.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import larkspur.client.ApiRequests;
import larkspur.client.Router;
import larkspur.transport.HttpHandler;
import larkspur.transport.HttpResponse;
import larkspur.transport.HttpServer;
import larkspur.transport.NettyLoop;
import larkspur.transport.Trust;

/**
 * Runs the load's own code against a stand-in in this process until the JVM has compiled it. Without this a load is hundreds
 * of milliseconds late in its first seconds, and would report that as the cluster's latency. The cluster sees none of it.
 */
final class Rehearsal {
    private static final int RATE = 4_000;
    private static final Duration LONGEST = Duration.ofSeconds(4);
    private static final String ORDER = """
            {"id":"o1","customer":"c1","version":4,"status":"confirmed","step":"done","replays":0,"attempt":1,\
            "next_attempt_at":null,"reason":null,"hold":"held","charge":"charging","tracking_number":"t1","total":1999,\
            "currency":"USD","accepted_at":"2027-01-05T09:30:00.000Z","lines":[{"sku":"s1","quantity":1,"unit_price":1999}],\
            "ship_to":{"name":"Zoë","line1":"a","line2":"b","city":"c","region":"d","postal_code":"e","country":"US"},\
            "history":[{"step":"stock","outcome":"reserved","at":"2027-01-05T09:30:00.300Z"},\
            {"step":"shipping","outcome":"booked","at":"2027-01-05T09:30:00.400Z"}]}""";
    private static final byte[] ONE = ORDER.getBytes(UTF_8);
    private static final byte[] PAGE = ("{\"orders\":[" + ORDER + "],\"next_cursor\":null}").getBytes(UTF_8);

    private Rehearsal() {}

    /** A small run gets a small rehearsal. */
    static void run(long orders, long seed) {
        Duration length = Duration.ofMillis(Math.clamp(orders * 1_000 / RATE, 1, LONGEST.toMillis()));
        CompletableFuture<String> url = new CompletableFuture<>();
        HttpHandler standIn = exchange -> exchange.respond(HttpResponse.of(
                exchange.request().method().equals("POST") ? 202 : 200,
                "application/json",
                exchange.request().path().equals("/v1/topology")
                        ? map(url.join())
                        : exchange.request().query().isEmpty() ? ONE : PAGE));
        try (NettyLoop serving = new NettyLoop("load-stand-in");
                NettyLoop shopping = new NettyLoop("load-rehearsal");
                HttpServer server = HttpServer.start(
                        serving, new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 1 << 16, standIn)) {
            url.complete("http://127.0.0.1:" + server.address().getPort());
            ApiRequests api = new ApiRequests("rehearsal");
            try (Router router = Router.connect(shopping, List.of(URI.create(url.join())), Trust.SYSTEM, api)) {
                shop(new Lane(Part.WHOLE, shopping, router), api, length, seed);
            }
        }
    }

    private static void shop(Lane lane, ApiRequests api, Duration length, long seed) {
        Workload workload = WorkloadFile.read("flash", (double) RATE, length, List.of());
        RunClock clock = new RunClock();
        Stop stop = new Stop();
        CompletableFuture<Void> done = new Shoppers(
                        new Caller(
                                lane,
                                api,
                                api,
                                clock,
                                exchange -> {
                                    var _ = exchange.toByteArray();
                                },
                                new Meter(clock.micros())),
                        new Fates(clock, (_, _) -> {}, _ -> {}),
                        new Visits(workload, seed),
                        new Schedule(workload),
                        clock.micros(),
                        stop)
                .start();
        stop.sleep(TimeUnit.MICROSECONDS.convert(length));
        stop.request("over");
        done.join();
    }

    private static byte[] map(String url) {
        return ("{\"version\": 1, \"nodes\": [{\"url\": \"" + url
                        + "\"}], \"shards\": [{\"first_bucket\": 0, \"nodes\": [0]}]}")
                .getBytes(UTF_8);
    }
}
