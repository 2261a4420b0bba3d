package larkspur.node;

import static larkspur.node.Checks.require;

import java.net.URI;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import larkspur.api.Keys;
import larkspur.directory.v1.Profile;
import larkspur.platform.ClusterSecret;

/**
 * All that a node is told when it starts.
 *
 * @param profile how others reach it. It binds the ports of its URL and its peer address
 * @param listen the address to bind
 * @param poisonCustomer for drills: payment's handler throws on this customer's orders
 * @param given those of the cluster's options that this node has itself, and not only from the member that it joined
 */
public record NodeSettings(
        int id,
        Profile profile,
        Path dataDir,
        String listen,
        ClusterSecret secret,
        Optional<String> poisonCustomer,
        ClusterSettings cluster,
        Set<ClusterOption> given) {

    /** By default a node's peers reach it this far above its API's port. */
    public static final int PEER_PORT_OFFSET = 100;

    public NodeSettings {
        require(!listen.isBlank(), "--listen must name an address, such as 127.0.0.1 or 0.0.0.0");
        Checks.requireSecret("--cluster-secret", secret.current());
        requireOtherThanKeys(secret.current(), cluster.keys());
    }

    public String clusterSecret() {
        return secret.current();
    }

    static void requireOtherThanKeys(String clusterSecret, Keys keys) {
        require(
                !keys.contains(clusterSecret),
                "--cluster-secret and the keys must differ, since each grants other rights");
    }

    /** For a node that is given all of the cluster's options, as a founder is. */
    public NodeSettings(
            int id,
            Profile profile,
            Path dataDir,
            String listen,
            String clusterSecret,
            Optional<String> poisonCustomer,
            ClusterSettings cluster) {
        this(
                id,
                profile,
                dataDir,
                listen,
                ClusterSecret.of(clusterSecret),
                poisonCustomer,
                cluster,
                EnumSet.allOf(ClusterOption.class));
    }

    /** The profile of one of the nodes that the cluster is created with. */
    public static Profile founder(ClusterSettings cluster, int id) {
        Checks.requireNodeNumber("--id", id, cluster.nodes().size());
        var founding = cluster.founding();
        return founding.founders().get(id).toBuilder()
                .addAllServices(founding.servicesOf(id))
                .build();
    }

    /** A node is known by its URL, however that was typed. */
    static String nameOf(URI url) {
        return (url.getScheme() + "://" + url.getHost() + ":" + url.getPort()).toLowerCase(Locale.ROOT);
    }

    /** The node's host, with its API's port plus {@link #PEER_PORT_OFFSET}. */
    public static String defaultPeer(String option, URI url) {
        Checks.requireNodeUrl(option, url);
        require(
                url.getPort() + PEER_PORT_OFFSET <= Checks.HIGHEST_PORT,
                "%s: %s leaves no room for a peer port %d above it; name one",
                option,
                url,
                PEER_PORT_OFFSET);
        return url.getHost() + ":" + (url.getPort() + PEER_PORT_OFFSET);
    }

    /** Leaves the secrets out, so that settings can be logged. */
    @Override
    public String toString() {
        return "node %d at %s, data in %s, %s".formatted(id, profile.getUrl(), dataDir, cluster);
    }
}
