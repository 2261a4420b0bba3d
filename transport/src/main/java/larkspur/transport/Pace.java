package larkspur.transport;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * The period of a node's ticks, from how much of a core its loop uses. Spare time is spent on short ticks. As it runs out they
 * stretch, which frees some, so the period settles by itself on machines whose packets cost more or less.
 */
public final class Pace implements Supplier<Duration> {
    /** An order commits eight times on its way, which must fit well within 250 ms. */
    private static final Duration LONGEST = Duration.ofMillis(12);
    /** The share of a core at which ticks are longest. At half of it they are a quarter as long. */
    private static final double FULL_SHARE = 0.5;

    private static final Duration MEMORY = Duration.ofMillis(200);

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private long lastNanos = System.nanoTime();
    private long lastCpuNanos;
    private double share;

    /** Call it on the loop. */
    @Override
    public Duration get() {
        long nowNanos = System.nanoTime();
        long cpuNanos = threads.getCurrentThreadCpuTime();
        long elapsedNanos = nowNanos - lastNanos;
        share += (cpuNanos - lastCpuNanos - share * elapsedNanos) / Math.max(elapsedNanos, MEMORY.toNanos());
        lastNanos = nowNanos;
        lastCpuNanos = cpuNanos;
        double fullness = Math.min(1, share / FULL_SHARE);
        return Duration.ofNanos((long) (LONGEST.toNanos() * fullness * fullness));
    }
}
