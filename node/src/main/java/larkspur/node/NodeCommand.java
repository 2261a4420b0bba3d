package larkspur.node;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import larkspur.api.Keys;
import larkspur.archive.Archive;
import larkspur.directory.v1.News;
import larkspur.directory.v1.Profile;
import larkspur.node.v1.Welcome;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code larkspur node}: turns options into {@link NodeSettings} and runs the node. */
@Command(name = "node", description = "Run one node in the foreground, until SIGTERM.", sortOptions = false)
public final class NodeCommand implements Callable<Integer> {
    /** Commas or spaces separate the items of a list. */
    private static final String LIST = "[,\\s]+";

    /** Not a space alone, which would turn a passphrase into several short keys. */
    private static final String COMMA = "\\s*,\\s*";

    private static final Pattern PLACEMENT = Pattern.compile("(\\w+)=(\\d{1,9}(?:\\+\\d{1,9})*)");

    @Spec
    CommandSpec spec;

    @Option(names = "--id", paramLabel = "N", description = "A founder's place in --nodes, from 0.")
    @Nullable
    Integer id;

    @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "Created if it is missing.")
    Path dataDir;

    @Option(
            names = "--nodes",
            split = LIST,
            splitSynopsisLabel = ",",
            paramLabel = "URL",
            description =
                    "The API of every founder, in the same order on each, for the life of the data. A founder binds the port of its own.")
    @Nullable
    List<URI> nodes;

    @Option(
            names = "--join",
            split = LIST,
            splitSynopsisLabel = ",",
            paramLabel = "URL",
            description =
                    "Join the cluster of these nodes, and take its settings. Then only --url, --data-dir and --cluster-secret are needed.")
    List<URI> join = List.of();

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
            split = LIST,
            splitSynopsisLabel = ",",
            paramLabel = "SERVICE",
            description = "With --join: which of the services in the cluster's --service-nodes this node holds too.")
    List<String> services = List.of();

    @Option(
            names = "--zone",
            defaultValue = "",
            paramLabel = "NAME",
            description = "A shard's replicas go to different zones.")
    String zone;

    @Option(
            names = "--listen",
            defaultValue = "127.0.0.1",
            paramLabel = "ADDRESS",
            description = "The address to bind (default: ${DEFAULT-VALUE}).")
    String listen;

    @Mixin
    TlsOptions tls = new TlsOptions();

    @Option(
            names = "--peers",
            split = LIST,
            splitSynopsisLabel = ",",
            paramLabel = "HOST:PORT",
            description =
                    "Where the founders are reached by other nodes (default: each one's host, 100 ports above its API).")
    @Nullable
    List<String> peers;

    @Option(
            names = "--shards",
            defaultValue = "" + ClusterSettings.DEFAULT_SHARDS,
            paramLabel = "N",
            description =
                    "For the life of the data, and at least the most nodes that it will have (default: ${DEFAULT-VALUE}).")
    int shards;

    @Option(
            names = "--service-nodes",
            split = LIST,
            splitSynopsisLabel = ",",
            paramLabel = "SERVICE=N+N+N",
            description = "Confine intake, payment, stock or shipping to these nodes, as in payment=3+4+5.")
    List<String> serviceNodes = List.of();

    @Option(
            names = "--payment-url",
            split = LIST,
            splitSynopsisLabel = ",",
            paramLabel = "URL",
            description = "The payment provider, or its regions in order.")
    @Nullable
    List<URI> paymentUrls;

    @Option(
            names = "--warehouse-url",
            split = LIST,
            splitSynopsisLabel = ",",
            paramLabel = "URL",
            description = "The warehouse, or its regions in order.")
    @Nullable
    List<URI> warehouseUrls;

    @Option(
            names = "--storefront-key",
            split = COMMA,
            splitSynopsisLabel = ",",
            paramLabel = "KEY",
            description = "Places and reads orders. While a key is being replaced, give both.")
    @Nullable
    List<String> storefrontKeys;

    @Option(
            names = "--operator-key",
            split = COMMA,
            splitSynopsisLabel = ",",
            paramLabel = "KEY",
            description = "Reads, replays and cancels.")
    @Nullable
    List<String> operatorKeys;

    @Option(
            names = "--token-key",
            split = COMMA,
            splitSynopsisLabel = ",",
            paramLabel = "KEY",
            description = "What the storefront signs customers' tokens with (default: no token is accepted).")
    List<String> tokenKeys = List.of();

    @Option(
            names = "--cluster-secret",
            required = true,
            paramLabel = "KEY",
            description = "Admits nodes to each other. Give the secrets in the environment or in --config:"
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
            names = "--repair-after",
            defaultValue = "60s",
            paramLabel = "TIME",
            description =
                    "How long a node may be silent before its replicas are rebuilt on others (default: ${DEFAULT-VALUE}).")
    Duration repairAfter;

    @Option(
            names = "--warm-up",
            defaultValue = "20s",
            paramLabel = "TIME",
            description =
                    "The longest that it warms its JVM up on made-up orders before it starts; 0s for none (default: ${DEFAULT-VALUE}).")
    Duration warmUp;

    @Option(
            names = "--drill-poison-customer",
            paramLabel = "CUSTOMER",
            description = "For drills: payment's handler throws on this customer's orders, until the node is started"
                    + " without it.")
    @Nullable
    String poisonCustomer;

    @Mixin
    ArchiveOptions archiveOptions;

    @Override
    public Integer call() throws Exception {
        Optional<Archive.Setup> archive = checked(() -> archiveOptions.setup(dataDir));
        OptionalLong diskLimitBytes = checked(archiveOptions::diskLimitBytes);
        if (join.isEmpty()) {
            NodeSettings settings = settings();
            Security security = checked(() -> tls.open(settings.profile()));
            NodeProcess.claimDataDir(settings);
            NodeProcess.warmUp(settings, warmUp);
            NodeProcess.run(settings, security, News.getDefaultInstance(), archive, diskLimitBytes);
        } else {
            Applicant applicant = checked(this::applicant);
            Security security = checked(() -> tls.open(applicant.profile()));
            Welcome welcome = applicant.enter(security.members());
            NodeSettings settings =
                    checked(() -> settings(welcome.getNode(), applicant.profile(), Applicant.settingsOf(welcome)));
            NodeProcess.claimDataDir(settings);
            applicant.remember(welcome);
            NodeProcess.warmUp(settings, warmUp);
            NodeProcess.run(settings, security, welcome.getMap(), archive, diskLimitBytes);
        }
        return 0;
    }

    /** A founder's options as settings, or a usage error that names the option at fault. */
    public NodeSettings settings() {
        return checked(() -> {
            List<URI> urls = needed("--nodes", nodes);
            ClusterSettings cluster = new ClusterSettings(
                    urls,
                    peers == null
                            ? urls.stream()
                                    .map(node -> NodeSettings.defaultPeer("--nodes", node))
                                    .toList()
                            : peers,
                    shards,
                    placements(),
                    needed("--payment-url", paymentUrls),
                    needed("--warehouse-url", warehouseUrls),
                    new Keys(
                            needed("--storefront-key", storefrontKeys),
                            needed("--operator-key", operatorKeys),
                            tokenKeys),
                    backlogLimit,
                    retryBudget,
                    keyWindow,
                    callTimeout,
                    repairAfter);
            archiveOptions.check(dataDir);
            tls.check(listen, "--nodes", urls);
            int number = needed("--id", id);
            return settings(number, NodeSettings.founder(cluster, number, zone()), cluster);
        });
    }

    private NodeSettings settings(int number, Profile profile, ClusterSettings cluster) {
        return new NodeSettings(
                number,
                profile,
                dataDir,
                listen,
                clusterSecret,
                Optional.ofNullable(poisonCustomer).filter(customer -> !customer.isEmpty()),
                cluster);
    }

    private Applicant applicant() {
        if (url == null) {
            throw new IllegalArgumentException("--join needs --url, by which the others will reach this node");
        }
        join.forEach(member -> Checks.requireNodeUrl("--join", member));
        Checks.requireNodeUrl("--url", url);
        tls.check(listen, "--url", List.of(url));
        tls.check(listen, "--join", join);
        String address = peer == null ? NodeSettings.defaultPeer("--url", url) : peer;
        Checks.address("--peer", address);
        Profile profile = Profile.newBuilder()
                .setUrl(NodeSettings.nameOf(url))
                .setPeer(address)
                .setZone(zone())
                .addAllServices(services)
                .build();
        return new Applicant(join, profile, dataDir, clusterSecret);
    }

    private String zone() {
        Checks.require(zone.strip().matches("[\\w.-]{0,64}"), "--zone must be up to 64 letters, digits or ._-");
        return zone.strip().toLowerCase(Locale.ROOT);
    }

    private static <T> T needed(String option, @Nullable T value) {
        if (value == null) {
            throw new IllegalArgumentException(
                    "Missing required option: '" + option + "' (or --join, to enter a running cluster)");
        }
        return value;
    }

    private <T> T checked(Supplier<T> settings) {
        try {
            return settings.get();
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
}
