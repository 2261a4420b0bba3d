package larkspur.node;

import static larkspur.node.Checks.require;

import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import larkspur.directory.v1.Profile;
import larkspur.transport.Identity;
import larkspur.transport.Trust;
import larkspur.transport.Urls;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code node} that secure its connections. Each node has its own: one that joins takes none of them from the cluster. */
final class TlsOptions {
    @Option(
            names = "--tls-dir",
            paramLabel = "DIR",
            description = "Speak only TLS, with the cert.pem, key.pem and ca.pem that `larkspur certs` made.")
    private @Nullable Path dir;

    @Option(
            names = "--provider-ca",
            paramLabel = "FILE",
            description = "The CA of providers at https URLs (default: the JDK's public ones).")
    private @Nullable Path providerCa;

    @Option(
            names = "--receiver-ca",
            paramLabel = "FILE",
            description =
                    "The CAs of the webhook's receiver and of the collector of traces (default: the JDK's public ones).")
    private @Nullable Path receiverCa;

    @Option(
            names = "--payment-key",
            defaultValue = "",
            paramLabel = "KEY",
            description = "Sent to payment's adapter as a bearer token. A node that joins needs it too.")
    private String paymentKey;

    @Option(
            names = "--warehouse-key",
            defaultValue = "",
            paramLabel = "KEY",
            description = "The same for the warehouse's adapter.")
    private String warehouseKey;

    @Option(
            names = "--allow-plaintext",
            description =
                    "Listen, and call providers or a bucket, beyond loopback without TLS. The network can then read keys, orders and payment tokens.")
    private boolean allowPlaintext;

    Trust receivers() {
        return Trust.of(receiverCa);
    }

    /** Reads no file. */
    void check(String listen, String option, List<URI> nodes) {
        for (URI node : nodes) {
            require(
                    Urls.hasTls(node) == (dir != null),
                    dir == null
                            ? "%s: %s needs --tls-dir, which `larkspur certs` makes"
                            : "%s: with --tls-dir, write https:// in place of %s",
                    option,
                    node);
        }
        require(
                dir != null || allowPlaintext || isLoopback(listen),
                "--listen %s reaches beyond this machine, and keys and orders would travel unencrypted."
                        + " Give --tls-dir, which `larkspur certs` makes, or --allow-plaintext",
                listen);
    }

    /** A node that joins calls whatever the founders were allowed to. */
    Security open(NodeSettings founder) {
        for (ProviderKind provider : ProviderKind.values()) {
            provider.in(founder.cluster()).urls().forEach(url -> checkProvider(provider.option, url));
        }
        return open(founder.profile());
    }

    void checkProvider(String option, URI url) {
        requirePrivate(option, url, "payment tokens and addresses");
    }

    void checkBucket(URI endpoint) {
        requirePrivate("--archive-endpoint", endpoint, "customers' names and addresses");
    }

    private void requirePrivate(String option, URI url, String secrets) {
        require(
                Urls.hasTls(url) || allowPlaintext || isLoopback(new InetSocketAddress(url.getHost(), 0)),
                "%s: %s may reach beyond this machine, and %s would travel unencrypted."
                        + " Write https:// if it has TLS, or give --allow-plaintext",
                option,
                url,
                secrets);
    }

    Security open(Profile profile) {
        ProviderAccess providers = new ProviderAccess(Trust.of(providerCa), providerKeys(), allowPlaintext);
        if (dir == null) {
            return new Security(null, Optional.empty(), providers);
        }
        Identity identity = new Identity(dir);
        identity.rehearse(Checks.address("--peer", profile.getPeer()).getHostString());
        return new Security(
                identity,
                Optional.of(identity.rehearse(URI.create(profile.getUrl()).getHost())),
                providers);
    }

    private Map<ProviderKind, String> providerKeys() {
        Map<ProviderKind, String> keys =
                new EnumMap<>(Map.of(ProviderKind.PAYMENT, paymentKey, ProviderKind.WAREHOUSE, warehouseKey));
        keys.values().removeIf(String::isEmpty);
        keys.forEach((provider, key) -> Checks.requireSecret(provider.keyOption, key));
        return keys;
    }

    private static boolean isLoopback(String listen) {
        InetSocketAddress address = new InetSocketAddress(listen, 0);
        require(!address.isUnresolved(), "--listen: '%s' is not an address, nor a name that is known here", listen);
        return isLoopback(address);
    }

    private static boolean isLoopback(InetSocketAddress address) {
        return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
    }
}
