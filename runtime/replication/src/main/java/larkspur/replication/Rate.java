package larkspur.replication;

import java.time.Duration;
import larkspur.platform.Loop;

/** A moving average of how fast a total grows. */
final class Rate {
    private final Loop loop;
    private final long memoryNanos;
    private long readAt;
    private long totalThen;
    private long perSecond;

    Rate(Loop loop, Duration memory, long total) {
        this.loop = loop;
        this.memoryNanos = memory.toNanos();
        this.readAt = loop.nanoTime();
        this.totalThen = total;
    }

    void update(long total) {
        long elapsedNanos = loop.nanoTime() - readAt;
        double excess = 1e9 * (total - totalThen) - (double) perSecond * elapsedNanos;
        perSecond = (long) (perSecond + excess / Math.max(elapsedNanos, memoryNanos));
        readAt += elapsedNanos;
        totalThen = total;
    }

    void set(long rate) {
        perSecond = rate;
    }

    long perSecond() {
        return perSecond;
    }
}
