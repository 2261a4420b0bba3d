package larkspur.conformance;

import static larkspur.conformance.Violation.require;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** The answer to a look-up. */
record LookUp(Reply reply) {
    private static final List<String> VERDICT_FIELDS =
            List.of("result", "expires_at", "tracking_number", "payment_reference", "decline_code", "awaits");

    /** Just the verdict, from an answer or a list's entry. */
    static Map<String, String> verdictIn(JsonNode entry) {
        Map<String, String> verdict = new LinkedHashMap<>();
        VERDICT_FIELDS.stream()
                .filter(entry::hasNonNull)
                .forEach(name -> verdict.put(name, entry.path(name).asString("")));
        return verdict;
    }

    List<JsonNode> verdicts() {
        return reply.list("verdicts", "a look-up");
    }

    JsonNode entryOf(Call call) {
        List<JsonNode> entries = verdicts().stream().filter(call::matches).toList();
        require(entries.size() <= 1, "a look-up has %d verdicts for %s", entries.size(), call);
        return entries.isEmpty() ? MissingNode.getInstance() : entries.getFirst();
    }

    /** Empty if the call has none. */
    Map<String, String> verdictOf(Call call) {
        return verdictIn(entryOf(call));
    }

    boolean showsSuccessOf(Call call) {
        return call.operation().success.equals(verdictOf(call).get("result"));
    }

    boolean showsUnanswered(Call call) {
        return reply.list("unanswered", "a look-up").stream().anyMatch(call::matches);
    }
}
