package larkspur.cli;

import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "nodes", description = "List, drain and retire nodes.", synopsisSubcommandLabel = "COMMAND")
final class NodesCommand {
    private static final String NUMBER = "Its number, as `nodes list` shows it.";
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

    @Command(name = "drain", description = "Move every replica off these nodes, and say when they can be switched off.")
    void drain(
            @Mixin OperatorOptions operator,
            @Parameters(paramLabel = "NODE", arity = "1..*", split = LIST, hideParamSyntax = true, description = NUMBER)
                    List<Integer> nodes)
            throws InterruptedException {
        Api api = operator.api();
        requireAll(Roll.read(api), nodes);
        Roll roll = Roll.drain(api, nodes, operator.aside());
        operator.print(
                roll.json(),
                out -> nodes.forEach(node -> out.printf("Node %d holds nothing, and can be switched off.%n", node)));
    }

    @Command(name = "resume", description = "Put a draining or drained node back to work.")
    void resume(@Mixin OperatorOptions operator, @Parameters(paramLabel = "NODE", description = NUMBER) int node)
            throws InterruptedException {
        JsonNode resumed = Roll.act(operator.api(), node, "resume");
        operator.print(
                resumed, out -> out.printf("Node %d gets its share of replicas for as long as it runs.%n", node));
    }

    @Command(name = "gone", description = "Declare that a node's disk is gone for good. This can't be taken back.")
    void gone(
            @Mixin OperatorOptions operator,
            @Parameters(paramLabel = "NODE", description = NUMBER) int node,
            @Option(
                            names = {"-y", "--yes"},
                            description = "Don't ask.")
                    boolean yes)
            throws IOException, InterruptedException {
        Api api = operator.api();
        Roll roll = Roll.read(api);
        requireAll(roll, List.of(node));
        if (!yes) {
            operator.aside()
                    .printf("""
                    Node %d at %s is %s, and the map has %,d replicas on it.

                    A replica that restarts waits to hear from all its peers, since any of them may hold the last copy of
                    an accepted order. After this, none waits for node %1$d. If another of their disks is lost or restored
                    before those replicas are rebuilt, accepted orders may then be lost for good. Node %1$d can never return.

                    If its disk may still be readable, start the node on that disk instead. If the disk is lost, you
                    can also start the node on an empty folder.

                    """, node, Table.text(roll.node(node).path("url")), roll.state(node), roll.holds(node));
            operator.confirm("To go on, type the node's number:", Integer.toString(node));
        }
        operator.print(
                Roll.act(api, node, "gone"),
                out -> out.printf("Node %d is gone. `larkspur status` shows the repair of its replicas.%n", node));
    }

    private static void requireAll(Roll roll, List<Integer> nodes) {
        for (int node : nodes) {
            if (roll.state(node).isEmpty()) {
                throw new Failure("there is no node " + node + "; `larkspur nodes list` shows their numbers");
            }
        }
    }
}
