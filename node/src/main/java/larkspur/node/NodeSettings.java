package larkspur.node;

import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.platform.Buckets;

/**
 * All that a node is told when it starts. A value that can't work is refused here, by the name of its option.
 *
 * @param id this node's place in {@code nodes} and {@code peers}, whose ports it binds
 * @param listen the address to bind
 * @param nodes each node's API, by number
 * @param peers where the nodes reach each other, by number; unresolved, since a name may move to a new machine
 * @param serviceNodes confines a service to these nodes; one that is absent may be placed on any
 * @param backlogLimit unsettled orders in the whole cluster
 * @param keyWindow how long a client's idempotency key is remembered
 * @param callTimeout how long a call to a provider may take before its outcome counts as unknown
 * @param poisonCustomer for drills: payment's handler throws on this customer's orders
 */
public record NodeSettings(
        int id,
        Path dataDir,
        String listen,
        List<URI> nodes,
        List<InetSocketAddress> peers,
        int shards,
        Map<String, List<Integer>> serviceNodes,
        List<URI> paymentUrls,
        List<URI> warehouseUrls,
        String storefrontKey,
        String operatorKey,
        String clusterSecret,
        long backlogLimit,
        Duration retryBudget,
        Duration keyWindow,
        Duration callTimeout,
        Optional<String> poisonCustomer) {

    /** By default a node's peers reach it this far above its API's port. */
    public static final int PEER_PORT_OFFSET = 100;

    private static final int HIGHEST_PORT = 65_535;
    static final List<String> SERVICES = List.of("intake", "payment", "stock", "shipping");

    public NodeSettings {
        nodes = List.copyOf(nodes);
        peers = List.copyOf(peers);
        serviceNodes = serviceNodes.entrySet().stream()
                .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, entry -> List.copyOf(entry.getValue())));

        require(!nodes.isEmpty(), "--nodes must name at least one node");
        nodes.forEach(NodeSettings::requireNodeUrl);
        require(
                peers.size() == nodes.size(),
                "--peers names %d nodes but --nodes names %d",
                peers.size(),
                nodes.size());
        requireDistinct(
                "--nodes and --peers name",
                Stream.concat(
                                nodes.stream().map(url -> url.getHost() + ":" + url.getPort()),
                                peers.stream().map(peer -> peer.getHostString() + ":" + peer.getPort()))
                        .toList());
        requireNodeNumber("--id", id, nodes.size());
        require(!listen.isBlank(), "--listen must name an address, such as 127.0.0.1 or 0.0.0.0");
        require(shards >= 1 && shards <= Buckets.COUNT, "--shards must be 1 to %d, not %d", Buckets.COUNT, shards);
        for (var entry : serviceNodes.entrySet()) {
            requirePlacement(entry.getKey(), entry.getValue(), nodes.size());
        }
        requireRegions("--payment-url", paymentUrls);
        requireRegions("--warehouse-url", warehouseUrls);
        requireSecret("--storefront-key", storefrontKey);
        requireSecret("--operator-key", operatorKey);
        requireSecret("--cluster-secret", clusterSecret);
        require(
                new HashSet<>(List.of(storefrontKey, operatorKey, clusterSecret)).size() == 3,
                "--storefront-key, --operator-key and --cluster-secret must differ, since each grants other rights");
        require(backlogLimit >= shards, "--backlog-limit must be at least %d, one order for each shard", shards);
        require(retryBudget.isPositive(), "--retry-budget must be more than zero");
        require(keyWindow.isPositive(), "--key-window must be more than zero");
        require(callTimeout.isPositive(), "--call-timeout must be more than zero");
    }

    /** Each node's host, with its API's port plus {@link #PEER_PORT_OFFSET}. */
    public static List<InetSocketAddress> defaultPeers(List<URI> nodes) {
        for (URI url : nodes) {
            requireNodeUrl(url);
            require(
                    url.getPort() + PEER_PORT_OFFSET <= HIGHEST_PORT,
                    "--nodes: %s leaves no room for a peer port %d above it; give --peers",
                    url,
                    PEER_PORT_OFFSET);
        }
        return nodes.stream()
                .map(url -> InetSocketAddress.createUnresolved(url.getHost(), url.getPort() + PEER_PORT_OFFSET))
                .toList();
    }

    /** Leaves the secrets out, so that settings can be logged. */
    @Override
    public String toString() {
        return "node %d of %d at %s, %d shards, data in %s, payment at %s, warehouse at %s, backlog limit %d, retry budget %s"
                .formatted(
                        id,
                        nodes.size(),
                        nodes.get(id),
                        shards,
                        dataDir,
                        paymentUrls,
                        warehouseUrls,
                        backlogLimit,
                        retryBudget);
    }

    private static void requirePlacement(String service, List<Integer> numbers, int nodeCount) {
        require(SERVICES.contains(service), "--service-nodes: '%s' is not one of %s", service, SERVICES);
        require(!numbers.isEmpty(), "--service-nodes gives %s no node", service);
        numbers.forEach(number -> requireNodeNumber("--service-nodes", number, nodeCount));
        requireDistinct("--service-nodes gives " + service + " node", numbers);
    }

    private static void requireNodeNumber(String option, int number, int nodeCount) {
        require(
                number >= 0 && number < nodeCount,
                "%s: there is no node %d; --nodes names nodes 0 to %d",
                option,
                number,
                nodeCount - 1);
    }

    private static void requireNodeUrl(URI url) {
        requireHttp("--nodes", url);
        require(url.getPort() > 0, "--nodes: %s needs a port, as in http://10.0.0.1:8080", url);
    }

    private static void requireRegions(String option, List<URI> urls) {
        require(!urls.isEmpty(), "%s must name at least one URL", option);
        urls.forEach(url -> requireHttp(option, url));
    }

    private static void requireHttp(String option, URI url) {
        require(url.getUserInfo() == null, "%s: a URL must not hold a user name or password", option);
        require(
                "http".equalsIgnoreCase(url.getScheme()) && url.getHost() != null && url.getPort() <= HIGHEST_PORT,
                "%s: '%s' is not a URL such as http://10.0.0.1:8080",
                option,
                url);
    }

    /** A key travels in a header, where anything but visible ASCII would arrive changed. */
    private static void requireSecret(String option, String secret) {
        require(secret.matches("\\p{Graph}+"), "%s must be visible ASCII characters, without spaces", option);
    }

    private static void requireDistinct(String subject, Collection<?> values) {
        Set<Object> seen = new HashSet<>();
        values.forEach(value -> require(seen.add(value), "%s %s twice", subject, value));
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static void require(boolean condition, String format, Object... arguments) {
        if (!condition) {
            throw new IllegalArgumentException(format.formatted(arguments));
        }
    }
}
