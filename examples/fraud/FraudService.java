import com.standardwebhooks.Webhook;
import com.standardwebhooks.exceptions.WebhookVerificationException;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import larkspur.client.Change;
import larkspur.client.Order;
import larkspur.client.OrderClient;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** In minor units. An order above the first amount is left to an analyst, and one above the second is cancelled. */
static final long REVIEW_ABOVE = 50_000;

static final long REFUSE_ABOVE = 500_000;

/** Takes a node's URL and the port to listen on. */
void main(String[] args) throws Exception {
    OrderClient shop = OrderClient.connect(List.of(URI.create(args[0])), System.getenv("STOREFRONT_KEY"));
    Webhook webhook = new Webhook(System.getenv("FEED_SECRET"));
    HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(args[1])), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", exchange -> {
        try (exchange) {
            exchange.sendResponseHeaders(receive(exchange, webhook, shop), -1);
        }
    });
    server.start();
    IO.println("Listening on port " + server.getAddress().getPort());
}

/** The node sends a batch again unless it is answered 2xx. Passes and cancellations are safe to repeat, so the service stores nothing. */
int receive(HttpExchange exchange, Webhook webhook, OrderClient shop) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
    try {
        webhook.verify(body, java.net.http.HttpHeaders.of(exchange.getRequestHeaders(), (_, _) -> true));
    } catch (WebhookVerificationException _) {
        return 401;
    }
    for (JsonNode event : JsonMapper.shared().readTree(body)) {
        JsonNode data = event.path("data");
        if (event.path("type").asString().equals("larkspur.wait.opened.v1")
                && data.path("wait").asString().equals("fraud")) {
            Order order = shop.read(data.path("customer").asString(), data.path("order").asString())
                    .orElseThrow();
            if (!review(order, shop)) {
                return 503;
            }
        }
    }
    return 204;
}

/** Returns false if the decision must be sent again. Put your own rules here. */
boolean review(Order order, OrderClient shop) {
    if (order.total() > REVIEW_ABOVE && order.total() <= REFUSE_ABOVE) {
        IO.println("Left to an analyst: " + order.id());
        return true;
    }
    Change<Order> change = order.total() > REFUSE_ABOVE
            ? shop.cancel(order.customer(), order.id())
            : shop.pass(order.customer(), order.id(), "fraud", "Small order");
    return !(change instanceof Change.Undecided);
}
