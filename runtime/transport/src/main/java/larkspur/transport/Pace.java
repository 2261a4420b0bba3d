package larkspur.transport;

import java.time.Duration;

/**
 * The period of a node's ticks. Waiting pays only if work gathers meanwhile, so the period grows with the rate of requests, and an
 * idle node answers at once. It also grows with the loop's busy share: for work that no request brings, such as a backlog's, and so that a
 * core which is filling up spends less on packets and syncs. See journal/fewer-packets.md, journal/one-tick-a-request.md and journal/a-cold-core.md.
 */
public final class Pace {
    /** An accept waits for one tick and an order for five, which must fit well within 50 and 250 ms. */
    private static final Duration USUAL = Duration.ofMillis(10);

    private static final Duration LONGEST = Duration.ofMillis(16);

    /** The rate from which ticks have their usual length. A node's part of a sale is twice that or more, and one caller in a loop far less. */
    private static final double USUAL_REQUESTS_A_SECOND = 1000;

    /** The busy share that gives ticks of the usual length. At half of it they are a quarter as long. */
    private static final double USUAL_SHARE = 0.55;

    /** Many ticks, so that the period is steady, and yet short against a step in the load. */
    private static final Duration MEMORY = Duration.ofMillis(200);

    private long requests;
    private long requestsBefore;
    private double requestsANanosecond;
    private long lastNanos = System.nanoTime();

    /** Call it on the loop, for each request of a client. */
    public void countRequest() {
        requests++;
    }

    /** How many have been counted. Call it on the loop. */
    public long requests() {
        return requests;
    }

    /** The period of a tick that begins now. */
    Duration next(long nowNanos, double busyShare) {
        long elapsedNanos = nowNanos - lastNanos;
        requestsANanosecond += (requests - requestsBefore - requestsANanosecond * elapsedNanos)
                / Math.max(elapsedNanos, MEMORY.toNanos());
        requestsBefore = requests;
        lastNanos = nowNanos;
        double traffic = Math.min(1, 1e9 * requestsANanosecond / USUAL_REQUESTS_A_SECOND);
        double fullness = busyShare / USUAL_SHARE;
        return Duration.ofNanos(
                Math.min(LONGEST.toNanos(), (long) (USUAL.toNanos() * Math.max(traffic, fullness * fullness))));
    }
}
