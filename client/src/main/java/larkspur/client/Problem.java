package larkspur.client;

import java.time.Duration;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/**
 * Why a request did not succeed.
 *
 * @param status the HTTP status, or 0 if nothing came back
 * @param code the API's word, such as {@code invalid_request}; otherwise {@code no_answer}, or {@code http_502} and the like
 * @param field the one at fault, or empty
 * @param retryAfter zero if the answer named no time
 */
public record Problem(int status, String code, String detail, String field, Duration retryAfter) {
    /** Of a result that is not a success. */
    public static Problem of(HttpClient.Result result) {
        return switch (result) {
            case HttpClient.NotSent(String cause) -> noAnswer(cause);
            case HttpClient.InDoubt(String cause) -> noAnswer(cause);
            case HttpResponse response -> {
                JsonNode body = body(response);
                String seconds = response.headers().get("retry-after");
                yield new Problem(
                        response.status(),
                        body.path("code").asString("http_" + response.status()),
                        body.path("detail").asString(""),
                        body.hasNonNull("field") ? body.path("field").asString("") : "",
                        Duration.ofSeconds(
                                seconds != null && seconds.matches("\\d{1,6}") ? Long.parseLong(seconds) : 0));
            }
        };
    }

    static Problem noAnswer(String cause) {
        return new Problem(0, "no_answer", cause, "", Duration.ZERO);
    }

    /** No order exists under the key. */
    public boolean refused() {
        return status == 503 && (code.equals("backlog_full") || code.equals("storage_full"));
    }

    /**
     * The request may or may not have taken effect, and can be sent again. An answer that is not the API's own comes from a proxy,
     * and whatever its status, the proxy may have passed the request on.
     */
    public boolean undecided() {
        return status == 0
                || code.equals("http_" + status)
                || code.equals("stale_token")
                || (status >= 502 && status <= 504 && !refused());
    }

    @Override
    public String toString() {
        return status == 0
                ? detail
                : "%d %s %.400s".formatted(status, code, detail).strip();
    }

    private static JsonNode body(HttpResponse response) {
        try {
            return JsonMapper.shared().readTree(response.body());
        } catch (JacksonException _) {
            return MissingNode.getInstance();
        }
    }
}
