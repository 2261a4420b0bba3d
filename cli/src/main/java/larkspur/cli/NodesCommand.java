package larkspur.cli;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "nodes", description = "List, await, drain and retire nodes.", synopsisSubcommandLabel = "COMMAND")
final class NodesCommand {
    private static final String NUMBER =
            "A number, as `nodes list` shows it. The name of a machine or a zone stands for all of its nodes.";
    private static final String LIST = "[,\\s]+";

    @Command(name = "list", description = "List the nodes as the directory knows them, and any moves.")
    void list(@Mixin OperatorOptions operator) throws InterruptedException {
        Roll roll = Roll.read(operator.api());
        operator.print(roll.json(), out -> {
            Table.of(roll.json().path("nodes"), "id", "url", "zone", "machine", "state", "holds", "target")
                    .print(out);
            roll.moves().print(out);
        });
    }

    @Command(
            name = "wait",
            description = "Return once these nodes are ready, as between two steps of a rolling restart.")
    void await(
            @Mixin OperatorOptions operator,
            @Parameters(paramLabel = "NODE", arity = "1..*", split = LIST, hideParamSyntax = true, description = NUMBER)
                    List<String> names)
            throws InterruptedException {
        Api api = operator.api();
        Roll roll = Roll.read(api);
        List<Integer> nodes = roll.select(names).stream()
                .filter(node -> !roll.state(node).equals("drained"))
                .toList();
        for (int node : nodes) {
            URI readiness = URI.create(roll.node(node).path("url").asString() + "/readyz");
            for (boolean told = false; !api.answersOk(readiness); told = true) {
                if (!told) {
                    operator.aside()
                            .printf("Waiting for node %d. If that takes long, `larkspur status` says why.%n", node);
                }
                Thread.sleep(Duration.ofSeconds(1));
            }
        }
        operator.print(Roll.read(api).json(), out -> nodes.forEach(node -> out.printf("Node %d is ready.%n", node)));
    }

    @Command(name = "drain", description = "Move every replica off these nodes, and say when they can be switched off.")
    void drain(
            @Mixin OperatorOptions operator,
            @Parameters(paramLabel = "NODE", arity = "1..*", split = LIST, hideParamSyntax = true, description = NUMBER)
                    List<String> names)
            throws InterruptedException {
        Api api = operator.api();
        List<Integer> nodes = Roll.read(api).select(names);
        Roll roll = Roll.drain(api, nodes, operator.aside());
        operator.print(
                roll.json(),
                out -> nodes.forEach(node -> out.printf("Node %d holds nothing, and can be switched off.%n", node)));
    }

    @Command(name = "resume", description = "Put a draining or drained node back to work.")
    void resume(@Mixin OperatorOptions operator, @Parameters(paramLabel = "NODE", description = NUMBER) String name)
            throws InterruptedException {
        Api api = operator.api();
        for (int node : Roll.read(api).select(List.of(name))) {
            operator.print(
                    Roll.act(api, node, "resume"),
                    out -> out.printf("Node %d gets its share of replicas for as long as it runs.%n", node));
        }
    }

    @Command(name = "gone", description = "Declare that a node's disk is gone for good. This can't be taken back.")
    void gone(
            @Mixin OperatorOptions operator,
            @Parameters(paramLabel = "NODE", description = NUMBER) String name,
            @Option(
                            names = {"-y", "--yes"},
                            description = "Don't ask.")
                    boolean yes)
            throws IOException, InterruptedException {
        Api api = operator.api();
        Roll roll = Roll.read(api);
        List<Integer> nodes = roll.select(List.of(name));
        if (!yes) {
            for (int node : nodes) {
                operator.aside()
                        .printf(
                                "Node %d at %s is %s, and the map has %,d replicas on it.%n",
                                node, Table.text(roll.node(node).path("url")), roll.state(node), roll.holds(node));
            }
            operator.aside().println("""

                    A replica that restarts waits to hear from all its peers, since any of them may hold the last copy of
                    an accepted order. None waits for a node that is gone. If another of their disks is lost or restored
                    before those replicas are rebuilt, accepted orders may then be lost for good. A gone node can never return.

                    If its disk may still be readable, start the node on that disk instead. If the disk is lost, you
                    can also start the node on an empty folder.
                    """);
            operator.confirm(
                    Roll.isNumber(name) ? "To go on, type the node's number:" : "To go on, type the name again:",
                    name.strip());
        }
        for (int node : nodes) {
            operator.print(
                    Roll.act(api, node, "gone"),
                    out -> out.printf("Node %d is gone. `larkspur status` shows the repair of its replicas.%n", node));
        }
    }
}
