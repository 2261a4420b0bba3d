package larkspur.replication;

import java.time.Duration;
import larkspur.platform.Loop;
import larkspur.storage.GroupLog;

/** How fast a group's log has lately grown. That stands for the work that the group makes, and every replica can see it. */
final class LogRate {
    /** As long as the memory of a loop's busy share, with which it is compared. */
    private static final Duration MEMORY = Duration.ofMillis(500);

    /** Long enough that a load is worth copying replicas for. */
    private static final Duration LONG_MEMORY = Duration.ofMinutes(2);

    private final Loop loop;
    private final GroupLog log;
    private long readAt;
    private long bytesThen;
    private long bytesPerSecond;
    private long lastingBytesPerSecond;

    LogRate(Loop loop, GroupLog log) {
        this.loop = loop;
        this.log = log;
        this.readAt = loop.nanoTime();
        this.bytesThen = log.appendedBytes();
    }

    void update() {
        long elapsedNanos = loop.nanoTime() - readAt;
        bytesPerSecond = next(bytesPerSecond, elapsedNanos, MEMORY);
        lastingBytesPerSecond = next(lastingBytesPerSecond, elapsedNanos, LONG_MEMORY);
        readAt += elapsedNanos;
        bytesThen = log.appendedBytes();
    }

    long bytesPerSecond() {
        return bytesPerSecond;
    }

    long lastingBytesPerSecond() {
        return lastingBytesPerSecond;
    }

    private long next(long rate, long elapsedNanos, Duration memory) {
        double excess = 1e9 * (log.appendedBytes() - bytesThen) - (double) rate * elapsedNanos;
        return (long) (rate + excess / Math.max(elapsedNanos, memory.toNanos()));
    }
}
