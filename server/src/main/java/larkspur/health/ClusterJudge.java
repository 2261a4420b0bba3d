package larkspur.health;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.api.MapView;
import larkspur.api.RecentLatency;
import larkspur.api.Topology;
import larkspur.api.v1.ClusterHealth;
import larkspur.api.v1.Finding;
import larkspur.api.v1.GroupHealth;
import larkspur.api.v1.NodeHealth;
import larkspur.api.v1.NodeReport;
import larkspur.api.v1.OperationHealth;
import larkspur.api.v1.WorkAge;
import larkspur.directory.Directory;
import larkspur.replication.GroupId;

/**
 * Makes the cluster's report out of the nodes' parts. It starts from the map, and demands fresh evidence of every node, every group and
 * every operation that a group may call. Whatever lacks that is a finding, so silence can never read as health.
 */
final class ClusterJudge {
    /** A node computes its part every second. */
    private static final Duration FRESH = Duration.ofSeconds(5);

    private final Topology map;
    private final int shards;
    private final Findings own = new Findings();
    private final MergedFindings merged = new MergedFindings();
    private final Map<Integer, Optional<NodeHealth>> nodes = new TreeMap<>();
    private final Map<GroupId, GroupHealth> groups = new LinkedHashMap<>();
    private final Map<String, OperationHealth> operations = new TreeMap<>();

    /** The groups whose leaders have answered with no health report, as release 0.5.0 does. */
    private final Map<GroupId, Integer> ledWithoutReport = new HashMap<>();

    ClusterJudge(Topology map, int shards) {
        this.map = map;
        this.shards = shards;
    }

    /** Nodes that were drained or declared gone are not expected to answer. */
    List<Integer> expectedNodes() {
        return map.nodes().stream()
                .filter(node -> node.state() != Topology.State.GONE && node.state() != Topology.State.DRAINED)
                .map(Topology.Node::id)
                .toList();
    }

    /** Takes each expected node's answer, or its silence, once. */
    void take(int node, Optional<NodeReport> answer) {
        Optional<NodeHealth> health = answer.filter(NodeReport::hasHealth)
                .map(NodeReport::getHealth)
                .filter(given -> given.getAgeMillis() <= FRESH.toMillis());
        nodes.put(node, health);
        if (answer.isEmpty()) {
            own.raise(Alarm.NODE_SILENT, "{count node} did not answer.")
                    .setCount(1)
                    .addNodes(node)
                    .setDetail("Stop no other node.");
        } else if (health.isEmpty()) {
            takeWithoutReport(node, answer.get());
        } else {
            health.get().getFindingsList().forEach(merged::add);
            health.get().getGroupsList().forEach(this::takeGroup);
            health.get()
                    .getOperationsList()
                    .forEach(each -> operations.merge(OperationRules.subjectOf(each), each, ClusterJudge::sum));
        }
    }

    ClusterHealth conclude() {
        groups.values().forEach(group -> group.getFindingsList().forEach(merged::add));
        operations.values().forEach(sum -> OperationRules.judgeSum(sum, own));
        judgeCoverage();
        judgeShardsTogether();
        List<Finding> ofCluster = own.found().stream()
                .map(finding -> finding.setOfCluster(true).build())
                .toList();
        ofCluster.forEach(merged::replaceCounts);
        ofCluster.forEach(merged::add);

        List<Finding> findings = merged.worstFirst();
        Map<Integer, Finding.Severity> ofNodes = new HashMap<>();
        findings.forEach(
                finding -> finding.getNodesList().forEach(node -> ofNodes.putIfAbsent(node, finding.getSeverity())));
        ClusterHealth.Builder report = ClusterHealth.newBuilder()
                .setSeverity(worstOf(findings.stream()))
                .addAllFindings(findings)
                .addAllWork(oldestWork())
                .setShards(shards);
        operations
                .values()
                .forEach(sum -> report.addOperationsBuilder()
                        .setSum(sum)
                        .setSeverity(
                                worstOf(findings.stream().filter(finding -> OperationRules.isAbout(sum, finding)))));
        nodes.forEach((node, health) -> report.addNodesBuilder()
                .setId(node)
                .setReported(health.isPresent())
                .setSeverity(ofNodes.getOrDefault(node, Finding.Severity.NOTICE))
                .putAllMeasures(health.map(NodeHealth::getMeasuresMap).orElse(Map.of())));
        return report.build();
    }

    /** What an earlier release says of its replicas, gates and stores is still judged, since an upgrade is when that matters most. */
    private void takeWithoutReport(int node, NodeReport report) {
        own.raise(Alarm.NO_REPORT, "{count node} gave no current health report.")
                .setCount(1)
                .addNodes(node)
                .setDetail(
                        "Little is known of such a node, and of the shards that it leads. Releases before 0.6.0 give none.");
        Findings known = new Findings();
        if (!report.hasHealth()) {
            NodeChecks.judge(report, known);
        }
        for (NodeReport.Replica replica : report.getReplicasList()) {
            if (replica.hasLeader() && replica.getLeader() == node) {
                ledWithoutReport.put(new GroupId(replica.getService(), replica.getShard()), node);
                Findings ofGroup = new Findings();
                GroupChecks.judgeState(replica, ofGroup);
                ofGroup.found()
                        .forEach(finding ->
                                merged.add(finding.addShards(replica.getShard()).build()));
            }
        }
        known.found().forEach(finding -> merged.add(finding.addNodes(node).build()));
    }

    private void takeGroup(GroupHealth group) {
        groups.merge(
                new GroupId(group.getService(), group.getShard()),
                group,
                (one, other) -> other.getTerm() > one.getTerm() ? other : one);
    }

    private void judgeCoverage() {
        for (Topology.Group group : map.groups()) {
            GroupId id = new GroupId(group.service(), group.shard());
            if (groups.containsKey(id) || ledWithoutReport.containsKey(id)) {
                continue;
            }
            if (id.equals(Directory.GROUP)) {
                own.raise(Alarm.GROUP_UNREPORTED, "The directory has no leader.")
                        .setSubject("directory")
                        .setSeverity(Finding.Severity.WARNING)
                        .setDetail("Orders don't need it, but nothing is repaired or moved until it has one.");
            } else {
                own.raise(Alarm.GROUP_UNREPORTED, "No leader has reported on {count group}.")
                        .setCount(1)
                        .addShards(group.shard())
                        .setDetail("Their customers may be unable to order.");
            }
        }
        new MapView(map)
                .shortOfACopy()
                .forEach(group -> own.raise(Alarm.COPY_MISSING, "A copy is missing in {count group}.")
                        .setCount(1));
        new MapView(map)
                .sharingAMachine()
                .forEach(
                        group -> own.raise(
                                        Alarm.COPIES_SHARE_MACHINE, "Two copies are on one machine in {count group}.")
                                .setCount(1)
                                .setDetail(
                                        "Losing that machine could lose orders. They move apart once three machines have active nodes."));
        // A node hears of a new shard before the map has it, and such a shard is neither moved nor repaired.
        int mapped =
                1 + map.groups().stream().mapToInt(Topology.Group::shard).max().orElse(0);
        if (shards > mapped
                || nodes.values().stream()
                        .flatMap(Optional::stream)
                        .anyMatch(
                                node -> node.getKnownNodes() > map.nodes().size() || node.getKnownShards() > mapped)) {
            own.raise(
                    Alarm.MAP_OUTDATED,
                    "The cluster has nodes or shards that the answering node's map does not have yet.");
        }
    }

    private void judgeShardsTogether() {
        List<GroupHealth> intakes =
                groups.values().stream().filter(GroupHealth::hasIntake).toList();
        long backlog = intakes.stream()
                .mapToLong(each -> each.getIntake().getBacklog())
                .sum();
        long limit = intakes.stream()
                .mapToLong(each -> each.getIntake().getBacklogLimit())
                .sum();
        if (limit > 0 && 2 * backlog > limit) {
            own.raise(Alarm.BACKLOG_FILLING, "The backlog has {count order}, and its limit is {of}.")
                    .setCount(backlog)
                    .setOf(limit)
                    .setDetail("Near the limit, new orders are refused.");
        }
        List<Integer> withoutFeed = intakes.stream()
                .filter(each -> !each.getIntake().getFeedOn())
                .map(GroupHealth::getShard)
                .toList();
        if (!withoutFeed.isEmpty() && withoutFeed.size() < intakes.size()) {
            own.raise(Alarm.FEED_PARTLY_ON, "The feed is off in {count} of {of shard}.")
                    .setCount(withoutFeed.size())
                    .setOf(intakes.size())
                    .addAllShards(withoutFeed)
                    .setDetail("Their new orders have no events.");
        }
    }

    private Collection<WorkAge> oldestWork() {
        return groups.values().stream()
                .flatMap(group -> group.getWorkList().stream())
                .collect(Collectors.toMap(
                        WorkAge::getKind,
                        work -> work,
                        (one, other) -> one.getAgeMillis() >= other.getAgeMillis() ? one : other,
                        TreeMap::new))
                .values();
    }

    private static Finding.Severity worstOf(Stream<Finding> findings) {
        return findings.map(Finding::getSeverity).max(Comparator.naturalOrder()).orElse(Finding.Severity.NOTICE);
    }

    private static OperationHealth sum(OperationHealth one, OperationHealth other) {
        return one.toBuilder()
                .setCalls(one.getCalls() + other.getCalls())
                .setFailures(one.getFailures() + other.getFailures())
                .setHanging(one.getHanging() + other.getHanging())
                .setThrottled(one.getThrottled() + other.getThrottled())
                .setLatency(RecentLatency.encode(RecentLatency.sumOf(Stream.of(one.getLatency(), other.getLatency()))))
                .setProbeValue(Math.max(one.getProbeValue(), other.getProbeValue()))
                .setError(one.getError().isEmpty() ? other.getError() : one.getError())
                .setNeeded(one.getNeeded() || other.getNeeded())
                .build();
    }
}
