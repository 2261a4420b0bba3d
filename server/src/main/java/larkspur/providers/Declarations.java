package larkspur.providers;

import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import larkspur.engine.fence.Witness;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads what an adapter declares at {@code GET /v1/adapter}: its id and its abilities. */
final class Declarations {
    static final HttpRequest REQUEST = HttpRequest.get("/v1/adapter", HttpWitness.UNCACHED);

    /** Ids reach logs, messages and stored rows. */
    private static final Pattern ID = Pattern.compile("[A-Za-z0-9_-]{1,64}");

    private Declarations() {}

    static Witness.DescribeAnswer read(HttpResponse response) {
        return switch (response.status()) {
            case 200 -> parse(response.body());
            case 404, 405 -> new Witness.Undeclared();
            default -> new Witness.Failed(HttpProvider.describe(REQUEST.path(), response));
        };
    }

    private static Witness.DescribeAnswer parse(byte[] json) {
        JsonNode body;
        try {
            body = JsonMapper.shared().readTree(json);
        } catch (JacksonException _) {
            return flawed(AnswerReader.UNREADABLE);
        }
        if (!ID.matcher(body.path("id").stringValue("")).matches()) {
            return flawed("the answer's id is not 1 to 64 letters, digits, hyphens or underscores");
        }
        JsonNode abilities = body.path("abilities");
        if (!abilities.isArray() || !abilities.valueStream().allMatch(JsonNode::isString)) {
            return flawed("the answer's abilities is not a list of strings");
        }
        Set<String> names = abilities.valueStream().map(JsonNode::stringValue).collect(Collectors.toUnmodifiableSet());
        return new Witness.Declaration(body.path("id").stringValue(), names);
    }

    private static Witness.Failed flawed(String flaw) {
        return new Witness.Failed(REQUEST.path() + ": " + flaw);
    }
}
