package larkspur.simulators;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.List;
import larkspur.transport.Exchange;
import larkspur.transport.HttpHandler;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;

/** Demands a key for the providers' API, as an adapter does. The simulator's controls need none. */
final class KeyCheck implements HttpHandler {
    private static final HttpResponse UNAUTHORIZED = Answers.problem(
                    401, "unauthorized", "send this provider's key as Authorization: Bearer KEY")
            .with("www-authenticate", "Bearer");

    private final List<byte[]> accepted;
    private final HttpHandler next;

    KeyCheck(List<String> keys, HttpHandler next) {
        this.accepted =
                keys.stream().map(key -> ("Bearer " + key).getBytes(UTF_8)).toList();
        this.next = next;
    }

    @Override
    public void handle(Exchange exchange) {
        if (!exchange.request().path().startsWith("/v1/") || hasKey(exchange.request())) {
            next.handle(exchange);
        } else {
            exchange.respond(UNAUTHORIZED);
        }
    }

    @Override
    public HttpResponse refuse(int status, String cause) {
        return next.refuse(status, cause);
    }

    private boolean hasKey(HttpRequest request) {
        String shown = request.headers().get("authorization");
        return shown != null && accepted.stream().anyMatch(key -> MessageDigest.isEqual(key, shown.getBytes(UTF_8)));
    }
}
