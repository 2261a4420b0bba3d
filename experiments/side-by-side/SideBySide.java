import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import larkspur.transport.*;

/** Plays the sale's shoppers and providers to several lone nodes at once, and prints what an order costs each one's loop. Arguments: port, seconds, pids. */
public final class SideBySide {
    static final int ORDERS_IN_A_BEAT = Integer.getInteger("orders", 6), BEAT_MILLIS = 4;
    static final String JSON = "application/json";
    static final Headers KEY = Headers.of("authorization", "Bearer storefront-key-of-the-bench");
    static final Map<String, Map.Entry<String, Integer>> RESULTS_AND_MILLIS = Map.of(
            "/v1/authorize", Map.entry("authorized", 800), "/v1/reserve", Map.entry("reserved", 40),
            "/v1/book", Map.entry("booked", 240), "/v1/capture", Map.entry("captured", 300), "/v1/dispatch", Map.entry("dispatched", 1));
    static final String EXPIRY = Instant.now().plus(Duration.ofDays(7)).toString();
    static final NettyLoop loop = new NettyLoop("driver", Duration.ofMillis(BEAT_MILLIS));
    static final SplittableRandom random = new SplittableRandom(1);
    static final AtomicLong orders = new AtomicLong(), failures = new AtomicLong();

    public static void main(String[] args) throws Exception {
        int port = Integer.parseInt(args[0]);
        List<String> pids = List.of(args).subList(2, args.length);
        HttpServer.start(loop, new InetSocketAddress("127.0.0.1", port), 1 << 20, new Batches(SideBySide::provide));
        List<HttpClient> nodes = new ArrayList<>();
        pids.forEach(_ -> nodes.add(new Http2Client(loop, URI.create("http://127.0.0.1:" + (port + 1 + nodes.size())))));
        loop.schedule(Duration.ofSeconds(12), () -> beat(nodes, 0));
        long[] before = new long[pids.size()];
        for (int second = 0; second < Integer.parseInt(args[1]); second += 10) {
            Thread.sleep(10_000);
            long placed = orders.getAndSet(0);
            for (int i = 0; i < before.length; i++) {
                long now = loopNanos(pids.get(i));
                System.out.printf("%.1f  ", (now - before[i]) / 1e3 / placed);
                before[i] = now;
            }
            System.out.printf("us an order, at %d a second, %d failures%n", placed / 10, failures.getAndSet(0));
        }
        System.exit(0);
    }

    static long loopNanos(String pid) throws IOException {
        for (var task : Path.of("/proc", pid, "task").toFile().listFiles()) {
            if (Files.readString(task.toPath().resolve("comm")).startsWith("loop")) {
                return Long.parseLong(Files.readString(task.toPath().resolve("schedstat")).split(" ")[0]);
            }
        }
        return 0;
    }

    static void beat(List<HttpClient> nodes, int number) {
        loop.schedule(Duration.ofMillis(BEAT_MILLIS), () -> beat(nodes, number + 1));
        for (int i = 0; i < Math.min(ORDERS_IN_A_BEAT, 1 + number / 500); i++) {
            orders.incrementAndGet();
            String path = "/v1/customers/c-" + random.nextInt(40_000_000) + "/orders";
            StringJoiner lines = new StringJoiner(",");
            do {
                lines.add("{\"sku\":\"SKU-" + random.nextInt(1_000_000) + "\",\"quantity\":1,\"unit_price\":" + random.nextInt(1, 20_000) + "}");
            } while (random.nextBoolean());
            String body = "{\"lines\":[" + lines + "],\"currency\":\"USD\",\"payment_token\":\"tok_" + Long.toHexString(random.nextLong())
                    + "\",\"ship_to\":{\"name\":\"Shopper " + random.nextInt(1 << 24) + "\",\"line1\":\"" + random.nextInt(999)
                    + " High Street\",\"city\":\"Springfield\",\"postal_code\":\"12345\",\"country\":\"US\"}}";
            Headers headers = KEY.with("content-type", JSON).with("fencing-token", "0")
                    .with("idempotency-key", Long.toHexString(random.nextLong()) + Long.toHexString(random.nextLong()));
            int[] looks = random.ints(3, 0, 3000).toArray();
            for (HttpClient node : nodes) {
                send(node, HttpRequest.post(path, headers, body.getBytes(UTF_8)), placed -> {
                    for (int millis : looks) {
                        String target = millis % 10 == 0 ? path + "?limit=20" : placed.headers().get("location");
                        loop.schedule(Duration.ofMillis(millis), () -> send(node, HttpRequest.get(target, KEY), _ -> {}));
                    }
                });
            }
        }
    }

    static void send(HttpClient node, HttpRequest request, Consumer<HttpResponse> then) {
        node.send(request, Duration.ofSeconds(5), result -> {
            if (result instanceof HttpResponse response && response.status() < 300) then.accept(response);
            else failures.incrementAndGet();
        });
    }

    static void provide(Exchange exchange) {
        if (exchange.request().path().equals("/v1/fence")) {
            exchange.respond(HttpResponse.of(200, JSON, exchange.request().body()));
            return;
        }
        if (exchange.request().path().equals("/v1/adapter")) {
            // A node whose key says so is told of batches.
            String batch = exchange.request().headers().get("authorization").contains("batch") ? ",\"batch\"" : "";
            String abilities = "{\"id\":\"a\",\"abilities\":[\"dispatch\",\"erasures\",\"last_guard\",\"lease\",\"memo\"" + batch + "]}";
            exchange.respond(HttpResponse.of(200, JSON, abilities.getBytes(UTF_8)));
            return;
        }
        if (exchange.request().path().equals("/v1/leases")) {
            exchange.respond(HttpResponse.of(404, JSON, "{}".getBytes(UTF_8)));
            return;
        }
        var result = RESULTS_AND_MILLIS.getOrDefault(exchange.request().path(), Map.entry("blocked", 1));
        String body = "{\"result\":\"" + result.getKey() + switch (result.getKey()) {
            case "authorized" -> "\",\"expires_at\":\"" + EXPIRY;
            case "booked" -> "\",\"awaits\":\"dispatch\",\"tracking_number\":\"T" + random.nextInt();
            default -> "";
        } + "\"}";
        loop.schedule(Duration.ofMillis(random.nextInt(result.getValue())), () -> exchange.respond(HttpResponse.of(200, JSON, body.getBytes(UTF_8))));
    }
}
