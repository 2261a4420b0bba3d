package larkspur.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.v1.Call;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.HttpServer;
import larkspur.transport.NettyLoop;

/** A node and two simulators that answer from lists. The node says 503 the first time that it is asked anything. */
final class FakeCluster implements AutoCloseable {
    private static final String LINES = """
            "lines":[{"sku":"TEAPOT","quantity":2,"unit_price":1999}],"ship_to":{"name":"A. Shopper",\
            "line1":"1 High Street","city":"Springfield","postal_code":"12345","country":"US"}""";

    /** Newest first. */
    final List<SeenOrder> orders = new CopyOnWriteArrayList<>();

    final List<Call> calls = new CopyOnWriteArrayList<>();
    /** Runs once, after the first request whose target has the text. */
    final Map<String, Runnable> after = new ConcurrentHashMap<>();

    /** The refunds of order o1 that payment lists as sent back, one to a page. With none it has no such list. */
    final List<String> returned = new CopyOnWriteArrayList<>();

    /** Of teapots. */
    volatile int stock = 1_000;

    volatile int timeline;

    final Set<String> methods = ConcurrentHashMap.newKeySet();

    private final Set<String> asked = ConcurrentHashMap.newKeySet();
    private final NettyLoop loop = new NettyLoop("fake");
    final HttpServer node = serve(this::node);
    final HttpServer payment = serve(request -> simulator(request, true));
    final HttpServer warehouse = serve(request -> simulator(request, false));

    static String url(HttpServer server) {
        return "http://127.0.0.1:" + server.address().getPort();
    }

    @Override
    public void close() {
        List.of(node, payment, warehouse).forEach(HttpServer::close);
        loop.close();
    }

    private HttpServer serve(Function<HttpRequest, HttpResponse> answer) {
        return HttpServer.start(loop, new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 1024, exchange -> {
            HttpRequest request = exchange.request();
            methods.add(request.method());
            HttpResponse response = answer.apply(request);
            exchange.respond(response);
            for (String text : List.copyOf(after.keySet())) {
                if (response.status() == 200 && request.target().contains(text)) {
                    after.remove(text).run();
                }
            }
        });
    }

    private HttpResponse node(HttpRequest request) {
        if (!"Bearer key".equals(request.headers().get("authorization"))) {
            return json(401, "{}");
        }
        if (request.path().equals("/v1/cluster")) {
            return json(
                    200,
                    "{\"nodes\":[{\"url\":\"" + url(node) + "\"},{\"url\":\"" + url(payment)
                            + "\",\"state\":\"gone\"}]}");
        }
        if (request.path().equals("/metrics")) {
            return json(200, "larkspur_settings_number 1.0\nlarkspur_retry_budget_seconds 900.0\n");
        }
        if (request.path().equals("/v1/recovery")) {
            return json(200, "{\"shards\":[{\"shard\":0,\"timeline\":" + timeline + "}],\"unanswered_shards\":[]}");
        }
        if (request.path().equals("/v1/settings")) {
            return json(200, "{\"archive\":null}");
        }
        if (request.path().equals("/v1/topology")) {
            return json(
                    200,
                    "{\"nodes\":[{\"url\":\"" + url(node) + "\"}],\"shards\":[{\"first_bucket\":0,\"nodes\":[0]}]}");
        }
        if (asked.add(request.target())) {
            return json(503, "{\"code\":\"unavailable\"}");
        }
        String[] path = request.path().split("/", -1);
        List<SeenOrder> own = orders.stream()
                .filter(order -> order.getCustomer().equals(path[3]))
                .toList();
        if (path.length > 5) {
            return own.stream()
                    .filter(order -> order.getId().equals(path[5]))
                    .map(order -> json(200, order(order)))
                    .findAny()
                    .orElse(json(404, "{}"));
        }
        String[] cursor = request.query().split("cursor=", -1);
        int at = cursor.length > 1 ? Integer.parseInt(cursor[1]) : 0;
        return json(
                200,
                "{\"orders\":[%s],\"next_cursor\":%s}"
                        .formatted(
                                own.isEmpty() ? "" : order(own.get(at)),
                                at + 1 < own.size() ? "\"" + (at + 1) + "\"" : null));
    }

    private HttpResponse simulator(HttpRequest request, boolean money) {
        return switch (request.path()) {
            case "/sim/regions" -> json(200, "{\"own\":0,\"urls\":[]}");
            case "/v1/returned-refunds" ->
                returnedRefunds(Integer.parseInt(request.query().replace("cursor=", "0")));
            case "/sim/stats" -> json(200, "{\"calls\":0,\"collapses\":0}");
            case "/sim/own/stock-ledger" -> json(200, "{\"v\":1,\"seq\":1,\"sku\":\"TEAPOT\",\"units\":" + stock + "}");
            default -> HttpResponse.of(200, "application/octet-stream", ledger(request.query(), money));
        };
    }

    private HttpResponse returnedRefunds(int at) {
        if (returned.isEmpty()) {
            return json(404, "{}");
        }
        String entry = at < returned.size() ? "{\"order\":\"o1\",\"refund\":\"" + returned.get(at) + "\"}" : "";
        return json(200, "{\"refunds\":[%s],\"cursor\":\"%d\"}".formatted(entry, at + 1));
    }

    private byte[] ledger(String query, boolean money) {
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        stream.write(1);
        for (Call call : calls) {
            if (money == Set.of("authorize", "capture", "void").contains(call.getOperation())
                    && (!query.startsWith("order=") || query.equals("order=" + call.getOrder()))) {
                try {
                    call.writeDelimitedTo(stream);
                } catch (IOException impossible) {
                    throw new AssertionError(impossible);
                }
            }
        }
        return stream.toByteArray();
    }

    private static String order(SeenOrder order) {
        return """
                {"id":"%s","customer":"%s","version":%d,"status":"%s","step":"%s","replays":%d,"attempt":%d,"reason":"%s",\
                "hold":"%s","charge":"%s","tracking_number":"%s","total":3998,"currency":"USD","accepted_at":"%s",%s,\
                "amount_refunded":%d,"refunds":%s}""".formatted(
                        order.getId(),
                        order.getCustomer(),
                        order.getVersion(),
                        order.getStatus(),
                        order.getStep(),
                        order.getReplays(),
                        order.getAttempt(),
                        order.getReason(),
                        order.getHold(),
                        order.getCharge(),
                        order.getTrackingNumber(),
                        time(order.getAcceptedMicros()),
                        LINES,
                        order.getAmountRefunded(),
                        order.getRefundsList().stream()
                                .map(refund -> "{\"id\":\"%s\",\"amount\":%d,\"status\":\"%s\"}"
                                        .formatted(refund.getId(), refund.getAmount(), refund.getStatus()))
                                .toList());
    }

    private static Instant time(long micros) {
        return Instant.ofEpochMilli(micros / 1_000);
    }

    private static HttpResponse json(int status, String body) {
        return HttpResponse.of(status, "application/json", body.getBytes(UTF_8));
    }
}
