package larkspur.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import larkspur.transport.Exchange;
import larkspur.transport.HttpHandler;
import larkspur.transport.HttpResponse;

/**
 * Answers a load balancer or a kubelet, which has no key. Anybody may ask, so an answer gives the last look at the database, and starts at
 * most one more. The provider is left out, since nodes need the adapter's own tables during its outages too.
 */
final class Probes implements HttpHandler {
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
    private static final HttpResponse OK = text(200, "ok\n");
    private static final HttpResponse NO_DATABASE = text(503, "The adapter's database does not answer.\n");

    private final Database database;
    private final HttpHandler next;
    private final AtomicBoolean looking = new AtomicBoolean();
    private volatile boolean reachable = true;

    Probes(Database database, HttpHandler next) {
        this.database = database;
        this.next = next;
    }

    @Override
    public void handle(Exchange exchange) {
        switch (exchange.request().path()) {
            case "/livez" -> exchange.respond(OK);
            case "/healthz", "/readyz" -> {
                if (!looking.getAndSet(true)) {
                    Thread.startVirtualThread(this::look);
                }
                exchange.respond(reachable ? OK : NO_DATABASE);
            }
            default -> next.handle(exchange);
        }
    }

    @Override
    public HttpResponse refuse(int status, String cause) {
        return next.refuse(status, cause);
    }

    private void look() {
        try {
            reachable = database.answers();
            Thread.sleep(BETWEEN_LOOKS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            looking.set(false);
        }
    }

    private static HttpResponse text(int status, String body) {
        return HttpResponse.of(status, "text/plain; charset=utf-8", body.getBytes(UTF_8));
    }
}
