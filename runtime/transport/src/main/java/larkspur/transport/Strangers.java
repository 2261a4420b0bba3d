package larkspur.transport;

import java.time.Duration;

/**
 * Keeps the connections that have shown no key to a tenth of the loop's time between them, whatever they send: requests, resets or
 * pings. Past that share each rests in proportion to what it has just cost, so one that asks little hardly waits.
 */
class Strangers {
    private static final int PARTS_OF_TIME = 10;

    /** Enough for a crowd's health checks and pages at one moment, and less than makes a node count as overloaded. */
    private static final long BURST_NANOS = 20_000_000;

    /** Well within the time that a request may take to arrive. */
    private static final long LONGEST_REST_NANOS = 10_000_000_000L;

    private long creditNanos = BURST_NANOS;
    private long paidUntil;
    private int resting;

    Strangers(long now) {
        this.paidUntil = now;
    }

    /** Returns how long the connection that took this time must rest. Unless that is zero, call {@link #woke} afterwards. */
    Duration charge(long from, long until) {
        long earned = (until - paidUntil) / PARTS_OF_TIME;
        paidUntil = until;
        creditNanos = Math.max(-BURST_NANOS, Math.min(BURST_NANOS, creditNanos + earned) - (until - from));
        if (creditNanos >= 0) {
            return Duration.ZERO;
        }
        return Duration.ofNanos(Math.clamp((until - from) * PARTS_OF_TIME * ++resting, 1, LONGEST_REST_NANOS));
    }

    int resting() {
        return resting;
    }

    void woke() {
        resting--;
    }
}
