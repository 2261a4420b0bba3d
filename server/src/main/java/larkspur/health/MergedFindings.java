package larkspur.health;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import larkspur.api.v1.Finding;

/** Joins the findings that have the same kind and subject, so that an outage is one finding however many nodes see it. */
final class MergedFindings {
    private static final Comparator<Finding> BY_GRAVITY =
            Comparator.comparingInt(Finding::getSeverityValue).thenComparingLong(Finding::getAgeMillis);

    private record Key(String kind, String subject) {}

    private static final class Merged {
        final SortedSet<Integer> nodes = new TreeSet<>();
        final SortedSet<Integer> shards = new TreeSet<>();
        final SortedSet<String> operations = new TreeSet<>();
        Finding worst;
        long count;
        long of;

        Merged(Finding first) {
            worst = first;
        }

        Finding finding() {
            Finding.Builder all = worst.toBuilder()
                    .setCount(count)
                    .setOf(of)
                    .clearOperations()
                    .addAllOperations(operations);
            return all.setSummary(FindingText.summaryOf(all))
                    .setSeverity(
                            all.getSeverity() == Finding.Severity.UNRECOGNIZED
                                    ? Finding.Severity.CRITICAL
                                    : all.getSeverity())
                    .clearNodes()
                    .addAllNodes(nodes)
                    .clearShards()
                    .addAllShards(shards)
                    .build();
        }
    }

    private final Map<Key, Merged> merged = new LinkedHashMap<>();

    void add(Finding finding) {
        Merged all = merged.computeIfAbsent(keyOf(finding), _ -> new Merged(finding));
        all.worst = BY_GRAVITY.compare(finding, all.worst) > 0 ? finding : all.worst;
        all.count += finding.getCount();
        all.of += finding.getOf();
        all.operations.addAll(finding.getOperationsList());
        all.nodes.addAll(finding.getNodesList());
        all.shards.addAll(finding.getShardsList());
    }

    /** For a finding about the whole cluster, whose counts already include those of the nodes. */
    void replaceCounts(Finding finding) {
        Merged all = merged.get(keyOf(finding));
        if (all != null) {
            all.count = 0;
            all.of = 0;
        }
    }

    /** The worst first, and causes before their effects, as {@link Alarm} lists them. */
    List<Finding> worstFirst() {
        List<String> kinds = Stream.of(Alarm.values()).map(Alarm::kind).toList();
        return merged.values().stream()
                .map(Merged::finding)
                .sorted(Comparator.comparing(Finding::getSeverity)
                        .reversed()
                        .thenComparingInt(finding -> kinds.indexOf(finding.getKind()))
                        .thenComparing(Finding::getSubject))
                .toList();
    }

    private static Key keyOf(Finding finding) {
        return new Key(finding.getKind(), finding.getSubject());
    }
}
