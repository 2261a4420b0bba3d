package larkspur.simulators;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import larkspur.transport.Headers;
import larkspur.transport.Http2Client;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.NettyLoop;

/**
 * Offers a running simulator an open-loop load of two calls an order, and prints every ten seconds what came back.
 * Arguments: its URL, payment or warehouse, calls a second, seconds. The rate rises for the first 30. Each connection is a caller
 * with a fence of its own.
 */
final class Throughput {
    private static final double RAMP_S = 30;
    private static final String FENCE = "00000000-00000001-0123456789abcdef";

    private final NettyLoop loop = new NettyLoop("throughput", Duration.ofMillis(2));
    private final SplittableRandom random = new SplittableRandom();
    private final Map<String, Long> answers = new TreeMap<>();
    private final String lineage = id().replace("-", "");
    private final Http2Client[] clients = new Http2Client[12];
    private final boolean payment;
    private LongStream.Builder nanos = LongStream.builder();
    private long orders;
    private int inFlight;

    private Throughput(URI url, boolean payment) {
        this.payment = payment;
        Arrays.setAll(clients, _ -> new Http2Client(loop, url));
    }

    public static void main(String[] arguments) throws InterruptedException {
        Throughput load = new Throughput(URI.create(arguments[0]), arguments[1].equals("payment"));
        double ordersPerSecond = Double.parseDouble(arguments[2]) / 2;
        load.loop.execute(load::installFences);
        load.loop.execute(() -> load.offer(load.loop.nanoTime(), ordersPerSecond));
        for (int second = 10; second <= Integer.parseInt(arguments[3]); second += 10) {
            Thread.sleep(Duration.ofSeconds(10));
            System.out.println(second + " s: " + load.loop.call(load::report).get());
        }
        load.loop.close();
    }

    private void installFences() {
        for (int shard = 0; shard < clients.length; shard++) {
            String body = "{\"caller\":\"%s\",\"fence\":\"%s\",\"replaces\":[\"\"],\"up_to\":\"\"}"
                    .formatted(caller(shard), FENCE);
            clients[shard].send(
                    HttpRequest.post("/v1/fence", Headers.NONE, body.getBytes(UTF_8)), Duration.ofSeconds(30), _ -> {});
        }
    }

    private String caller(int shard) {
        return lineage + "/s" + shard + "/all/payment-r0";
    }

    private void offer(long startNanos, double ordersPerSecond) {
        double seconds = (loop.nanoTime() - startNanos) / 1e9;
        double atFullRate = seconds < RAMP_S ? seconds * seconds / RAMP_S / 2 : seconds - RAMP_S / 2;
        for (; orders < atFullRate * ordersPerSecond; orders++) {
            order();
        }
        loop.schedule(Duration.ofMillis(1), () -> offer(startNanos, ordersPerSecond));
    }

    private void order() {
        String order = id();
        String key = id();
        String head = "{\"order\":\"" + order + "\",";
        String customer = "\"customer\":\"c" + random.nextInt(40_000_000) + "\",";
        String sku = "\"SKU-" + random.nextInt(1_000_000) + "\"";
        if (payment) {
            String money = head + customer + "\"amount\":" + random.nextInt(20_000) + ",\"currency\":\"USD\",";
            call(
                    "authorize",
                    key,
                    money + "\"payment_token\":\"tok_" + id().substring(14) + "\",\"skus\":[" + sku + "]}",
                    () -> call("capture", id(), money + "\"of\":\"" + key + "\"}", () -> {}));
        } else {
            String basket = head + customer + "\"lines\":[{\"sku\":" + sku + ",\"quantity\":1}]";
            String address = ",\"ship_to\":{\"name\":\"A. Shopper\",\"line1\":\"" + random.nextInt(9999)
                    + " High Street\",\"city\":\"Springfield\",\"postal_code\":\"" + random.nextInt(10_000, 99_999)
                    + "\",\"country\":\"US\"}}";
            call("reserve", key, basket + "}", () -> call("book", id(), basket + address, () -> {}));
        }
    }

    private void call(String operation, String key, String body, Runnable next) {
        long sentNanos = loop.nanoTime();
        inFlight++;
        int shard = random.nextInt(clients.length);
        String position = FENCE + "-00000001-" + HexFormat.of().toHexDigits(sentNanos >> 23);
        Headers headers = Headers.of("idempotency-key", key, "caller", caller(shard), "position", position);
        clients[shard].send(
                HttpRequest.post("/v1/" + operation, headers, body.getBytes(UTF_8)), Duration.ofSeconds(30), result -> {
                    inFlight--;
                    nanos.add(loop.nanoTime() - sentNanos);
                    answers.merge(describe(result), 1L, Long::sum);
                    next.run();
                });
    }

    /** The sorting is left to the caller's thread. */
    private Supplier<String> report() {
        String counts = answers + ", " + inFlight + " in flight";
        LongStream taken = nanos.build();
        answers.clear();
        nanos = LongStream.builder();
        return () -> {
            long[] sorted = taken.sorted().toArray();
            return sorted.length == 0
                    ? counts
                    : "%s, p50 %.1f ms, p99 %.1f ms"
                            .formatted(
                                    counts,
                                    sorted[sorted.length / 2] / 1e6,
                                    sorted[(int) (sorted.length * 0.99)] / 1e6);
        };
    }

    private static String describe(HttpClient.Result result) {
        return result instanceof HttpResponse response ? String.valueOf(response.status()) : result.toString();
    }

    private String id() {
        return new UUID(random.nextLong(), random.nextLong()).toString();
    }
}
