package larkspur.client;

import java.time.Duration;
import java.util.Set;
import java.util.regex.Pattern;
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
 * @param code the API's word, such as {@code invalid_request}; otherwise {@code no_answer}, {@code not_placed}, or {@code http_502} and the like
 * @param field the one at fault, or empty
 * @param retryAfter zero if the answer named no time
 */
public record Problem(int status, String code, String detail, String field, Duration retryAfter) {
    private static final Set<String> API_CODES = Set.of("""
            invalid_request unauthorized token_expired forbidden not_found method_not_allowed request_timeout not_cancellable
            not_dismissible capture_not_failed stale_token unsafe too_large tls_required unsupported_media_type key_reused
            key_expired not_charged refund_too_large too_many_refunds not_confirmed too_many_shipments not_erasable
            internal_error backlog_full storage_full overloaded unavailable order_unknown unseen_dead_letter
            limit_reached no_card_needed no_such_line too_many_units no_such_wait wait_closed waiting_full not_amendable wait_passed address_not_kept no_shortage
            not_owed""".split("\\s"));

    private static final Pattern SECONDS = Pattern.compile("\\d{1,6}");

    static final String NOT_PLACED = "not_placed";

    /** Of a result that is not a success. */
    public static Problem of(HttpClient.Result result) {
        return switch (result) {
            case HttpClient.NotSent(String cause) -> noAnswer(cause);
            case HttpClient.InDoubt(String cause) -> noAnswer(cause);
            case HttpResponse response -> of(response, body(response));
        };
    }

    static Problem of(HttpResponse response, JsonNode body) {
        return new Problem(
                response.status(),
                codeOf(response, body),
                body.path("detail").asString(""),
                body.hasNonNull("field") ? body.path("field").asString("") : "",
                retryAfter(response));
    }

    /** The pause that an answer asks for, or zero. A busy node's answer to a read asks for one too. */
    public static Duration retryAfter(HttpResponse response) {
        String seconds = response.headers().get("retry-after");
        return seconds != null && SECONDS.matcher(seconds).matches()
                ? Duration.ofSeconds(Long.parseLong(seconds))
                : Duration.ZERO;
    }

    static Problem noAnswer(String cause) {
        return new Problem(0, "no_answer", cause, "", Duration.ZERO);
    }

    /** The same, as the end of a call of which no try did anything. */
    Problem asNotPlaced() {
        return new Problem(status, NOT_PLACED, detail, field, retryAfter);
    }

    /** No order exists under the key. */
    public boolean refused() {
        return status == 503
                ? code.equals("backlog_full") || code.equals("storage_full") || code.equals("waiting_full")
                : code.equals("limit_reached");
    }

    /**
     * The request may or may not have taken effect, and can be sent again. An answer that is not the API's own comes from a proxy,
     * and whatever its status, the proxy may have passed the request on.
     */
    public boolean undecided() {
        return status == 0
                || isFromProxy()
                || code.equals("stale_token")
                || (status >= 502 && status <= 504 && !refused() && !orderUnknown());
    }

    boolean isFromProxy() {
        return code.equals("http_" + status);
    }

    /** The cluster has no such order, but may have lost it. Asking again helps only after an operator has acted. */
    public boolean orderUnknown() {
        return code.equals("order_unknown");
    }

    @Override
    public String toString() {
        return status == 0
                ? detail
                : "%d %s %.400s".formatted(status, code, detail).strip();
    }

    /** A gateway's errors are often JSON with a code too. */
    private static String codeOf(HttpResponse response, JsonNode body) {
        String type = response.headers().get("content-type");
        String code = body.path("code").asString("");
        return type != null && type.startsWith("application/problem+json") && API_CODES.contains(code)
                ? code
                : "http_" + response.status();
    }

    static JsonNode body(HttpResponse response) {
        try {
            return JsonMapper.shared().readTree(response.body());
        } catch (JacksonException _) {
            return MissingNode.getInstance();
        }
    }
}
