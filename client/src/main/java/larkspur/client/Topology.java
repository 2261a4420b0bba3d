package larkspur.client;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import larkspur.platform.Buckets;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The cluster's routing map. Nodes are named by their URLs, and a shard's nodes come with the believed leader first. */
public final class Topology {
    private final NavigableMap<Integer, List<String>> byFirstBucket;
    private final List<String> nodes;
    private final Map<String, String> urlsByNumber;
    private final long version;
    private final @Nullable String tag;

    private Topology(
            NavigableMap<Integer, List<String>> byFirstBucket,
            Map<String, String> urlsByNumber,
            long version,
            @Nullable String tag) {
        this.tag = tag;
        this.urlsByNumber = urlsByNumber;
        this.byFirstBucket = byFirstBucket;
        this.nodes =
                byFirstBucket.values().stream().flatMap(List::stream).distinct().toList();
        this.version = version;
    }

    /** Reads the answer to {@code GET /v1/topology}. Empty unless it is a map with a node for every bucket. */
    public static Optional<Topology> of(HttpClient.Result answer) {
        if (!(answer instanceof HttpResponse response) || response.status() != 200) {
            return Optional.empty();
        }
        try {
            JsonNode map = JsonMapper.shared().readTree(response.body());
            JsonNode nodes = map.required("nodes");
            Map<String, String> urls = new HashMap<>();
            nodes.forEach(node ->
                    urls.put(Integer.toString(urls.size()), node.path("url").asString("")));
            NavigableMap<Integer, List<String>> shards = new TreeMap<>();
            for (JsonNode shard : map.required("shards")) {
                shards.put(
                        shard.required("first_bucket").asInt(),
                        shard.required("nodes")
                                .valueStream()
                                .map(number -> Server.checked(nodes.required(number.asInt())
                                        .required("url")
                                        .asString()))
                                .toList());
            }
            return shards.containsKey(0) && !shards.containsValue(List.of())
                    ? Optional.of(new Topology(
                            shards,
                            urls,
                            map.path("version").asLong(0),
                            response.headers().get("etag")))
                    : Optional.empty();
        } catch (JacksonException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    /** Those that hold a shard. One that was drained stays in the cluster's list, and may be switched off. */
    public List<String> nodes() {
        return nodes;
    }

    public List<String> nodesOf(String customer) {
        return Objects.requireNonNull(byFirstBucket.floorEntry(Buckets.of(customer)))
                .getValue();
    }

    /** The node whose number an answer gives. */
    Optional<String> nodeNumbered(String number) {
        return Optional.ofNullable(urlsByNumber.get(number));
    }

    /** A shard is known by its first bucket, which never changes. */
    int shardOf(String customer) {
        return Objects.requireNonNull(byFirstBucket.floorKey(Buckets.of(customer)));
    }

    /** The nodes of each shard that has one of these buckets, in order. The end is not included. */
    public Collection<List<String>> shardsBetween(int firstBucket, int endBucket) {
        return byFirstBucket
                .subMap(byFirstBucket.floorKey(firstBucket), endBucket)
                .values();
    }

    /** The same request, but answered with 304 while this map is current. */
    HttpRequest unlessCurrent(HttpRequest request) {
        return tag == null
                ? request
                : HttpRequest.get(request.target(), request.headers().with("if-none-match", tag));
    }

    /** A node that has missed some news gives an older map. */
    boolean olderThan(Topology other) {
        return version < other.version;
    }
}
