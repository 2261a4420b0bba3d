package larkspur.node;

import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code larkspur node}: turns options into {@link NodeSettings} and runs the node. */
@Command(name = "node", description = "Run one node in the foreground, until SIGTERM.", sortOptions = false)
public final class NodeCommand implements Callable<Integer> {
    /** Commas or spaces separate the items of a list. */
    private static final String LIST = "[,\\s]+";

    private static final Pattern PLACEMENT = Pattern.compile("(\\w+)=(\\d{1,9}(?:\\+\\d{1,9})*)");

    @Spec
    CommandSpec spec;

    @Option(names = "--id", required = true, paramLabel = "N", description = "This node's place in --nodes, from 0.")
    int id;

    @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "Created if it is missing.")
    Path dataDir;

    @Option(
            names = "--nodes",
            required = true,
            split = LIST,
            splitSynopsisLabel = ",",
            paramLabel = "URL",
            description = "Every node's API, in the same order on all nodes. This node binds the port of its own.")
    List<URI> nodes;

    @Option(
            names = "--listen",
            defaultValue = "127.0.0.1",
            paramLabel = "ADDRESS",
            description = "The address to bind (default: ${DEFAULT-VALUE}).")
    String listen;

    @Option(
            names = "--peers",
            split = LIST,
            splitSynopsisLabel = ",",
            paramLabel = "HOST:PORT",
            description = "Where the nodes reach each other (default: each node's host, 100 ports above its API).")
    @Nullable
    List<String> peers;

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "The same on all nodes, for the life of the data (default: one for each node).")
    @Nullable
    Integer shards;

    @Option(
            names = "--service-nodes",
            split = LIST,
            splitSynopsisLabel = ",",
            paramLabel = "SERVICE=N+N+N",
            description = "Confine intake, payment, stock or shipping to these nodes, as in payment=3+4+5.")
    List<String> serviceNodes = List.of();

    @Option(
            names = "--payment-url",
            required = true,
            split = LIST,
            splitSynopsisLabel = ",",
            paramLabel = "URL",
            description = "The payment provider, or its regions in order.")
    List<URI> paymentUrls;

    @Option(
            names = "--warehouse-url",
            required = true,
            split = LIST,
            splitSynopsisLabel = ",",
            paramLabel = "URL",
            description = "The warehouse, or its regions in order.")
    List<URI> warehouseUrls;

    @Option(names = "--storefront-key", required = true, paramLabel = "KEY", description = "Places and reads orders.")
    String storefrontKey;

    @Option(names = "--operator-key", required = true, paramLabel = "KEY", description = "Reads, replays and cancels.")
    String operatorKey;

    @Option(
            names = "--cluster-secret",
            required = true,
            paramLabel = "KEY",
            description = "Admits nodes to each other. Give the three secrets in the environment or in --config:"
                    + " other users can read a command line.")
    String clusterSecret;

    @Option(
            names = "--backlog-limit",
            defaultValue = "5000000",
            paramLabel = "N",
            description =
                    "Unsettled orders in the cluster, past which new ones are refused (default: ${DEFAULT-VALUE}).")
    long backlogLimit;

    @Option(
            names = "--retry-budget",
            defaultValue = "15m",
            paramLabel = "TIME",
            description = "How long a step may fail before its order is stuck (default: ${DEFAULT-VALUE}).")
    Duration retryBudget;

    @Option(
            names = "--key-window",
            defaultValue = "24h",
            paramLabel = "TIME",
            description = "How long an idempotency key is remembered (default: ${DEFAULT-VALUE}).")
    Duration keyWindow;

    @Option(
            names = "--call-timeout",
            defaultValue = "10s",
            paramLabel = "TIME",
            description = "How long a call to a provider may take (default: ${DEFAULT-VALUE}).")
    Duration callTimeout;

    @Option(
            names = "--drill-poison-customer",
            paramLabel = "CUSTOMER",
            description = "For drills: payment's handler throws on this customer's orders, until the node is started"
                    + " without it.")
    @Nullable
    String poisonCustomer;

    @Override
    public Integer call() throws Exception {
        NodeProcess.run(settings());
        return 0;
    }

    /** The parsed options as settings, or a usage error that names the option at fault. */
    public NodeSettings settings() {
        try {
            return new NodeSettings(
                    id,
                    dataDir,
                    listen,
                    nodes,
                    peers == null
                            ? NodeSettings.defaultPeers(nodes)
                            : peers.stream().map(NodeCommand::peer).toList(),
                    shards == null ? nodes.size() : shards,
                    placements(),
                    paymentUrls,
                    warehouseUrls,
                    storefrontKey,
                    operatorKey,
                    clusterSecret,
                    backlogLimit,
                    retryBudget,
                    keyWindow,
                    callTimeout,
                    Optional.ofNullable(poisonCustomer).filter(customer -> !customer.isEmpty()));
        } catch (IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), e.getMessage(), e);
        }
    }

    private Map<String, List<Integer>> placements() {
        Map<String, List<Integer>> placements = new HashMap<>();
        for (String text : serviceNodes) {
            var match = PLACEMENT.matcher(text);
            if (!match.matches()) {
                throw new IllegalArgumentException("--service-nodes: '" + text + "' is not like payment=3+4+5");
            }
            var numbers = Pattern.compile("\\+").splitAsStream(match.group(2)).map(Integer::valueOf);
            if (placements.put(match.group(1), numbers.toList()) != null) {
                throw new IllegalArgumentException("--service-nodes names " + match.group(1) + " twice");
            }
        }
        return placements;
    }

    private static InetSocketAddress peer(String text) {
        URI address = URI.create("//" + text);
        if (address.getHost() == null || address.getPort() < 1) {
            throw new IllegalArgumentException("--peers: '" + text + "' is not like 10.0.0.1:8180");
        }
        return InetSocketAddress.createUnresolved(address.getHost(), address.getPort());
    }
}
