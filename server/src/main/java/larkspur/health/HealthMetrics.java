package larkspur.health;

import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import larkspur.api.Cluster;
import larkspur.api.RecentLatency;
import larkspur.api.v1.Finding;
import larkspur.api.v1.NodeHealth;
import larkspur.api.v1.OperationHealth;
import larkspur.directory.Directory;
import larkspur.platform.Loop;

/**
 * Shows the health report to Prometheus. Each node shows its own part. The directory's leader, which is in touch with every node anyway,
 * adds the findings that only the whole report has. Scrape it on the loop.
 */
public final class HealthMetrics implements MultiCollector {
    private static final Duration LEAST_PERIOD = Duration.ofSeconds(2);
    private static final Duration PERIOD_PER_NODE = Duration.ofMillis(5);

    private final Loop loop;
    private final Cluster cluster;
    private final HealthMonitor monitor;
    private List<Finding> ofCluster = List.of();
    private boolean judgesCluster;

    public HealthMetrics(Loop loop, Cluster cluster, HealthMonitor monitor) {
        this.loop = loop;
        this.cluster = cluster;
        this.monitor = monitor;
        loop.schedule(LEAST_PERIOD, this::gather);
    }

    @Override
    public MetricSnapshots collect() {
        return monitor.latest().map(this::snapshots).orElseGet(MetricSnapshots::of);
    }

    private void gather() {
        boolean leadsDirectory = monitor.latest().stream()
                .flatMap(health -> health.getGroupsList().stream())
                .anyMatch(group -> group.getService().equals(Directory.GROUP.name()));
        if (!leadsDirectory) {
            ofCluster = List.of();
            judgesCluster = false;
            loop.schedule(LEAST_PERIOD, this::gather);
            return;
        }
        cluster.health(report -> {
            ofCluster = report.getFindingsList().stream()
                    .filter(Finding::getOfCluster)
                    .toList();
            judgesCluster = true;
            loop.schedule(LEAST_PERIOD.plus(PERIOD_PER_NODE.multipliedBy(report.getNodesCount())), this::gather);
        });
    }

    private MetricSnapshots snapshots(NodeHealth health) {
        Map<Labels, Double> findings = new TreeMap<>();
        Stream.of(
                        ofCluster.stream(),
                        health.getFindingsList().stream(),
                        health.getGroupsList().stream().flatMap(group -> group.getFindingsList().stream()))
                .flatMap(part -> part)
                .forEach(finding -> findings.put(labelsOf(finding), 1.0));
        Map<Labels, Double> work = new TreeMap<>();
        health.getGroupsList().stream()
                .flatMap(group -> group.getWorkList().stream())
                .forEach(each -> work.merge(Labels.of("kind", each.getKind()), each.getAgeMillis() / 1e3, Math::max));
        return MetricSnapshots.of(
                gauge("health_finding", "1 for each finding of the health report", findings),
                gauge(
                        "health_age_seconds",
                        "Since this node last judged its health",
                        Map.of(Labels.EMPTY, health.getAgeMillis() / 1e3)),
                gauge(
                        "health_judges_cluster",
                        "1 on the node that adds the findings about the whole cluster",
                        Map.of(Labels.EMPTY, judgesCluster ? 1.0 : 0.0)),
                gauge("oldest_work_seconds", "The age of the oldest outstanding work of each kind", work),
                byOperation(health, "calls", "Calls that ended in the last 10 s", OperationHealth::getCalls),
                byOperation(health, "failures", "Calls that failed in the last 10 s", OperationHealth::getFailures),
                byOperation(
                        health,
                        "p99_seconds",
                        "The 99th percentile of the answered calls that began in the last 15 s",
                        each -> RecentLatency.sumOf(Stream.of(each.getLatency()))
                                        .getValueAtPercentile(99)
                                / 1e6));
    }

    private static Labels labelsOf(Finding finding) {
        return Labels.of(
                "kind", finding.getKind(),
                "subject", finding.getSubject(),
                "provider", finding.getProvider(),
                "level", finding.getSeverity().name().toLowerCase(Locale.ROOT));
    }

    private static GaugeSnapshot byOperation(
            NodeHealth health, String name, String help, ToDoubleFunction<OperationHealth> figure) {
        Map<Labels, Double> values = new TreeMap<>();
        for (OperationHealth each : health.getOperationsList()) {
            values.put(
                    Labels.of(
                            "provider",
                            each.getProvider(),
                            "region",
                            Integer.toString(each.getRegion()),
                            "operation",
                            each.getOperation()),
                    figure.applyAsDouble(each));
        }
        return gauge("operation_recent_" + name, help, values);
    }

    private static GaugeSnapshot gauge(String name, String help, Map<Labels, Double> values) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name("larkspur_" + name).help(help);
        values.forEach((labels, value) -> gauge.dataPoint(new GaugeDataPointSnapshot(value, labels, null)));
        return gauge.build();
    }
}
