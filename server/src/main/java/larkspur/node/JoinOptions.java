package larkspur.node;

import java.net.URI;
import java.util.List;
import larkspur.directory.v1.Profile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a node that enters a running cluster. */
final class JoinOptions {
    @Option(
            names = "--join",
            split = NodeCommand.LIST,
            splitSynopsisLabel = ",",
            paramLabel = "URL",
            description =
                    "Join the cluster of these nodes, and take its settings. Then only --url, --data-dir and --cluster-secret are needed.")
    List<URI> members = List.of();

    @Option(names = "--url", paramLabel = "URL", description = "With --join: this node's API, as others reach it.")
    @Nullable
    URI url;

    @Option(
            names = "--peer",
            paramLabel = "HOST:PORT",
            description = "With --join: where other nodes reach this one (default: 100 ports above --url).")
    @Nullable
    String peer;

    @Option(
            names = "--services",
            split = NodeCommand.LIST,
            splitSynopsisLabel = ",",
            paramLabel = "SERVICE",
            description = "With --join: which of the services in the cluster's --service-nodes this node holds too.")
    List<String> services = List.of();

    Profile profile(TlsOptions tls, String listen) {
        if (url == null) {
            throw new IllegalArgumentException("--join needs --url, by which the others will reach this node");
        }
        members.forEach(member -> Checks.requireNodeUrl("--join", member));
        Checks.requireNodeUrl("--url", url);
        tls.check(listen, "--url", List.of(url));
        tls.check(listen, "--join", members);
        String address = peer == null ? NodeSettings.defaultPeer("--url", url) : peer;
        Checks.address("--peer", address);
        return Profile.newBuilder()
                .setUrl(NodeSettings.nameOf(url))
                .setPeer(address)
                .addAllServices(services)
                .build();
    }
}
