package larkspur.cli;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.PrintWriter;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "status",
        description = "Show what needs attention, the nodes, the providers, the backlog and any moves.")
final class StatusCommand implements Callable<Integer> {
    private static final int NEEDS_ATTENTION = 3;

    private static final int MOST_NODES_SHOWN = 50;

    @Mixin
    private OperatorOptions operator;

    @Option(names = "--check", description = "Exit with 3 if anything needs attention, or if the health is unknown.")
    private boolean check;

    @Override
    public Integer call() throws InterruptedException {
        Api api = operator.api();
        var cluster = (ObjectNode) read(api);
        cluster.set("health", HealthStatus.read(api).json());
        operator.print(cluster, out -> describe(cluster, out));
        return !check || new HealthStatus(cluster.path("health")).isAllClear() ? ExitCode.OK : NEEDS_ATTENTION;
    }

    /** Every page, as one. */
    static JsonNode read(Api api) throws InterruptedException {
        var cluster = (ObjectNode) api.get("/v1/cluster");
        while (cluster.hasNonNull("next_cursor")) {
            JsonNode page = api.get("/v1/cluster?cursor="
                    + Api.escape(cluster.path("next_cursor").asString()));
            page.path("nodes").forEach(cluster.withArrayProperty("nodes")::add);
            cluster.set("next_cursor", page.path("next_cursor"));
        }
        return cluster;
    }

    static void describe(JsonNode cluster, PrintWriter out) {
        var health = new HealthStatus(cluster.path("health"));
        health.print(out);
        out.println();
        var table = new Table("NODE", "URL", "STATE", "REPLICAS", "LEADS", "PAYMENT", "WAREHOUSE");
        List<NodeStatus> nodes = NodeStatus.all(cluster);
        List<NodeStatus> shown = nodes.stream()
                .filter(node -> nodes.size() <= MOST_NODES_SHOWN || !node.isWell(health))
                .toList();
        for (NodeStatus node : shown) {
            table.add(
                    node.json().path("id"),
                    node.json().path("url"),
                    node.state(),
                    node.replicas().count(),
                    node.leads(),
                    node.provider("payment", health),
                    node.provider("warehouse", health));
        }
        table.print(out);
        if (shown.size() < nodes.size()) {
            out.printf(
                    "%,d nodes are ready, find both providers ok, and are not shown.%n", nodes.size() - shown.size());
        }

        describeMachines(nodes, out);
        describeBacklog(cluster, out);
        new VersionStatus(cluster).print(out);
        new Moves(cluster.path("moves")).print(out);
        describeDifferingOptions(nodes, out);
    }

    /** Nothing, unless some machine has several nodes. */
    private static void describeMachines(List<NodeStatus> nodes, PrintWriter out) {
        var machines = nodes.stream()
                .filter(node -> node.json().path("machine").isString()
                        && !node.json().path("state").asString().equals("gone"))
                .collect(groupingBy(node -> node.json().path("machine").asString(), TreeMap::new, toList()));
        if (machines.values().stream().anyMatch(own -> own.size() > 1)) {
            var table = new Table("MACHINE", "ZONE", "NODES", "READY", "REPLICAS", "LEADS");
            machines.values()
                    .forEach(own -> table.add(
                            own.getFirst().json().path("machine"),
                            own.getFirst().json().path("zone"),
                            own.size(),
                            own.stream()
                                    .filter(node -> node.json().path("ready").asBoolean())
                                    .count(),
                            own.stream().flatMap(NodeStatus::replicas).count(),
                            own.stream().mapToLong(NodeStatus::leads).sum()));
            out.println();
            table.print(out);
        }
    }

    static void describeDifferingOptions(List<NodeStatus> nodes, PrintWriter out) {
        nodes.stream()
                .filter(node -> !node.differingOptions().isEmpty())
                .collect(groupingBy(NodeStatus::differingOptions, TreeMap::new, toList()))
                .forEach((flags, differing) -> out.printf(
                        "%s %s started with another %s than the cluster has. The cluster's value counts, and only `larkspur settings` changes it.%n",
                        differing.size() == 1 ? "Node" : "Nodes",
                        Table.few(differing.stream().map(node -> node.json().path("id"))),
                        flags));
    }

    private static void describeBacklog(JsonNode cluster, PrintWriter out) {
        JsonNode backlog = cluster.path("backlog");
        JsonNode unanswered = backlog.path("unanswered_shards");
        if (!unanswered.isEmpty()) {
            out.printf(
                    "%nThese shards did not answer, so the totals are unknown: %s%n",
                    Table.few(unanswered.valueStream()));
        } else {
            out.println();
        }
        JsonNode sums = unanswered.isEmpty() ? backlog : backlog.path("at_least");
        UnaryOperator<String> count = name -> {
            long sum = sums.path(name).asLong(0);
            return unanswered.isEmpty() ? "%,d".formatted(sum) : sum == 0 ? "?" : "at least %,d".formatted(sum);
        };
        out.printf("Orders:  %s accepted, %s settled%n", count.apply("accepted"), count.apply("settled"));
        out.printf(
                "Backlog: %s moving and %s stuck, with a limit of %s; %s finishing a capture or an undo%n",
                count.apply("moving"), count.apply("stuck"), count.apply("limit"), count.apply("finishing"));
        if (sums.path("waiting").asLong(0) > 0) {
            out.printf("Waits:   %s waiting, outside the limit%n", count.apply("waiting"));
        }
        if (sums.path("limit").asLong(0) > sums.path("configured_limit").asLong(Long.MAX_VALUE)) {
            out.printf("The limit is being lowered to %s, as the backlog allows.%n", count.apply("configured_limit"));
        }
        out.printf(
                "Dead letters: %s%s%n",
                count.apply("dead_letters"),
                sums.path("dead_letters").asLong(0) == 0 ? "" : " (see `larkspur dead-letters causes`)");
        new FeedStatus(cluster).print(out);
        new BackupStatus(cluster).print(out);
    }
}
