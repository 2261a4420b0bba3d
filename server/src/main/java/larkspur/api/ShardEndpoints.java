package larkspur.api;

import larkspur.api.JsonInput.Shape;
import larkspur.platform.Buckets;
import larkspur.platform.ShardMap;
import tools.jackson.core.JsonGenerator;

/** How many shards there are, and the request for more. */
final class ShardEndpoints {
    private static final Shape SPLIT = Shape.requiring("to");

    private final Cluster cluster;

    ShardEndpoints(Cluster cluster) {
        this.cluster = cluster;
    }

    Runnable read(Call call) {
        return () -> call.ok(this::write);
    }

    Runnable split(Call call) {
        int[] wanted = {0};
        JsonInput in = call.json();
        in.document(SPLIT, _ -> wanted[0] = (int) in.integer(1, Buckets.COUNT));
        return () ->
                cluster.splitTo(wanted[0], call.author(), result -> NodeEndpoints.answer(call, result, this::write));
    }

    private void write(JsonGenerator json) {
        ShardMap map = cluster.shardMap();
        Topology.Splits splits = cluster.topology().splits();
        boolean due = splits.wanted() > map.count();
        json.writeNumberProperty("count", map.count())
                .writeNumberProperty("wanted", due ? splits.wanted() : map.count())
                .writeNumberProperty("founded", map.founded())
                .writeNumberProperty("next_to_split", map.parentOf(map.count()));
        Json.text(json, "waits_for", due ? splits.waitsFor() : "");
    }
}
