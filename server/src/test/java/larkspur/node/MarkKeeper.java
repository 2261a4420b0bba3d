package larkspur.node;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An adapter that keeps the marks of settings, and answers nothing else. */
final class MarkKeeper {
    boolean down;

    private final Map<String, String> fences = new TreeMap<>();

    Optional<HttpResponse> answer(HttpRequest request) {
        if (request.path().equals("/v1/fences") && request.query().contains("settings")) {
            return json(Map.of(
                    "fences",
                    fences.entrySet().stream()
                            .map(each -> Map.of("caller", each.getKey(), "fence", each.getValue(), "highest", ""))
                            .toList()));
        }
        if (request.path().equals("/v1/fence")) {
            JsonNode asked = JsonMapper.shared().readTree(request.body());
            fences.put(asked.path("caller").asString(), asked.path("fence").asString());
            return json(Map.of("fence", asked.path("fence").asString()));
        }
        return Optional.empty();
    }

    private Optional<HttpResponse> json(Object body) {
        return Optional.of(HttpResponse.of(
                down ? 503 : 200, "application/json", JsonMapper.shared().writeValueAsBytes(body)));
    }
}
