package larkspur.cli;

import java.io.PrintWriter;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The groups that are not where they should be, as the API reported them. */
record Moves(JsonNode json) {
    private static final int MOST_SHOWN = 8;

    static String name(JsonNode group) {
        return Table.text(group.path("service")) + "-" + group.path("shard");
    }

    long version() {
        return json.path("version").asLong();
    }

    /** Groups on their way somewhere. */
    long underWay() {
        return json.path("moving").asLong()
                + json.path("repairing").asLong()
                + json.path("waiting").asLong();
    }

    /** Nothing, if every group is at rest with all its copies. */
    void print(PrintWriter out) {
        if (json.path("groups").isEmpty()) {
            return;
        }
        out.printf(
                "%nGroups: %s%n",
                Stream.of(
                                count("moving", "moving"),
                                count("repairing", "being repaired"),
                                count("waiting", "waiting for a silent node, with a stand-in"),
                                count("degraded", "short of a copy, with no node to rebuild it on"))
                        .flatMap(List::stream)
                        .collect(Collectors.joining("; ")));
        var table = new Table("GROUP", "STATE", "VOTERS", "CATCHING UP", "TARGET");
        List<JsonNode> shown = json.path("groups")
                .valueStream()
                .filter(group -> !awaitsItsTurn(group))
                .limit(MOST_SHOWN)
                .toList();
        shown.forEach(group -> table.add(
                name(group),
                group.path("state"),
                nodes(group, "voters"),
                nodes(group, "learners"),
                nodes(group, "target")));
        if (!shown.isEmpty()) {
            table.print(out);
        }
    }

    private static boolean awaitsItsTurn(JsonNode group) {
        return group.path("state").asString().equals("moving")
                && group.path("learners").isEmpty()
                && Set.copyOf(group.path("voters").values())
                        .equals(Set.copyOf(group.path("target").values()));
    }

    private List<String> count(String field, String phrase) {
        long groups = json.path(field).asLong();
        return groups == 0 ? List.of() : List.of("%,d %s".formatted(groups, phrase));
    }

    private static String nodes(JsonNode group, String field) {
        return group.path(field).isEmpty() ? "-" : Table.few(group.path(field).valueStream());
    }
}
