package larkspur.cli;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.PrintWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "status", description = "Show the nodes, the providers, the backlog and any moves.")
final class StatusCommand implements Callable<Integer> {
    /** A healthy order settles in about a second. */
    private static final int LONG_WAIT_SECONDS = 15;

    private static final int MOST_NODES_SHOWN = 50;

    @Mixin
    private OperatorOptions operator;

    @Override
    public Integer call() throws InterruptedException {
        JsonNode cluster = read(operator.api());
        operator.print(cluster, out -> describe(cluster, out));
        return ExitCode.OK;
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
        var table = new Table("NODE", "URL", "STATE", "REPLICAS", "LEADS", "PAYMENT", "WAREHOUSE");
        List<NodeStatus> nodes = NodeStatus.all(cluster);
        List<NodeStatus> shown = nodes.stream()
                .filter(node -> nodes.size() <= MOST_NODES_SHOWN || !node.isWell())
                .toList();
        for (NodeStatus node : shown) {
            table.add(
                    node.json().path("id"),
                    node.json().path("url"),
                    node.state(),
                    node.replicas().count(),
                    node.leads(),
                    node.gate("payment"),
                    node.gate("warehouse"));
        }
        table.print(out);
        if (shown.size() < nodes.size()) {
            out.printf(
                    "%,d nodes are ready, find both providers ok, and are not shown.%n", nodes.size() - shown.size());
        }

        describeBacklog(cluster, out);
        new VersionStatus(cluster).print(out);
        new FenceStatus(cluster).print(out, "larkspur recover");
        new Moves(cluster.path("moves")).print(out);
        if (nodes.stream().noneMatch(NodeStatus::leadsDirectory)) {
            out.println(
                    "The directory has no leader. Orders don't need it, but nothing is repaired or moved until it has.");
        }
        nodes.forEach(node -> describeWaits(node, out));
        describeDifferingOptions(nodes, out);
        describeDoubts(nodes, out);
    }

    /** Each one once, since one node's may be only the result of another's. */
    private static void describeDoubts(List<NodeStatus> nodes, PrintWriter out) {
        Set<String> told = new HashSet<>();
        for (NodeStatus node : nodes) {
            if (!node.doubt().isEmpty() && told.add(node.doubt())) {
                out.printf("Node %s is not ready. %s%n", node.json().path("id"), node.doubt());
            }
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
        long waitedSeconds = cluster.path("oldest_pending_ms").asLong(0) / 1000;
        if (waitedSeconds >= LONG_WAIT_SECONDS) {
            out.printf("The oldest pending order has waited %,d s.%n", waitedSeconds);
        }
        if (sums.path("limit").asLong(0) > sums.path("configured_limit").asLong(Long.MAX_VALUE)) {
            out.printf("The limit is being lowered to %s, as the backlog allows.%n", count.apply("configured_limit"));
        }
        out.printf(
                "Dead letters: %s%s%n",
                count.apply("dead_letters"),
                sums.path("dead_letters").asLong(0) == 0 ? "" : " (see `larkspur dead-letters causes`)");
        describeRefusals(cluster, sums, out);
        new FeedStatus(cluster).print(out);
        new ArchiveStatus(cluster).print(out);
        new BackupStatus(cluster).print(out);
    }

    private static void describeRefusals(JsonNode cluster, JsonNode sums, PrintWriter out) {
        for (String code : List.of("storage_full", "backlog_full")) {
            long shards = sums.path("shards_" + code).asLong(0);
            if (shards > 0) {
                out.printf("New orders are refused with %s in %,d of the shards.%n", code, shards);
            }
        }
        long turnedAway = cluster.path("nodes")
                .valueStream()
                .mapToLong(node -> node.at("/latency/turned_away/count").asLong(0))
                .sum();
        if (turnedAway > 0) {
            out.printf("Orders that got a 503 in the last 5 s: %,d%n", turnedAway);
        }
    }

    private static void describeWaits(NodeStatus node, PrintWriter out) {
        String damaged = Table.few(node.damagedReplicas().map(Moves::name));
        if (!damaged.isEmpty()) {
            out.printf(
                    "Node %s has damaged rows in %s, and needs a peer's copy and room for it. Its log says which is missing.%n",
                    node.json().path("id"), damaged);
        }
        node.replicasAwaitingPeers()
                .collect(groupingBy(
                        replica -> Table.few(replica.path("waiting_for").valueStream()), TreeMap::new, toList()))
                .forEach((awaited, waiting) -> out.printf(
                        "Node %s waits for node %s before it takes part in %s.%n",
                        node.json().path("id"),
                        awaited,
                        Table.few(waiting.stream().map(Moves::name))));
    }
}
