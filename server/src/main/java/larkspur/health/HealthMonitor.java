package larkspur.health;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import larkspur.api.Cluster;
import larkspur.api.RecentLatency;
import larkspur.api.v1.GroupHealth;
import larkspur.api.v1.NodeHealth;
import larkspur.api.v1.NodeReport;
import larkspur.api.v1.OperationHealth;
import larkspur.directory.Directory;
import larkspur.engine.ProviderOperation;
import larkspur.engine.Saga;
import larkspur.engine.routing.Placement;
import larkspur.engine.transactions.StoreId;
import larkspur.intake.Intake;
import larkspur.intake.v1.Reply;
import larkspur.platform.Loop;
import larkspur.replication.GroupId;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Computes one node's part of the health report every second: of itself, of the groups that it leads, and of their providers. Use it on the loop. */
public final class HealthMonitor {
    private static final Duration PERIOD = Duration.ofSeconds(1);

    /** A leader's last word on a group stands for this long, so that a hand-over leaves no gap before the next leader's first. */
    private static final Duration HAND_OVER = Duration.ofSeconds(4);

    /** Judges something of this node. It runs on the loop, so it must not wait. */
    public interface Check {
        void look(NodeReport report, Findings findings);
    }

    private record Judged(GroupHealth health, long atNanos) {}

    private final Loop loop;
    private final Cluster cluster;
    private final Saga saga;
    private final Placement placement;
    private final ProviderWatch providers;
    private final Supplier<Duration> eraseWithin;
    private final Supplier<Map<Integer, Duration>> longWaits;
    private final ShardReadings readings;
    private final LatencyHistory history;
    private final List<Check> checks = new ArrayList<>();
    private final Map<GroupId, Judged> groups = new LinkedHashMap<>();
    private final HandOverFindings ownFindings = new HandOverFindings(HAND_OVER);
    private @Nullable NodeHealth latest;
    private long latestNanos;

    public HealthMonitor(
            Loop loop,
            Cluster cluster,
            Saga saga,
            Placement placement,
            ProviderWatch providers,
            Supplier<Duration> eraseWithin,
            Supplier<Map<Integer, Duration>> longWaits) {
        this.loop = loop;
        this.cluster = cluster;
        this.saga = saga;
        this.placement = placement;
        this.providers = providers;
        this.eraseWithin = eraseWithin;
        this.longWaits = longWaits;
        this.history = new LatencyHistory(loop);
        this.readings = new ShardReadings(loop, cluster, history);
        add(NodeChecks::judge);
        add(new LatencyCheck(loop));
    }

    public void add(Check check) {
        checks.add(check);
    }

    /** Until then the node gives no report, and sends no probe. */
    public void start() {
        loop.execute(this::sample);
    }

    public Optional<NodeHealth> latest() {
        return Optional.ofNullable(latest)
                .map(health -> health.toBuilder()
                        .setAgeMillis(
                                Duration.ofNanos(loop.nanoTime() - latestNanos).toMillis())
                        .build());
    }

    public LatencyHistory history() {
        return history;
    }

    /** The last answer about the backlog of a shard that this node leads. */
    public Optional<Reply> backlogOf(int shard) {
        return readings.latest(shard);
    }

    private void sample() {
        cluster.report(cluster.self(), report -> report.ifPresent(this::judge));
        loop.schedule(PERIOD, this::sample);
    }

    private void judge(NodeReport report) {
        List<ProviderOperation> called = new ArrayList<>();
        Set<Integer> ledShards = new HashSet<>();
        for (NodeReport.Replica replica : report.getReplicasList()) {
            if (replica.hasLeader() && replica.getLeader() == cluster.self()) {
                GroupId group = new GroupId(replica.getService(), replica.getShard());
                judgeGroup(group, replica, report);
                if (!group.equals(Directory.GROUP)) {
                    called.addAll(saga.operationsOf(group));
                }
                if (holdsIntake(group)) {
                    ledShards.add(group.shard());
                }
            }
        }
        readings.keepOnly(ledShards);
        groups.values().removeIf(judged -> loop.nanoTime() - judged.atNanos > HAND_OVER.toNanos());

        Findings findings = new Findings();
        int nodes = cluster.topology().nodes().size();
        List<OperationHealth> operations = providers.look(called, nodes);
        operations.forEach(operation -> OperationRules.judgeOnNode(operation, findings));
        checks.forEach(check -> findings.run(() -> check.look(report, findings)));

        remember(findings.measures(), operations);

        NodeHealth.Builder health = NodeHealth.newBuilder()
                .addAllOperations(operations)
                .putAllMeasures(findings.measures())
                .setKnownNodes(nodes)
                .setKnownShards(cluster.shards());
        ownFindings
                .toReport(findings.found(), loop.nanoTime())
                .forEach(finding -> health.addFindings(finding.toBuilder().addNodes(cluster.self())));
        groups.values().forEach(judged -> health.addGroups(judged.health));
        latest = health.build();
        latestNanos = loop.nanoTime();
    }

    private void remember(Map<String, Double> measures, List<OperationHealth> operations) {
        history.forgetOld();
        for (String kind : List.of("accept_p99", "read_p99", "paused")) {
            Double millis = measures.get(kind + "_ms");
            if (millis != null) {
                history.note(kind, "node " + cluster.self(), (long) (millis * 1000));
            }
        }
        // A leader that is frozen or dead makes no test read, so the nodes that wait for it tell.
        longWaits.get().forEach((shard, wait) -> history.note("shard_answer", "shard " + shard, wait.toNanos() / 1000));
        for (OperationHealth operation : operations) {
            Histogram ended = RecentLatency.sumOf(Stream.of(operation.getLatency(), operation.getFailureLatency()));
            if (operation.getNeeded() && ended.getTotalCount() > 0) {
                history.note("provider_p99", OperationRules.subjectOf(operation), ended.getValueAtPercentile(99));
            }
        }
    }

    private void judgeGroup(GroupId group, NodeReport.Replica leader, NodeReport report) {
        int shard = group.shard();
        Findings findings = new Findings();
        GroupHealth.Builder health = GroupHealth.newBuilder()
                .setService(group.name())
                .setShard(shard)
                .setTerm(leader.getTerm());
        GroupChecks.judgeState(leader, findings);
        findings.run(() -> GroupChecks.judgeWork(saga.oldestWorkOf(group), findings));
        if (holdsIntake(group)) {
            readings.askIfDue(shard, leader.getCommitIndex());
            Optional<Reply> reading = readings.latest(shard);
            if (readings.isSilent(shard)) {
                findings.raise(Alarm.SHARD_SILENT, "There is a leader but no answer in {count shard}.")
                        .setCount(1)
                        .setDetail("Their customers may be unable to order.");
            } else if (reading.isEmpty()) {
                // A new leader can't vouch for a shard that it has not read yet.
                return;
            }
            reading.ifPresent(reply -> {
                findings.run(() -> GroupChecks.judgeShard(
                        reply,
                        report,
                        eraseWithin.get(),
                        cluster.settingsAccess().isDetached(),
                        findings));
                health.getIntakeBuilder()
                        .setBacklog(reply.getBacklog().getMoving()
                                + reply.getBacklog().getStuck()
                                + reply.getBacklog().getFinishing())
                        .setBacklogLimit(reply.getBacklog().getLimit())
                        .setFeedOn(reply.getFeedBacklog().getOn());
            });
        }
        findings.found().forEach(finding -> health.addFindings(finding.addShards(shard)));
        findings.work().forEach(work -> health.addWork(work.toBuilder().setShard(shard)));
        groups.put(group, new Judged(health.build(), loop.nanoTime()));
    }

    private boolean holdsIntake(GroupId group) {
        return placement.groupOf(new StoreId(Intake.NAME, group.shard())).equals(group);
    }
}
