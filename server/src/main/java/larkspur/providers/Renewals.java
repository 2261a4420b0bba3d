package larkspur.providers;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import larkspur.engine.fence.Witness;
import larkspur.spi.Fence;
import larkspur.spi.Position;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Writes {@code POST /v1/leases}, and reads its answer. */
final class Renewals {
    private static final String PATH = "/v1/leases";
    private static final Headers JSON = Headers.of("content-type", "application/json");

    private Renewals() {}

    static HttpRequest request(Map<String, Position> positions) {
        ObjectNode body = JsonMapper.shared().createObjectNode();
        ArrayNode leases = body.putArray("leases");
        positions.forEach(
                (caller, position) -> leases.addObject().put("caller", caller).put("position", position.text()));
        return HttpRequest.post(PATH, JSON, JsonMapper.shared().writeValueAsBytes(body));
    }

    static Witness.RenewAnswer read(HttpResponse response, Set<String> callers) {
        return switch (response.status()) {
            case 200 -> parse(response.body(), callers);
            case 404, 405 -> new Witness.KeepsNoLeases();
            default -> new Witness.Failed(HttpProvider.describe(PATH, response));
        };
    }

    private static Witness.RenewAnswer parse(byte[] json, Set<String> callers) {
        try {
            JsonNode body = JsonMapper.shared().readTree(json);
            JsonNode renewal = body.path("renewal");
            if (!renewal.isIntegralNumber() || !renewal.canConvertToLong() || renewal.asLong() < 0) {
                return flawed("the answer's renewal is not a whole number, 0 or more");
            }
            Map<String, Witness.LeaseState> before = new HashMap<>();
            for (JsonNode lease : body.path("leases")) {
                // A missing fence would pass for one that the adapter has lost.
                if (lease.has("fence")) {
                    before.put(
                            lease.path("caller").stringValue(""),
                            new Witness.LeaseState(
                                    optional(lease, "fence", Fence::parse),
                                    optional(lease, "highest", Position::parse),
                                    optional(lease, "previous", Position::parse)));
                }
            }
            return before.keySet().containsAll(callers)
                    ? new Witness.Renewed(renewal.asLong(), before)
                    : flawed("the answer's leases lack a caller that was sent, or its fence");
        } catch (JacksonException _) {
            return flawed(AnswerReader.UNREADABLE);
        } catch (IllegalArgumentException _) {
            return flawed("a fence or a position in the answer is not in the form in which it was sent");
        }
    }

    /** An adapter may give null or "" for what it doesn't have. */
    private static <T> Optional<T> optional(JsonNode lease, String field, Function<String, T> parser) {
        return lease.hasNonNull(field)
                ? Optional.of(lease.path(field).stringValue())
                        .filter(text -> !text.isEmpty())
                        .map(parser)
                : Optional.empty();
    }

    private static Witness.Failed flawed(String flaw) {
        return new Witness.Failed(PATH + ": " + flaw);
    }
}
