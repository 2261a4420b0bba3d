package larkspur.cli;

import java.io.PrintWriter;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** What {@code status} says of the backup. */
record BackupStatus(JsonNode cluster) {
    void print(PrintWriter out) {
        List<JsonNode> nodes = cluster.path("nodes")
                .valueStream()
                .filter(node -> node.path("backup").hasNonNull("store"))
                .toList();
        if (nodes.isEmpty()) {
            out.println("Backup:  none, so the nodes' disks have the only copies (see --backup)");
            return;
        }
        long withoutBase = nodes.stream()
                .mapToLong(node -> node.at("/backup/groups_without_base").asLong())
                .sum();
        long lagMillis = nodes.stream()
                .mapToLong(node -> node.at("/backup/lag_ms").asLong())
                .max()
                .orElseThrow();
        out.printf(
                "Backup:  %s, %s%n",
                nodes.getFirst().at("/backup/store").asString(),
                withoutBase == 0
                        ? "%,.1f s behind".formatted(lagMillis / 1e3)
                        : "which has no current base of %,d of the groups yet".formatted(withoutBase));
    }
}
