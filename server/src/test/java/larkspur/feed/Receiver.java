package larkspur.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.standardwebhooks.Webhook;
import com.standardwebhooks.exceptions.EmptyWebhookSecretException;
import com.standardwebhooks.exceptions.WebhookVerificationException;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A webhook's receiver on loopback, which checks signatures with the specification's own library. */
public final class Receiver implements AutoCloseable {
    public static final String SECRET = "whsec_AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8=";

    /** Gives the status for a batch, and may add headers. */
    public interface Rule {
        int statusOf(String body, HttpExchange exchange) throws InterruptedException;
    }

    /** The events of the batches that it has answered with 2xx. */
    public final List<JsonNode> events = new CopyOnWriteArrayList<>();

    final List<String> ids = new CopyOnWriteArrayList<>();
    public volatile Rule rule = (_, _) -> 204;

    private final HttpServer server;

    public Receiver() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", this::handle);
        server.start();
    }

    public String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort() + "/hook?word=in-the-url";
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            int status;
            try {
                new Webhook(SECRET).verify(body, exchange.getRequestHeaders());
                ids.add(exchange.getRequestHeaders().getFirst("webhook-id"));
                status = rule.statusOf(body, exchange);
            } catch (WebhookVerificationException | EmptyWebhookSecretException | InterruptedException _) {
                status = 401;
            }
            if (status / 100 == 2) {
                events.addAll(JsonMapper.shared().readTree(body).values());
            }
            exchange.sendResponseHeaders(status, -1);
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
