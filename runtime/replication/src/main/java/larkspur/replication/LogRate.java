package larkspur.replication;

import java.time.Duration;
import larkspur.platform.Loop;
import larkspur.storage.GroupLog;

/** How fast a group's log has lately grown. That is the part of {@linkplain GroupWork its work} that every replica can see. */
final class LogRate {
    /** As long as the memory of a loop's busy share, with which it is compared. */
    static final Duration MEMORY = Duration.ofMillis(500);

    /** Long enough that a load is worth copying replicas for. */
    private static final Duration LONG_MEMORY = Duration.ofMinutes(2);

    private final GroupLog log;
    private final Rate recent;
    private final Rate lasting;

    LogRate(Loop loop, GroupLog log) {
        this.log = log;
        this.recent = new Rate(loop, MEMORY, log.appendedBytes());
        this.lasting = new Rate(loop, LONG_MEMORY, log.appendedBytes());
    }

    void update() {
        recent.update(log.appendedBytes());
        lasting.update(log.appendedBytes());
    }

    long bytesPerSecond() {
        return recent.perSecond();
    }

    long lastingBytesPerSecond() {
        return lasting.perSecond();
    }
}
