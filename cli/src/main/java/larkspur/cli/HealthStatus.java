package larkspur.cli;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NullNode;

/**
 * Shows an answer of {@code /v1/health}, and judges nothing.
 *
 * @param json null or missing if the node that answered has no such report
 */
record HealthStatus(JsonNode json) {
    static HealthStatus read(Api api) throws InterruptedException {
        return new HealthStatus(api.find("/v1/health").orElse(NullNode.getInstance()));
    }

    boolean isAllClear() {
        return json.path("status").asString("").equals("ok");
    }

    void print(PrintWriter out) {
        if (!json.isObject()) {
            out.println("The cluster's health is unknown, since the node that answered runs a release before 0.6.0.");
            return;
        }
        if (isAllClear()) {
            out.println("Nothing needs attention.");
        }
        findings().forEach(finding -> print(finding, out));
    }

    void printAboutProviders(PrintWriter out) {
        findings().filter(finding -> finding.hasNonNull("provider")).forEach(finding -> print(finding, out));
    }

    /** The report's word on a provider, for one node's row of the table. */
    String ofProvider(String provider, JsonNode node) {
        boolean reported = json.path("nodes")
                .valueStream()
                .anyMatch(each ->
                        each.path("id").equals(node) && !text(each, "status").equals("unknown"));
        List<String> kinds = findings()
                .filter(finding -> text(finding, "provider").equals(provider)
                        && !text(finding, "severity").equals("notice"))
                .filter(finding -> finding.path("nodes").isEmpty()
                        || finding.path("nodes").values().contains(node))
                .map(finding -> text(finding, "kind").replace("provider_", "").replace('_', ' '))
                .toList();
        return !reported ? "?" : kinds.isEmpty() ? "ok" : kinds.getFirst();
    }

    private Stream<JsonNode> findings() {
        return json.path("findings").valueStream();
    }

    private static void print(JsonNode finding, PrintWriter out) {
        String more = Stream.of(
                        text(finding, "detail"),
                        named("Node", finding.path("nodes")),
                        named("Shard", finding.path("shards")),
                        "See " + text(finding, "runbook"))
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining(" "));
        out.printf(
                "%-9s %s%n%-9s %s%n",
                text(finding, "severity").toUpperCase(Locale.ROOT), text(finding, "summary"), "", more);
    }

    private static String named(String noun, JsonNode numbers) {
        return numbers.isEmpty()
                ? ""
                : "%s%s %s.".formatted(noun, numbers.size() == 1 ? "" : "s", Table.few(numbers.valueStream()));
    }

    private static String text(JsonNode object, String field) {
        return object.hasNonNull(field) ? Table.text(object.path(field)) : "";
    }
}
