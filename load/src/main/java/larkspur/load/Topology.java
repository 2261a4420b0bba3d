package larkspur.load;

import java.util.List;
import java.util.Optional;
import larkspur.platform.Buckets;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The cluster's routing map.
 *
 * @param shards the URLs of each shard's nodes, with its leader first
 */
record Topology(List<String> nodes, List<List<String>> shards) {
    /** Empty unless the answer is a map with a node for every shard. */
    static Optional<Topology> of(HttpClient.Result result) {
        if (!(result instanceof HttpResponse response) || response.status() != 200) {
            return Optional.empty();
        }
        try {
            JsonNode map = JsonMapper.shared().readTree(response.body());
            List<String> nodes = map.path("nodes")
                    .valueStream()
                    .map(node -> node.required("url").asString())
                    .toList();
            List<List<String>> shards = map.path("shards")
                    .valueStream()
                    .map(shard -> shard.path("nodes")
                            .valueStream()
                            .map(number -> map.required("nodes")
                                    .required(number.asInt())
                                    .required("url")
                                    .asString())
                            .toList())
                    .toList();
            return shards.isEmpty() || shards.contains(List.of())
                    ? Optional.empty()
                    : Optional.of(new Topology(nodes, shards));
        } catch (JacksonException _) {
            return Optional.empty();
        }
    }

    List<String> nodesOf(String customer) {
        return shards.get(Buckets.shardOf(Buckets.of(customer), shards.size()));
    }
}
