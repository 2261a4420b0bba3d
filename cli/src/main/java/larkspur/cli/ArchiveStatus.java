package larkspur.cli;

import java.io.PrintWriter;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** What {@code status} says of the archive, which is nothing while that is sound. */
record ArchiveStatus(JsonNode cluster) {
    void print(PrintWriter out) {
        long without = cluster.path("shards_without_archive").asLong(0);
        List<JsonNode> failing = cluster.path("nodes")
                .valueStream()
                .filter(node -> node.hasNonNull("archive_trouble"))
                .toList();
        if (without > 0 && cluster.path("detached").asBoolean(false)) {
            out.println(
                    "This copy was restored with --detached, so it can't read archived orders. Never give it the real archive.");
        } else if (without > 0) {
            out.printf(
                    "The archive is missing: %,d of the shards have orders there, and the settings name none. Run `larkspur settings archive=PLACE`.%n",
                    without);
        } else if (!failing.isEmpty()) {
            out.printf(
                    "The archive has failed in the last minute on node %s: %s%n",
                    Table.few(failing.stream().map(node -> node.path("id"))),
                    failing.getFirst().path("archive_trouble").asString());
        }
    }
}
