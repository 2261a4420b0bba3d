package larkspur.cli;

import static java.util.stream.Collectors.joining;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@Command(name = "status", description = "Show the nodes, the providers and the backlog.")
final class StatusCommand implements Callable<Integer> {
    @Mixin
    private OperatorOptions operator;

    @Override
    public Integer call() throws InterruptedException {
        JsonNode cluster = operator.api().get("/v1/cluster");
        operator.print(cluster, out -> describe(cluster, out));
        return ExitCode.OK;
    }

    static void describe(JsonNode cluster, PrintWriter out) {
        var table = new Table("NODE", "URL", "STATE", "REPLICAS", "LEADS", "PAYMENT", "WAREHOUSE");
        for (JsonNode node : cluster.path("nodes")) {
            table.add(
                    node.path("id"),
                    node.path("url"),
                    state(node),
                    node.path("replicas").size(),
                    replicas(node)
                            .filter(replica -> replica.path("leader").equals(node.path("id")))
                            .count(),
                    gate(node, "payment"),
                    gate(node, "warehouse"));
        }
        table.print(out);

        JsonNode backlog = cluster.path("backlog");
        out.printf(
                "%nOrders:  %,d accepted, %,d settled%n",
                backlog.path("accepted").asLong(), backlog.path("settled").asLong());
        out.printf(
                "Backlog: %,d moving and %,d stuck, with a limit of %,d; %,d finishing a capture or an undo%n",
                backlog.path("moving").asLong(),
                backlog.path("stuck").asLong(),
                backlog.path("limit").asLong(),
                backlog.path("finishing").asLong());
        long parked = backlog.path("dead_letters").asLong();
        out.printf("Dead letters: %,d%s%n", parked, parked == 0 ? "" : " (see `larkspur dead-letters causes`)");
        if (!backlog.path("unanswered_shards").isEmpty()) {
            out.println(
                    "These shards did not answer, and are left out of the sums: " + backlog.path("unanswered_shards"));
        }
    }

    private static String state(JsonNode node) {
        if (!node.path("up").asBoolean()) {
            return "down";
        }
        if (node.path("ready").asBoolean()) {
            return "ready";
        }
        String awaited = list(
                replicas(node).flatMap(replica -> replica.path("waiting_for").valueStream()));
        return awaited.isEmpty() ? "catching up" : "waiting for node " + awaited;
    }

    /** How one node sees a provider. */
    static String gate(JsonNode node, String provider) {
        for (JsonNode gate : node.path("gates")) {
            if (gate.path("provider").asString().equals(provider)) {
                if (!gate.path("down_operations").isEmpty()) {
                    return "down: " + list(gate.path("down_operations").valueStream());
                }
                JsonNode limit = gate.path("calls_per_second");
                return limit.isNumber() ? "held to %,.0f/s".formatted(limit.asDouble()) : "ok";
            }
        }
        return "-";
    }

    private static Stream<JsonNode> replicas(JsonNode node) {
        return node.path("replicas").valueStream();
    }

    private static String list(Stream<JsonNode> values) {
        return values.map(Table::text).distinct().collect(joining(", "));
    }
}
