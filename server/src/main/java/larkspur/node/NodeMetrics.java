package larkspur.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import larkspur.api.Cluster;
import larkspur.api.v1.NodeReport;
import larkspur.archive.Archive;
import larkspur.directory.Directory;
import larkspur.events.v1.Reason;
import larkspur.health.HealthMetrics;
import larkspur.health.HealthMonitor;
import larkspur.intake.v1.Backlog;
import larkspur.intake.v1.Causes;
import larkspur.intake.v1.FeedBacklog;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.storage.IndexCache;
import larkspur.transport.NettyLoop;

/** The node's gauges. A shard's backlog is shown by the node that leads it, so sums over nodes are true. */
final class NodeMetrics {
    private static final Duration PERIOD = Duration.ofSeconds(2);

    private static final List<Reason> LETTER_REASONS = Stream.of(Reason.values())
            .filter(reason -> reason != Reason.NO_REASON && reason != Reason.DUPLICATE && reason != Reason.UNRECOGNIZED)
            .toList();

    private record Series(String name, Tags tags) {}

    private final NettyLoop loop;
    private final Cluster cluster;
    private final HealthMonitor health;
    private final PrometheusMeterRegistry registry;
    private final Map<Series, Double> values = new HashMap<>();
    private final long process = new SecureRandom().nextLong();
    private final Map<Integer, OrderCounters> counters = new HashMap<>();
    private final Map<Integer, Long> countedAtCommit = new HashMap<>();
    private final OutageLog outages = new OutageLog();

    NodeMetrics(NettyLoop loop, Node node, PrometheusMeterRegistry registry) {
        this.loop = loop;
        this.cluster = node.cluster();
        this.health = node.health();
        this.registry = registry;
    }

    void start(Path dataDir) {
        new DiskSpaceMetrics(dataDir.toFile()).bindTo(registry);
        new JvmMemoryMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        new UptimeMetrics().bindTo(registry);
        registry.getPrometheusRegistry().register(new HealthMetrics(loop, cluster, health));
        health.start();
        sample();
    }

    static void show(Node node, MeterRegistry registry) {
        Gauge.builder(
                        "larkspur.retry.budget.seconds",
                        () -> node.retryBudget().get().toMillis() / 1e3)
                .register(registry);
        Gauge.builder("larkspur.settings.number", node.settings()::number).register(registry);
        Gauge.builder("larkspur.purge.age.ratio", node.purgeAge()::getAsDouble).register(registry);
        Archive archive = node.archive();
        registry.gauge("larkspur.archive.usable", archive, it -> it.status().usable() ? 1 : 0);
        registry.more().counter("larkspur.archive.orders", Tags.empty(), archive, it ->
                (double) it.status().archived());
        registry.more().counter("larkspur.archive.failures", Tags.of("of", "write"), archive, it ->
                (double) it.status().failedWrites());
        registry.more().counter("larkspur.archive.failures", Tags.of("of", "read"), archive, it ->
                (double) it.status().failedReads());
    }

    static void show(IndexCache indexes, MeterRegistry registry) {
        registry.gauge("larkspur.index.cache.bytes", indexes, cache -> (double) cache.heldBytes());
        registry.more().counter("larkspur.index.cache.misses", Tags.empty(), indexes, cache -> (double) cache.misses());
    }

    private void sample() {
        set("loop.lag.seconds", Tags.empty(), loop.load().usualDelay().toNanos() / 1e9);
        set("loop.busy.ratio", Tags.empty(), loop.load().busyShare());
        cluster.report(
                cluster.self(),
                report -> report.ifPresent(own -> {
                    show(own);
                    sampleShards(own);
                }));
        loop.schedule(PERIOD, this::sample);
    }

    /** Each question costs a round of Raft, so a shard that has committed nothing since is not asked for its counts. */
    private void sampleShards(NodeReport report) {
        Map<Integer, Long> commits = new HashMap<>();
        report.getReplicasList().stream()
                .filter(replica -> !replica.getService().equals(Directory.GROUP.name()))
                .forEach(replica -> commits.merge(replica.getShard(), replica.getCommitIndex(), Long::sum));
        commits.keySet().forEach(shard -> counters.computeIfAbsent(shard, this::countersOf));
        counters.forEach((shard, ofShard) -> {
            long commit = commits.getOrDefault(shard, -1L);
            boolean leading = cluster.nodesOf(shard).getFirst() == cluster.self();
            if (!Long.valueOf(commit).equals(countedAtCommit.put(shard, commit)) || !ofShard.isSettled()) {
                ofShard.sample(leading);
            }
            showBacklog(
                    Tags.of("shard", Integer.toString(shard)),
                    health.backlogOf(shard).filter(_ -> leading));
        });
    }

    private void showBacklog(Tags shard, Optional<Reply> reading) {
        if (reading.isPresent() || values.containsKey(new Series("backlog.limit", shard))) {
            Reply reply = reading.orElse(Reply.getDefaultInstance());
            show(shard, reply.getBacklog());
            set("oldest.pending.seconds", shard, reply.getOldestPendingMillis() / 1e3);
            show(shard, reply.getFeedBacklog());
            show(shard, reply.getLetterCauses());
        }
    }

    private void tryAsking(int shard, Request request, Consumer<Optional<Reply>> then) {
        cluster.ask(
                shard,
                request,
                Duration.ZERO,
                outcome -> then.accept(
                        outcome instanceof Cluster.Answered answered
                                ? Optional.of(answered.reply())
                                : Optional.empty()));
    }

    private OrderCounters countersOf(int shard) {
        return new OrderCounters(process, registry, (request, then) -> tryAsking(shard, request, then));
    }

    private void show(NodeReport report) {
        outages.observe(report);
        sum("replicas.unready", report, replica -> replica.getReady() ? 0 : 1);
        sum("replicas.leaderless", report, replica -> replica.hasLeader() ? 0 : 1);
        sum("groups.closed", report, replica -> replica.getClosedReason().isEmpty() ? 0 : 1);
        sum("fences.awaited", report, NodeReport.Replica::getAwaitedFencesCount);
        sum("fences.lost", report, NodeReport.Replica::getLostFencesCount);
        set("backup.on", Tags.empty(), report.getBackup().getStore().isEmpty() ? 0 : 1);
        set("backup.lag.seconds", Tags.empty(), report.getBackup().getLagMillis() / 1e3);
        set("backup.groups.without.base", Tags.empty(), report.getBackup().getGroupsWithoutBase());
        set("backup.failing", Tags.empty(), report.getBackup().getTrouble().isEmpty() ? 0 : 1);
        for (NodeReport.Gate gate : report.getGatesList()) {
            Tags tags = Tags.of("provider", gate.getProvider());
            set("gate.operations.down", tags, gate.getDownOperationsCount());
            set("gate.recent.calls", tags, (double) gate.getRecentCalls());
            set("gate.recent.failures", tags, (double) gate.getRecentFailures());
            set("gate.calls.in.flight", tags, gate.getInFlight());
            set(
                    "gate.calls.per.second",
                    tags,
                    gate.hasCallsPerSecond() ? gate.getCallsPerSecond() : Double.POSITIVE_INFINITY);
        }
    }

    private void sum(String name, NodeReport report, ToIntFunction<NodeReport.Replica> count) {
        set(
                name,
                Tags.empty(),
                report.getReplicasList().stream().mapToInt(count).sum());
    }

    private void show(Tags shard, Backlog backlog) {
        set("backlog.orders", shard.and("state", "moving"), (double) backlog.getMoving());
        set("backlog.orders", shard.and("state", "stuck"), (double) backlog.getStuck());
        set("backlog.orders", shard.and("state", "finishing"), (double) backlog.getFinishing());
        set("backlog.orders", shard.and("state", "waiting"), (double) backlog.getWaiting());
        set("storage.full", shard, (double) backlog.getShardsStorageFull());
        set("backlog.limit", shard, (double) backlog.getLimit());
    }

    private void show(Tags shard, FeedBacklog feed) {
        set("feed.on", shard, feed.getOn() ? 1 : 0);
        set("feed.backlog.events", shard, (double) feed.getEvents());
        set("feed.lag.seconds", shard, feed.getLagMillis() / 1e3);
    }

    private void show(Tags shard, Causes causes) {
        for (Reason reason : LETTER_REASONS) {
            double count = causes.getCausesList().stream()
                    .filter(cause -> cause.getReason() == reason)
                    .mapToDouble(Causes.Cause::getCount)
                    .sum();
            set("dead.letters", shard.and("reason", reason.name().toLowerCase(Locale.ROOT)), count);
        }
    }

    private void set(String name, Tags tags, double value) {
        Series series = new Series(name, tags);
        if (values.put(series, value) == null) {
            registry.gauge("larkspur." + name, tags, values, current -> current.getOrDefault(series, 0.0));
        }
    }
}
