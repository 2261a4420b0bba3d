package larkspur.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.node.BackupBucketOptions;
import larkspur.node.ClusterSettings;
import larkspur.node.NodeCommand;
import larkspur.pages.Pages;
import larkspur.platform.Folders;
import larkspur.platform.PrivateFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(
        name = "up",
        sortOptions = false,
        description = {
            "Start a cluster, both simulators and a demo shop on this machine.",
            "Run again, it keeps the data and settings, starts whatever is not running, and grows or shrinks to --nodes."
        })
final class UpCommand implements Callable<Integer> {
    static final int DEFAULT_NODES = 3;
    static final int DEFAULT_PORT = 8080;
    static final String SERVICE_NODES = "--service-nodes";
    private static final String DRILL = "--drill-poison-customer";
    /** What `up`, its processes and `load` write into the cluster's folder. */
    static final String OWN_NAMES =
            "data|logs|pids|histories|up\\.lock|cluster\\.json|(last-)?secrets\\.properties|feed-properties\\.sha256";

    @Spec
    private CommandSpec spec;

    @Option(names = "--dir", required = true, paramLabel = "D", description = "Holds cluster.json, data and logs.")
    private Path dir;

    @Option(names = "--nodes", paramLabel = "N", description = "Default: " + DEFAULT_NODES + ", or as many as it has.")
    private @Nullable Integer nodes;

    @Option(
            names = Racks.MACHINES,
            paramLabel = "N",
            description = "For a new cluster: deal the nodes out to so many pretended machines. Default: one for each.")
    private int machines;

    @Option(
            names = Racks.ZONES,
            paramLabel = "N",
            description = "For a new cluster: deal the machines out to so many zones.")
    private int zones;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "The first of 200 ports on loopback. Default: " + DEFAULT_PORT + ".")
    private @Nullable Integer port;

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "A higher number splits shards. Default: " + ClusterSettings.DEFAULT_SHARDS + ".")
    private @Nullable Integer shards;

    @Option(
            names = SERVICE_NODES,
            paramLabel = "SERVICE=N+N+N",
            description = "For a new cluster: confine services to these nodes, as in payment=3+4+5,stock=6+7+8.")
    private @Nullable String serviceNodes;

    @Option(names = "--tls", description = "For a new cluster: speak TLS throughout, with a CA of its own in D/tls.")
    private boolean tls;

    @Option(names = "--backlog-limit", paramLabel = "N", description = "Unsettled orders. Default: 5000000.")
    private @Nullable String backlogLimit;

    @Option(names = "--retry-budget", paramLabel = "TIME", description = "Until an order is stuck. Default: 15m.")
    private @Nullable String retryBudget;

    @Option(names = "--call-timeout", paramLabel = "TIME", description = "Of a call to a provider. Default: 10s.")
    private @Nullable String callTimeout;

    @Option(
            names = "--key-window",
            paramLabel = "TIME",
            description = "How long an archived order's key lasts beyond --archive-after. Default: 24h.")
    private @Nullable String keyWindow;

    @Option(
            names = "--repair-after",
            paramLabel = "TIME",
            description = "Until a silent node is replaced. Default: 60s.")
    private @Nullable String repairAfter;

    @Option(
            names = "--require-fencing-token",
            description = "Refuse an order that has no Fencing-Token. Add =false to stop that.")
    private @Nullable Boolean requireFencingToken;

    @Option(
            names = "--erase-within",
            paramLabel = "TIME",
            description = "Until erased data has left all files. Default: 24h.")
    private @Nullable String eraseWithin;

    @Option(
            names = "--allowed-origins",
            paramLabel = "ORIGIN,...",
            description = "Sites whose pages may read with a customer's token. Default: none.")
    private @Nullable String allowedOrigins;

    @Option(
            names = "--warm-up",
            paramLabel = "TIME",
            description =
                    "Of each node's JVM, at each start. Default here: 6s, and none for founders while the cluster is not at work.")
    private @Nullable String warmUp;

    @Option(names = "--archive", paramLabel = "DIR", description = "A folder for finished orders. Default: none.")
    private @Nullable Path archive;

    @Option(
            names = "--archive-after",
            paramLabel = "TIME",
            description = "Until a finished order goes there. Default: 168h.")
    private @Nullable String archiveAfter;

    @Option(
            names = "--archive-keeps-copies",
            description =
                    "Your word that the archive's folder has copies of its own. Without this or --backup, no order goes there.")
    private @Nullable Boolean archiveKeepsCopies;

    @Option(
            names = "--backup",
            paramLabel = "STORE",
            description = "A folder or s3://BUCKET/PREFIX, to which the log goes every second; or off. Default: off.")
    private @Nullable String backup;

    @Option(names = "--backup-keep", paramLabel = "TIME", description = "How far back a restore can go. Default: 168h.")
    private @Nullable String backupKeep;

    @Option(
            names = "--backup-wait",
            description = "Answer 202 only once the backup has the order. Add =false to stop that.")
    private @Nullable Boolean backupWait;

    @Mixin
    private BackupBucketOptions backupBucket;

    @Option(names = "--feed", paramLabel = "BROKERS", description = "Kafka, for orders' events; or off. Default: none.")
    private @Nullable String feed;

    @Option(names = "--feed-topic", paramLabel = "NAME", description = "Default: larkspur.orders.")
    private @Nullable String feedTopic;

    @Option(names = "--feed-properties", paramLabel = "FILE", description = "Settings of Kafka's producer.")
    private @Nullable Path feedProperties;

    @Option(
            names = "--disk-limit",
            paramLabel = "SIZE",
            description = "Of each node's data, such as 2GiB. Default: none.")
    private @Nullable String diskLimit;

    @Option(
            names = DRILL,
            paramLabel = "CUSTOMER",
            description = "Payment's handler throws on this customer's orders. The next `up` does not keep this.")
    private @Nullable String poisonCustomer;

    @Override
    public Integer call() throws IOException, InterruptedException {
        // A mistyped option must leave nothing behind, not even the folder.
        cluster(ClusterFile.read(dir));
        try (var _ = PidFile.hold(dir.resolve("up.lock"))) {
            Optional<ClusterFile> stored = ClusterFile.read(dir);
            LocalCluster cluster = cluster(stored);
            PrivateFiles.restrictContents(dir, OWN_NAMES);
            LostData.refuse(dir, cluster);
            if (archive != null) {
                Folders.makeDurable(archive);
            }
            if (backupFolder().isPresent()) {
                Folders.makeDurable(backupFolder().get());
            }
            PrintWriter out = spec.commandLine().getOut();
            List<Member> started = new ArrayList<>(
                    stored.isPresent() ? upAgain(cluster, stored.get().settings(), out) : cluster.up(out));
            UpSettings.noteProperties(dir, cluster.plan().nodeOptions());
            if (shards != null && shards != cluster.plan().shards()) {
                out.println(ShardCount.splitTo(cluster.api(), shards, out).describe());
            }
            if (nodes != null && stored.isPresent()) {
                started.addAll(new Resizing(cluster, out).to(nodes));
            }
            report(cluster, started, out);
            reportUnused(out);
            offer(cluster, out);
            stored.map(ClusterFile::settings).ifPresent(before -> reportStale(before, cluster, started, out));
        }
        return ExitCode.OK;
    }

    /** After a failure the earlier options are stored again, so that a repeat of the command still has new ones to send. */
    private List<Member> upAgain(LocalCluster cluster, ClusterPlan before, PrintWriter out)
            throws IOException, InterruptedException {
        try {
            List<Member> started = cluster.up(out);
            UpSettings.send(
                    dir, before.nodeOptions(), cluster.plan().nodeOptions(), cluster.api(), cluster.apiBySecret());
            return started;
        } catch (Failure failure) {
            if (!before.nodeOptions().equals(cluster.plan().nodeOptions())) {
                cluster.keepOptions(before.nodeOptions());
            }
            throw failure;
        }
    }

    private LocalCluster cluster(Optional<ClusterFile> stored) throws IOException {
        try {
            ClusterPlan plan = stored.isPresent() ? revised(stored.get().settings()) : fresh();
            var cluster = new LocalCluster(dir, plan, stored);
            ClusterSettings settings = cluster.check();
            if (stored.isEmpty()) {
                settings.requireAllCopies();
            }
            return cluster;
        } catch (IllegalArgumentException | ParameterException e) {
            throw new ParameterException(spec.commandLine(), e.getMessage(), e);
        }
    }

    private ClusterPlan fresh() {
        var racks = new Racks(machines, zones);
        racks.requireFor(requireNonNullElse(nodes, DEFAULT_NODES));
        return ClusterPlan.founding(
                        requireNonNullElse(nodes, DEFAULT_NODES),
                        requireNonNullElse(port, DEFAULT_PORT),
                        requireNonNullElse(shards, ClusterSettings.DEFAULT_SHARDS),
                        ClusterPlan.HOST,
                        nodeOptions(racks.addedTo(Map.of())))
                .withTls(tls);
    }

    private ClusterPlan revised(ClusterPlan before) throws IOException {
        if (nodes != null) {
            Resizing.check(before, nodes);
        }
        if ((machines != 0 && machines != before.racks().machines())
                || (zones != 0 && zones != before.racks().zones())) {
            throw new Failure(
                    "the cluster in %s was made with other --machines or --zones. Use another --dir".formatted(dir));
        }
        if (tls && !before.tls()) {
            throw new Failure("the cluster in %s was made without --tls. Use another --dir".formatted(dir));
        }
        if (shards != null && shards < before.shards()) {
            throw new Failure(
                    "the data in %s is divided into %d shards or more, which can't be merged. Use another --dir"
                            .formatted(dir, before.shards()));
        }
        String confined = before.nodeOptions().get(SERVICE_NODES);
        if (serviceNodes != null && !serviceNodes.equals(confined)) {
            throw new Failure("the cluster in %s was made with %s, which can't be changed. Use another --dir"
                    .formatted(dir, confined == null ? "no " + SERVICE_NODES : SERVICE_NODES + " " + confined));
        }
        if (port != null && port != before.port() && !Running.in(dir).isEmpty()) {
            throw new Failure("the cluster in %s is running on port %d. To move it, run `larkspur down` first"
                    .formatted(dir, before.port()));
        }
        if (port != null && port != before.port() && before.members().getLast() >= before.founders()) {
            throw new Failure(
                    "the cluster in %s has nodes that joined it, and they can't all change their ports at once"
                            .formatted(dir));
        }
        return new ClusterPlan(
                before.founders(),
                before.members(),
                requireNonNullElse(port, before.port()),
                before.shards(),
                before.peerHost(),
                nodeOptions(before.nodeOptions()),
                before.tls());
    }

    private Map<String, String> nodeOptions(Map<String, String> stored) {
        Map<String, String> options = backupBucket.over(stored);
        options.compute(
                "--backup",
                (_, old) -> backup == null
                        ? old
                        : backupFolder().map(Path::toString).orElse(backup));
        options.compute("--backup-keep", (_, old) -> backupKeep == null ? old : backupKeep);
        options.compute("--backup-wait", (_, old) -> backupWait == null ? old : backupWait.toString());
        options.compute("--backlog-limit", (_, old) -> backlogLimit == null ? old : backlogLimit);
        options.compute("--retry-budget", (_, old) -> retryBudget == null ? old : retryBudget);
        if (archive != null && archive.toString().matches("\\w+:/.*")) {
            throw new IllegalArgumentException("--archive must be a folder here. Only `larkspur node` takes a bucket");
        }
        options.compute(SERVICE_NODES, (_, old) -> serviceNodes == null ? old : serviceNodes);
        options.compute("--call-timeout", (_, old) -> callTimeout == null ? old : callTimeout);
        options.compute("--key-window", (_, old) -> keyWindow == null ? old : keyWindow);
        options.compute("--repair-after", (_, old) -> repairAfter == null ? old : repairAfter);
        options.compute(
                "--archive",
                (_, old) -> archive == null ? old : archive.toAbsolutePath().toString());
        options.compute(
                "--require-fencing-token",
                (_, old) -> requireFencingToken == null ? old : requireFencingToken.toString());
        options.compute("--erase-within", (_, old) -> eraseWithin == null ? old : eraseWithin);
        options.compute("--allowed-origins", (_, old) -> allowedOrigins == null ? old : allowedOrigins);
        options.compute("--warm-up", (_, old) -> warmUp == null ? old : warmUp);
        options.compute("--archive-after", (_, old) -> archiveAfter == null ? old : archiveAfter);
        options.compute(
                "--archive-keeps-copies", (_, old) -> archiveKeepsCopies == null ? old : archiveKeepsCopies.toString());
        options.compute("--feed", (_, old) -> feed == null ? old : feed);
        options.compute("--feed-topic", (_, old) -> feedTopic == null ? old : feedTopic);
        options.compute(
                "--feed-properties",
                (_, old) -> feedProperties == null
                        ? old
                        : feedProperties.toAbsolutePath().toString());
        options.compute("--disk-limit", (_, old) -> diskLimit == null ? old : diskLimit);
        options.compute(DRILL, (_, _) -> poisonCustomer);
        return options;
    }

    private Optional<Path> backupFolder() {
        return Optional.ofNullable(backup)
                .filter(place -> !place.matches("\\s*(off)?\\s*|.*://.*"))
                .map(place -> Path.of(place.strip()).toAbsolutePath());
    }

    private void report(LocalCluster cluster, List<Member> started, PrintWriter out) throws InterruptedException {
        var table = new Table("PROCESS", "URL", "PID", "");
        Stream.concat(cluster.nodes().stream(), cluster.simulators().stream())
                .forEach(member -> table.add(
                        member.name(),
                        member.url(),
                        member.process().map(process -> "" + process.pid()).orElse("-"),
                        started.stream().anyMatch(member::isSameAs) ? "started" : "already running"));
        table.print(out);
        JsonNode status = StatusCommand.read(cluster.api());
        var fences = new FenceStatus(status);
        int closed = fences.closedShards().size();
        int waiting = fences.waitingShards().size();
        out.printf(
                "%s. The keys are in %s%n",
                closed + waiting == 0
                        ? "Orders are accepted"
                        : "%d of %d shards are %s"
                                .formatted(
                                        closed > 0 ? closed : waiting,
                                        cluster.plan().shards(),
                                        closed > 0 ? "closed" : "waiting"),
                ClusterFile.in(dir));
        StatusCommand.describeDifferingOptions(NodeStatus.all(status), out);
        var versions = new VersionStatus(status);
        if (!versions.isCurrent()) {
            versions.print(out);
        }
        if (fences.needsRecovery() || waiting > 0) {
            fences.print(out, "larkspur recover --dir " + dir);
        }
        if (backup != null && !backup.equals("off")) {
            out.printf(
                    "The backup can't be read without %s. Keep a copy of that file on another machine.%n",
                    Secrets.file(dir));
        }
        cluster.ca().ifPresent(ca -> out.println("Have curl and your browser trust " + ca));
    }

    /** They can't be refused, since a file or a shell may serve a hand-started node or an operator's command too. */
    private void reportUnused(PrintWriter out) {
        var sources = (OptionSources) spec.defaultValueProvider();
        String unused = CommandSpec.forAnnotatedObject(new NodeCommand()).options().stream()
                .filter(option -> spec.findOption(option.longestName()) == null && sources.has(option))
                .map(OptionSpec::longestName)
                .collect(Collectors.joining(", "));
        if (!unused.isEmpty()) {
            out.println("Not used, since `up` chooses them itself: " + unused
                    + ". They were set by variables or a config file.");
        }
    }

    /** Orders are accepted without the demo shop, so its failure is not the command's. */
    private void offer(LocalCluster cluster, PrintWriter out) throws IOException, InterruptedException {
        out.println();
        try {
            cluster.openShop();
            out.println("Order, and break payment: " + cluster.plan().shopUrl());
        } catch (Failure failure) {
            out.println("There is no demo shop: " + failure.getMessage());
        }
        out.printf(
                "Watch as the operator:    %s (sign in with operator_key)%n",
                cluster.plan().nodeUrls().getFirst().resolve(Pages.CONSOLE));
    }

    private void reportStale(ClusterPlan before, LocalCluster cluster, List<Member> started, PrintWriter out) {
        String stale = cluster.nodes().stream()
                .filter(node -> started.stream().noneMatch(node::isSameAs))
                .map(Member::name)
                .collect(Collectors.joining(", "));
        Map<String, String> options = nodeOptions(before.nodeOptions());
        boolean needsRestart = Stream.concat(options.keySet().stream(), before.nodeOptions().keySet().stream())
                .anyMatch(flag -> !UpSettings.isSetting(flag)
                        && !Objects.equals(
                                options.get(flag), before.nodeOptions().get(flag)));
        if (!stale.isEmpty() && needsRestart) {
            out.printf(
                    "The new options are stored. To apply them, restart %s one at a time (\"Rolling restart\" in"
                            + " docs/machines.md), or all at once: `larkspur down`, then this command again.%n",
                    stale);
        }
    }
}
