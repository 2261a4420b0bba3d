package larkspur.conformance;

import static larkspur.conformance.Violation.require;

import java.util.List;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/**
 * An adapter's answer to one request.
 *
 * @param status 0 if there was no answer
 * @param text the body, or why there was no answer
 */
record Reply(int status, Headers headers, String text) {
    private static final int SHOWN_CHARACTERS = 300;

    static Reply of(HttpClient.Result result) {
        return switch (result) {
            case HttpResponse response -> new Reply(response.status(), response.headers(), response.text());
            case HttpClient.NotSent(String cause) -> new Reply(0, Headers.NONE, cause);
            case HttpClient.InDoubt(String cause) -> new Reply(0, Headers.NONE, cause);
        };
    }

    /** An unreadable body has no fields. */
    JsonNode json() {
        try {
            return JsonMapper.shared().readTree(text);
        } catch (JacksonException _) {
            return MissingNode.getInstance();
        }
    }

    /** Empty if it is missing or null. */
    String field(String name) {
        return json().path(name).asString("");
    }

    /** Empty unless the status is 200. */
    String result() {
        return status == 200 ? field("result") : "";
    }

    boolean hasVerdict() {
        return !result().isEmpty() && !result().equals("blocked");
    }

    boolean wasTooLarge() {
        return status == 0 && new HttpClient.InDoubt(text).wasTooLarge();
    }

    boolean asksToWait() {
        return status == 409 || status == 429 || status == 503;
    }

    /** Whether it is a 412 that names this fence, or null for the empty one. */
    boolean isFencedBy(String fence) {
        return status == 412 && json().has("fence") && field("fence").equals(fence);
    }

    List<JsonNode> list(String name, String request) {
        require(
                status == 200 && json().path(name).isArray(),
                "%s needs 200 and the list '%s', but got %s",
                request,
                name,
                this);
        return json().path(name).valueStream().toList();
    }

    @Override
    public String toString() {
        String shown = text.substring(0, Math.min(text.length(), SHOWN_CHARACTERS));
        return status == 0 ? "no answer (" + shown + ")" : status + " " + shown;
    }
}
