package larkspur.client;

import java.util.HashMap;
import java.util.Map;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;

/**
 * The latest fencing token of each shard. An order that carries one is never made after its key has been refused, unless it was
 * sent after that refusal. One thread uses it.
 */
public final class FencingTokens {
    private static final String HEADER = "fencing-token";

    private final Map<Integer, String> byShard = new HashMap<>();

    /** Leaves a request as it is if it has no idempotency key and is no pass. The shard is any number that tells it from the others. */
    public HttpRequest addTo(HttpRequest request, int shard) {
        if (request.headers().get("idempotency-key") == null && !request.path().endsWith("/pass")) {
            return request;
        }
        return new HttpRequest(
                request.method(),
                request.path(),
                request.query(),
                request.headers().with(HEADER, byShard.getOrDefault(shard, "0")),
                request.body());
    }

    /** True if the order was turned back for its token alone, and can go again at once. */
    public boolean renewFrom(HttpClient.Result result, int shard) {
        String token = result instanceof HttpResponse response && response.status() == 409
                ? response.headers().get(HEADER)
                : null;
        if (token != null) {
            byShard.put(shard, token);
        }
        return token != null;
    }
}
