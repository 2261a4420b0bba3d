package larkspur.transport;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The period of a node's ticks. Waiting pays only if work gathers meanwhile, so the period grows with the rate of requests, and an
 * idle node answers at once. It also grows with the loop's share of a core, for work that no request brings, such as a backlog's.
 * See journal/fewer-packets.md.
 */
public final class Pace implements Supplier<Duration> {
    /** An accept waits for one tick and an order for five, which must fit well within 50 and 250 ms. */
    private static final Duration LONGEST = Duration.ofMillis(12);
    /** The rate at which ticks are longest. A node's part of a sale is twice that or more, and one caller in a loop far less. */
    private static final double FULL_REQUESTS_A_SECOND = 1000;
    /** The share of a core at which ticks are longest. At half of it they are a quarter as long. */
    private static final double FULL_SHARE = 0.5;
    /** Many ticks, so that the period is steady, and yet short against a step in the load. */
    private static final Duration MEMORY = Duration.ofMillis(200);

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final LongSupplier clockNanos;
    private final LongSupplier cpuNanos;
    private final Rate requestRate = new Rate();
    private final Rate cpuRate = new Rate();
    private long requests;
    private long lastNanos;

    public Pace() {
        this(System::nanoTime, THREADS::getCurrentThreadCpuTime);
    }

    Pace(LongSupplier clockNanos, LongSupplier cpuNanos) {
        this.clockNanos = clockNanos;
        this.cpuNanos = cpuNanos;
        this.lastNanos = clockNanos.getAsLong();
    }

    /** Call it on the loop, for each request of a client. */
    public void countRequest() {
        requests++;
    }

    /** Call it on the loop. */
    @Override
    public Duration get() {
        long elapsedNanos = clockNanos.getAsLong() - lastNanos;
        lastNanos += elapsedNanos;
        double traffic = 1e9 * requestRate.update(requests, elapsedNanos) / FULL_REQUESTS_A_SECOND;
        double fullness = cpuRate.update(cpuNanos.getAsLong(), elapsedNanos) / FULL_SHARE;
        return Duration.ofNanos((long) (LONGEST.toNanos() * Math.min(1, Math.max(traffic, fullness * fullness))));
    }

    /** How much a total has lately grown in a nanosecond. */
    private static final class Rate {
        private long lastTotal;
        private double rate;

        double update(long total, long elapsedNanos) {
            rate += (total - lastTotal - rate * elapsedNanos) / Math.max(elapsedNanos, MEMORY.toNanos());
            lastTotal = total;
            return rate;
        }
    }
}
