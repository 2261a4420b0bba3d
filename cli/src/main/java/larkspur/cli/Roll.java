package larkspur.cli;

import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The directory's roll of nodes, as the API reported it. Reading it asks no other node, so it can be polled. */
record Roll(JsonNode json) {
    private static final Duration BETWEEN_READS = Duration.ofSeconds(1);
    private static final int READS_BEFORE_A_HINT = 30;

    static Roll read(Api api) throws InterruptedException {
        return new Roll(api.get("/v1/nodes"));
    }

    static JsonNode act(Api api, int node, String verb) throws InterruptedException {
        return api.post("/v1/nodes/" + node + "/" + verb, "");
    }

    /** Reads the roll until it is as wanted, and prints each change in the progress. */
    static Roll follow(Api api, Predicate<Roll> wanted, Function<Roll, String> progress, PrintWriter out)
            throws InterruptedException {
        String shown = "";
        int unchanged = 0;
        Roll roll = read(api);
        while (!wanted.test(roll)) {
            String now = progress.apply(roll);
            if (!now.equals(shown)) {
                out.println(now);
                shown = now;
                unchanged = 0;
            } else if (++unchanged == READS_BEFORE_A_HINT) {
                out.println(
                        "This takes a while. A large store is being copied, or `larkspur status` shows who is down.");
            }
            Thread.sleep(BETWEEN_READS);
            roll = read(api);
        }
        return roll;
    }

    /** Returns when these nodes hold nothing. */
    static Roll drain(Api api, List<Integer> nodes, PrintWriter out) throws InterruptedException {
        for (int node : nodes) {
            if (act(api, node, "drain").path("state").asString().equals("draining")) {
                out.printf("Node %d is draining, even if you leave. To stop that: larkspur nodes resume %1$d%n", node);
            }
        }
        // Another node's map may be older, and not yet show the drain.
        long since = read(api).moves().version();
        Roll drained = follow(
                api,
                roll -> nodes.stream().allMatch(node -> roll.isDrained(node, since)),
                roll -> "Replicas left: "
                        + Table.few(nodes.stream().map(id -> "%,d on node %d".formatted(roll.holds(id), id))),
                out);
        // It may even show an earlier drain, which was taken back. Only a command's answer has the directory's word.
        for (int node : nodes) {
            if (!act(api, node, "drain").path("state").asString().equals("drained")) {
                Thread.sleep(BETWEEN_READS);
                return drain(api, nodes, out);
            }
        }
        return drained;
    }

    static boolean isNumber(String name) {
        return name.strip().matches("-?\\d{1,9}");
    }

    /** The nodes that an operator has named by their numbers, machines or zones. A name leaves out those that are gone. */
    List<Integer> select(List<String> names) {
        return names.stream().flatMap(name -> select(name).stream()).distinct().toList();
    }

    private List<Integer> select(String name) {
        if (isNumber(name)) {
            int node = Integer.parseInt(name.strip());
            if (state(node).isEmpty()) {
                throw new Failure("there is no node " + node + "; `larkspur nodes list` shows their numbers");
            }
            return List.of(node);
        }
        List<List<Integer>> meanings = Stream.of("machine", "zone")
                .map(field -> IntStream.range(0, size())
                        .filter(id -> !state(id).equals("gone")
                                && node(id).path(field).isString()
                                && node(id).path(field).asString().equalsIgnoreCase(name.strip()))
                        .boxed()
                        .toList())
                .filter(nodes -> !nodes.isEmpty())
                .distinct()
                .toList();
        if (meanings.size() != 1) {
            throw new Failure((meanings.isEmpty()
                            ? "no node has the machine or zone '%s'; `larkspur nodes list` shows their names"
                            : "'%s' is both a machine and a zone, so give the nodes' numbers")
                    .formatted(name));
        }
        return meanings.getFirst();
    }

    int size() {
        return json.path("nodes").size();
    }

    long holds(int id) {
        return node(id).path("holds").asLong();
    }

    Moves moves() {
        return new Moves(json.path("moves"));
    }

    JsonNode node(int id) {
        return json.path("nodes").path(id);
    }

    /** Whether the node of this number has this URL, and is not gone. */
    boolean lists(int id, URI url) {
        return !state(id).equals("gone") && node(id).path("url").asString("").equals(url.toString());
    }

    /** Empty if there is no such node. */
    String state(int id) {
        return node(id).path("state").asString("");
    }

    private boolean isDrained(int id, long since) {
        if (moves().version() >= since && !state(id).startsWith("drain")) {
            throw new Failure("node %d is no longer draining: it is %s".formatted(id, state(id)));
        }
        return state(id).equals("drained");
    }
}
