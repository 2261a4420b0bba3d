package larkspur.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.List;

/** Demands one of some keys as the bearer token of every request whose path has a prefix. */
public final class BearerCheck implements HttpHandler {
    private static final HttpResponse UNAUTHORIZED = HttpResponse.of(
                    401, "text/plain; charset=utf-8", "Send the key as Authorization: Bearer KEY\n".getBytes(UTF_8))
            .with("www-authenticate", "Bearer");

    private final String prefix;
    private final List<byte[]> accepted;
    private final HttpHandler next;

    public BearerCheck(String prefix, List<String> keys, HttpHandler next) {
        this.prefix = prefix;
        this.accepted =
                keys.stream().map(key -> ("Bearer " + key).getBytes(UTF_8)).toList();
        this.next = next;
    }

    @Override
    public void handle(Exchange exchange) {
        if (!exchange.request().path().startsWith(prefix) || hasKey(exchange.request())) {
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
