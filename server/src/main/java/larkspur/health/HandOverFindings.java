package larkspur.health;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.api.v1.Finding;

/**
 * A node's findings about the backup and the archive cover the groups that it leads. So they stand for as long as its last word on a group
 * does, or the report would call that group healthy until its next leader has spoken.
 */
final class HandOverFindings {
    private static final Set<String> OF_LED_GROUPS = Stream.of(
                    Alarm.BACKUP_BEHIND,
                    Alarm.BACKUP_LACKS_BASE,
                    Alarm.ARCHIVE_HELD,
                    Alarm.ARCHIVE_LACKS_COPIES,
                    Alarm.ARCHIVE_LATE)
            .map(Alarm::kind)
            .collect(Collectors.toUnmodifiableSet());

    private record Seen(Finding finding, long atNanos) {}

    private final Duration handOver;
    private final Map<String, Seen> byKind = new TreeMap<>();

    HandOverFindings(Duration handOver) {
        this.handOver = handOver;
    }

    List<Finding> toReport(List<Finding.Builder> found, long nowNanos) {
        List<Finding> reported = new ArrayList<>();
        for (Finding.Builder finding : found) {
            if (OF_LED_GROUPS.contains(finding.getKind())) {
                byKind.put(finding.getKind(), new Seen(finding.build(), nowNanos));
            } else {
                reported.add(finding.build());
            }
        }
        byKind.values().removeIf(seen -> nowNanos - seen.atNanos > handOver.toNanos());
        byKind.values().forEach(seen -> reported.add(seen.finding));
        return reported;
    }
}
