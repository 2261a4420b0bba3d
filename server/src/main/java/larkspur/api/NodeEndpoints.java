package larkspur.api;

import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** The nodes as the directory knows them, and what an operator can do to one. */
final class NodeEndpoints {
    private final Cluster cluster;

    NodeEndpoints(Cluster cluster) {
        this.cluster = cluster;
    }

    Runnable list(Call call) {
        return () -> call.ok(json -> {
            MapView map = new MapView(cluster.topology());
            Json.objects(json, "nodes", map.nodes(), map::writeNode);
            map.writeMoves(json);
        });
    }

    Route.Endpoint acting(Topology.Action action) {
        return call -> {
            int node = new MapView(cluster.topology())
                    .node(call.id())
                    .orElseThrow(() -> Problem.notFound("There is no such node. /v1/nodes lists their numbers."))
                    .id();
            return () -> cluster.act(
                    node,
                    action,
                    call.author(),
                    result -> answer(call, result, json -> {
                        MapView map = new MapView(cluster.topology());
                        map.writeNode(json, map.nodes().get(node));
                    }));
        };
    }

    static void answer(Call call, Topology.Result result, Consumer<JsonGenerator> ifDone) {
        switch (result) {
            case Topology.Done _ -> call.respond(Json.response(202, ifDone));
            case Topology.Refused(String reason) -> call.fail(new Problem(409, "unsafe", reason));
            case Topology.NoAnswer _, Topology.Unconfirmed _, Topology.Unrecorded _ ->
                call.fail(Problem.unavailable(
                        "The directory did not answer, and may have acted. Send the request again. If it stays silent, it lacks a majority:"
                                + " start the nodes that are down, on an empty disk under the same URL if need be."));
        }
    }
}
