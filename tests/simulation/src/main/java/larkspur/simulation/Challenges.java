package larkspur.simulation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;

/**
 * A storefront that sends no token may be asked for one only under a key that was refused. The history can't show that, since it has a
 * try and its return with the token as one request. Any other challenge stops the run.
 */
final class Challenges {
    /** By path and key, the tries that were refused, or may have been since no decision has come. */
    private final Map<List<String>, Integer> refusals = new HashMap<>();

    /** Returns what must be told the try's result. A node asks each new leader again, and so can meet its own try's refusal. */
    Consumer<HttpClient.Result> watch(HttpRequest request, LongSupplier termsBegun) {
        String key = request.headers().get("idempotency-key");
        if (key == null) {
            return _ -> {};
        }
        List<String> name = List.of(request.path(), key);
        long termsBefore = termsBegun.getAsLong();
        refusals.merge(name, 1, Integer::sum);
        return result -> {
            if (!(result instanceof HttpResponse response) || termsBegun.getAsLong() > termsBefore) {
                return;
            }
            boolean challenged = response.status() == 409 && response.text().contains("stale_token");
            if (challenged || response.status() == 202 || response.status() == 422) {
                int others = refusals.merge(name, -1, Integer::sum);
                if (challenged && others == 0 && request.headers().get("fencing-token") == null) {
                    throw new AssertionError(name + " got stale_token, though it was never refused");
                }
            }
        };
    }
}
