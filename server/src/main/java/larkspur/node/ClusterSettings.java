package larkspur.node;

import static larkspur.node.Checks.require;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.api.Keys;
import larkspur.archive.ArchiveSettings;
import larkspur.backup.BackupSettings;
import larkspur.directory.Founding;
import larkspur.directory.v1.Profile;
import larkspur.feed.FeedSettings;
import larkspur.node.v1.JoinResponse;
import larkspur.platform.Buckets;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a node is told about its cluster as it starts. Founders have it from their options, and pass it to those that join as JSON: add
 * components, and never rename one. A running node takes its keys, limits and times from {@link LiveSettings}.
 *
 * @param nodes each founder's API, by number
 * @param peers where the founders are reached by other nodes, as HOST:PORT
 * @param serviceNodes confines a service to these founders, and to nodes that join for it
 * @param backlogLimit unsettled orders in the whole cluster
 * @param keyWindow how long a client's idempotency key is remembered after its order has been archived
 * @param callTimeout how long a call to a provider may take before its outcome counts as unknown
 * @param repairAfter how long a node may be silent before its replicas are rebuilt elsewhere
 * @param requireFencingToken whether an order without that header is refused
 */
public record ClusterSettings(
        List<URI> nodes,
        List<String> peers,
        int shards,
        Map<String, List<Integer>> serviceNodes,
        List<URI> paymentUrls,
        List<URI> warehouseUrls,
        Keys keys,
        long backlogLimit,
        Duration retryBudget,
        Duration keyWindow,
        Duration callTimeout,
        Duration repairAfter,
        boolean requireFencingToken,
        BackupSettings backup,
        ArchiveSettings archive,
        FeedSettings feed,
        PrivacySettings privacy) {

    /** Enough for 24 nodes, and even on 3, 4, 6, 8 and 12. */
    public static final int DEFAULT_SHARDS = 24;

    public static final String DEFAULT_RETRY_BUDGET = "15m";

    static final List<String> SERVICES = List.of("intake", "payment", "stock", "shipping");

    public ClusterSettings {
        nodes = List.copyOf(nodes);
        peers = List.copyOf(peers);
        serviceNodes = serviceNodes.entrySet().stream()
                .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, entry -> List.copyOf(entry.getValue())));

        require(!nodes.isEmpty(), "--nodes must name at least one node");
        nodes.forEach(url -> Checks.requireNodeUrl("--nodes", url));
        peers.forEach(peer -> Checks.address("--peers", peer));
        require(
                peers.size() == nodes.size(),
                "--peers names %d nodes but --nodes names %d",
                peers.size(),
                nodes.size());
        Checks.requireDistinct(
                "--nodes and --peers name",
                Stream.concat(nodes.stream().map(url -> url.getHost() + ":" + url.getPort()), peers.stream())
                        .toList());
        require(shards >= 1 && shards <= Buckets.COUNT, "--shards must be 1 to %d, not %d", Buckets.COUNT, shards);
        for (var entry : serviceNodes.entrySet()) {
            requirePlacement(entry.getKey(), entry.getValue(), nodes.size());
        }
        new RegionUrls(paymentUrls).check("--payment-url");
        new RegionUrls(warehouseUrls).check("--warehouse-url");
        require(backlogLimit >= shards, "--backlog-limit must be at least %d, one order for each shard", shards);
        require(retryBudget.isPositive(), "--retry-budget must be more than zero");
        require(keyWindow.isPositive(), "--key-window must be more than zero");
        require(callTimeout.isPositive(), "--call-timeout must be more than zero");
        require(repairAfter.isPositive(), "--repair-after must be more than zero");
    }

    /** A member of a later version may know more settings, and one of an earlier version fewer. */
    static ClusterSettings of(JoinResponse welcome) {
        return JsonMapper.shared()
                .readerFor(ClusterSettings.class)
                .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .without(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                .readValue(welcome.getSettings());
    }

    String toJson() {
        return JsonMapper.shared().writeValueAsString(this);
    }

    public ClusterSettings withProviders(List<URI> payment, List<URI> warehouse) {
        return new ClusterSettings(
                nodes,
                peers,
                shards,
                serviceNodes,
                payment,
                warehouse,
                keys,
                backlogLimit,
                retryBudget,
                keyWindow,
                callTimeout,
                repairAfter,
                requireFencingToken,
                backup,
                archive,
                feed,
                privacy);
    }

    /** For a new cluster. One that an earlier release founded may have fewer, and its layout can't change. */
    public void requireAllCopies() {
        requireAllCopies(serviceNodes, nodes.size());
    }

    static void requireAllCopies(Map<String, List<Integer>> serviceNodes, int founders) {
        require(
                founders != 2,
                "A cluster needs one node, or at least three. With two, either one's failure stops every shard, and each start waits for"
                        + " an operator. If the cluster was founded with two, start its other founder first");
        int copies = Math.min(Founding.COPIES, founders);
        new TreeMap<>(serviceNodes)
                .forEach((service, numbers) -> require(
                        numbers.size() >= copies,
                        "--service-nodes must give %s at least %d nodes, one for each copy of its shards. If the cluster was founded"
                                + " with fewer, start another of its founders first",
                        service,
                        copies));
    }

    public Founding founding() {
        List<Profile> founders = IntStream.range(0, nodes.size())
                .mapToObj(node -> Profile.newBuilder()
                        .setUrl(NodeSettings.nameOf(nodes.get(node)))
                        .setPeer(peers.get(node))
                        .build())
                .toList();
        return founding(founders, shards, serviceNodes);
    }

    static Founding founding(List<Profile> founders, int shards, Map<String, List<Integer>> serviceNodes) {
        List<String> shared = serviceNodes.keySet().containsAll(SERVICES) ? List.of() : List.of(MapPlacement.SHARED);
        return new Founding(founders, shards, shared, serviceNodes);
    }

    /** Leaves the secrets out, so that settings can be logged. */
    @Override
    public String toString() {
        return "%d founders, %d shards, payment at %s, warehouse at %s"
                .formatted(nodes.size(), shards, paymentUrls, warehouseUrls);
    }

    static void requirePlacement(String service, List<Integer> numbers, int nodeCount) {
        require(SERVICES.contains(service), "--service-nodes: '%s' is not one of %s", service, SERVICES);
        require(!numbers.isEmpty(), "--service-nodes gives %s no node", service);
        numbers.forEach(number -> Checks.requireNodeNumber("--service-nodes", number, nodeCount));
        Checks.requireDistinct("--service-nodes gives " + service + " node", numbers);
    }
}
