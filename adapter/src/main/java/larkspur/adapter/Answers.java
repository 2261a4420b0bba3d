package larkspur.adapter;

import java.util.Map;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The adapter's HTTP answers. */
final class Answers {
    private Answers() {}

    static HttpResponse json(int status, Object body) {
        return HttpResponse.of(status, "application/json", JsonMapper.shared().writeValueAsBytes(body));
    }

    static HttpResponse error(int status, @Nullable String detail) {
        return json(status, Map.of("detail", String.valueOf(detail)));
    }

    static HttpResponse refused(ProviderFailure cause, String key) {
        return json(
                400,
                Map.of(
                        "detail",
                        String.valueOf(cause.getMessage()),
                        "refusal_code",
                        cause.reasonCode(),
                        "not_executed",
                        key));
    }

    static HttpResponse notExecuted(int status, @Nullable String detail, String key) {
        return json(status, Map.of("detail", String.valueOf(detail), "not_executed", key));
    }
}
