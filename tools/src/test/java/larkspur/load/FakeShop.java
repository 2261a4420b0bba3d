package larkspur.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import larkspur.transport.Exchange;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.HttpServer;
import larkspur.transport.NettyLoop;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Three nodes and both simulators on real sockets. An order is pending when it is placed, and moves on when it is read. */
final class FakeShop implements AutoCloseable {
    static final int NODES = 3;
    private static final JsonMapper JSON = JsonMapper.shared();

    final Map<String, ObjectNode> ordersByKey = new ConcurrentHashMap<>();
    /** Each PUT to a simulator and each replay, as "server path body". */
    final List<String> controls = new CopyOnWriteArrayList<>();

    final List<HttpServer> servers;
    final List<URI> urls;
    /** How far ahead the nodes' clock is. */
    volatile Duration skew = Duration.ZERO;

    volatile String statusOnceRead = "confirmed";
    /** Given the server's number, answers in its place or returns null. */
    volatile BiFunction<Integer, HttpRequest, HttpResponse> override = (_, _) -> null;

    private final NettyLoop loop = new NettyLoop("fake-shop");
    private final Map<String, ObjectNode> ordersById = new HashMap<>();
    private final Map<String, List<ObjectNode>> ordersByCustomer = new HashMap<>();

    FakeShop() {
        InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        servers = IntStream.range(0, NODES + 2)
                .mapToObj(number -> HttpServer.start(loop, any, 1 << 16, exchange -> serve(number, exchange)))
                .toList();
        urls = servers.stream()
                .map(server -> URI.create("http://127.0.0.1:" + server.address().getPort()))
                .toList();
    }

    Target target(Path historyDir) {
        return new Target(urls.subList(0, NODES), "shop", "ops", urls.get(NODES), urls.get(NODES + 1), historyDir);
    }

    static HttpResponse problem(int status, String code) {
        return HttpResponse.of(
                status,
                "application/problem+json",
                json(status, Map.of("code", code)).body());
    }

    private void serve(int server, Exchange exchange) {
        HttpResponse forced = override.apply(server, exchange.request());
        exchange.respond(
                forced != null
                        ? forced
                        : server < NODES ? node(exchange.request()) : simulator(server, exchange.request()));
    }

    private HttpResponse simulator(int server, HttpRequest request) {
        if (request.method().equals("PUT")) {
            control(server == NODES ? "payment" : "warehouse", request);
        }
        return HttpResponse.of(200, "application/json", new byte[0]);
    }

    private void control(String server, HttpRequest request) {
        controls.add(server + " " + request.path() + " " + new String(request.body(), UTF_8));
    }

    private HttpResponse node(HttpRequest request) {
        String[] path = request.path().split("/", -1);
        if (path[1].equals("healthz")) {
            return json(200, Map.of());
        }
        if (path[1].equals("metrics")) {
            return HttpResponse.of(
                    200,
                    "text/plain",
                    "larkspur_retry_budget_seconds 0.5\nlarkspur_settings_number 3.0\n".getBytes(UTF_8));
        }
        boolean operators = path[2].equals("replays");
        if (!(operators ? "Bearer ops" : "Bearer shop").equals(request.headers().get("authorization"))) {
            return problem(401, "unauthorized");
        }
        return switch (path[2]) {
            case "topology" ->
                json(
                        200,
                        Map.of(
                                "nodes",
                                        urls.stream()
                                                .limit(NODES)
                                                .map(url -> Map.of("url", url))
                                                .toList(),
                                "shards",
                                        IntStream.range(0, NODES)
                                                .mapToObj(shard -> Map.of(
                                                        "first_bucket",
                                                        new Part(shard + 1, NODES).firstBucket(),
                                                        "nodes",
                                                        List.of(shard, (shard + 1) % NODES)))
                                                .toList()));
            case "replays" -> {
                if (request.method().equals("GET")) {
                    yield problem(404, "not_found");
                }
                control("cluster", request);
                yield json(202, Map.of());
            }
            default ->
                path.length == 6
                        ? read(path[5])
                        : request.method().equals("GET") ? list(path[3], request.query()) : place(path[3], request);
        };
    }

    private HttpResponse place(String customer, HttpRequest request) {
        String key = request.headers().get("idempotency-key");
        if (request.body().length == 0) {
            return problem(400, "invalid_request");
        }
        if (ordersByKey.containsKey(key)) {
            return json(202, ordersByKey.get(key)).with("idempotent-replayed", "true");
        }
        ObjectNode order = ((ObjectNode) JSON.readTree(request.body())).without("payment_token");
        order.put("id", "o" + ordersByKey.size())
                .put("customer", customer)
                .put("version", 1)
                .put("status", "pending")
                .put("accepted_at", Instant.now().plus(skew).toString())
                .putNull("reason");
        ordersByKey.put(key, order);
        ordersById.put(order.get("id").asString(), order);
        ordersByCustomer.computeIfAbsent(customer, _ -> new ArrayList<>()).add(order);
        return json(202, order);
    }

    private HttpResponse read(String id) {
        ObjectNode order = ordersById.get(id);
        if (order.get("version").asInt() == 1) {
            order.put("version", 2).put("status", statusOnceRead);
            if (statusOnceRead.equals("confirmed")) {
                order.putArray("history")
                        .addObject()
                        .put("outcome", "booked")
                        .put("at", Instant.now().plus(skew).toString());
            }
        }
        return json(200, order);
    }

    private HttpResponse list(String customer, String query) {
        String[] values = query.split("[=&]", -1);
        List<ObjectNode> orders = ordersByCustomer.get(customer);
        int end = values.length > 2 ? Integer.parseInt(values[3]) : orders.size();
        int start = Math.max(0, end - Integer.parseInt(values[1]));
        ObjectNode page = JSON.createObjectNode().put("next_cursor", start == 0 ? null : Integer.toString(start));
        page.putArray("orders").addAll(orders.subList(start, end).reversed());
        return json(200, page);
    }

    private static HttpResponse json(int status, Object body) {
        return HttpResponse.of(status, "application/json", JSON.writeValueAsBytes(body));
    }

    @Override
    public void close() {
        servers.forEach(HttpServer::close);
        loop.close();
    }
}
