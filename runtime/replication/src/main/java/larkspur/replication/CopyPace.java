package larkspur.replication;

import java.time.Duration;
import larkspur.platform.LoadMonitor;

/** How fast a node can send or take snapshots just now. An idle one goes as fast as its limit, and one in a sale gives way. */
final class CopyPace {
    /** Even so a copy gains on its shard, which makes new files at under 1 MiB a second. */
    private static final int PARTS_WHEN_BUSY = 20;

    /** The pace falls from the limit to the least as the loop's busy share, which includes the copying, rises between these. */
    private static final double IDLE_SHARE = 0.3;

    private static final double BUSY_SHARE = 0.55;

    /** A copy's writes can hold the log's syncs up, which the loop's share does not show. */
    private static final Duration LONGEST_DELAY = Duration.ofMillis(25);

    private final LoadMonitor load;
    private final long mostBytesPerSecond;

    CopyPace(LoadMonitor load, long mostBytesPerSecond) {
        this.load = load;
        this.mostBytesPerSecond = mostBytesPerSecond;
    }

    long bytesPerSecond() {
        double share = load.usualDelay().compareTo(LONGEST_DELAY) > 0
                ? 0
                : (BUSY_SHARE - load.busyShare()) / (BUSY_SHARE - IDLE_SHARE);
        return Math.clamp((long) (share * mostBytesPerSecond), leastBytesPerSecond(), mostBytesPerSecond);
    }

    long leastBytesPerSecond() {
        return Math.ceilDiv(mostBytesPerSecond, PARTS_WHEN_BUSY);
    }
}
