package larkspur.replication;

import java.time.Duration;
import java.util.function.DoubleSupplier;
import larkspur.platform.LoadMonitor;

/** How fast a node can send or take snapshots just now. An idle one goes as fast as its limit, and one in a sale gives way. */
final class CopyPace {
    /** Even so a copy gains on its shard, which makes new files at under 1 MiB a second. */
    private static final int PARTS_WHEN_BUSY = 20;

    /** The pace falls from the limit to the least as the loop's busy share, which includes the copying, rises between these. */
    private static final double IDLE_SHARE = 0.3;

    private static final double BUSY_SHARE = 0.55;

    /**
     * On one core the copying alone keeps the loop awake for half of the time, and would hold itself back. So a node whose groups log under
     * so many bytes a second, or about 30 orders, may spend this much more.
     */
    private static final double QUIET_WORK = 32 << 10;

    private static final double SHARE_FOR_COPYING_WHEN_QUIET = 0.3;

    /** A copy's writes can hold the log's syncs up, which the loop's share does not show. */
    private static final Duration LONGEST_DELAY = Duration.ofMillis(25);

    private final LoadMonitor load;
    private final DoubleSupplier work;
    private final long mostBytesPerSecond;

    CopyPace(LoadMonitor load, DoubleSupplier work, long mostBytesPerSecond) {
        this.load = load;
        this.work = work;
        this.mostBytesPerSecond = mostBytesPerSecond;
    }

    long bytesPerSecond() {
        double busyShare = load.busyShare() - (work.getAsDouble() < QUIET_WORK ? SHARE_FOR_COPYING_WHEN_QUIET : 0);
        double share = load.usualDelay().compareTo(LONGEST_DELAY) > 0
                ? 0
                : (BUSY_SHARE - busyShare) / (BUSY_SHARE - IDLE_SHARE);
        return Math.clamp((long) (share * mostBytesPerSecond), leastBytesPerSecond(), mostBytesPerSecond);
    }

    long leastBytesPerSecond() {
        return Math.ceilDiv(mostBytesPerSecond, PARTS_WHEN_BUSY);
    }
}
