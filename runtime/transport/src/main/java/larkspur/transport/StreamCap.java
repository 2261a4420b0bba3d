package larkspur.transport;

import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * How many calls may share a connection. A server that drops the connection over one call fails all the others on it, and would fail
 * their retries too. So each such loss halves the number, down to one, and it doubles again while there is none.
 */
final class StreamCap {
    private static final int SECONDS_TO_DOUBLE = 2;
    private static final int DOUBLINGS_TO_LIFT = 16;

    /** A server that stops takes all its connections with it, which counts as one loss. */
    private static final int LOSSES_A_SECOND = 4;

    private final long secondNanos;
    private int cap = Integer.MAX_VALUE;
    private long lostAt;

    StreamCap(Duration second) {
        this.secondNanos = second.toNanos();
    }

    /** @param openCalls on all connections, with those that are lost */
    void lost(IntSupplier openCalls, long now) {
        if (cap == Integer.MAX_VALUE || now - lostAt >= secondNanos / LOSSES_A_SECOND) {
            cap = Math.max(1, Math.min(at(now), openCalls.getAsInt()) / 2);
            lostAt = now;
        }
    }

    int at(long now) {
        long doublings = (now - lostAt) / (SECONDS_TO_DOUBLE * secondNanos);
        if (cap == Integer.MAX_VALUE || doublings >= DOUBLINGS_TO_LIFT) {
            return Integer.MAX_VALUE;
        }
        return Math.clamp((long) cap << doublings, 1, Integer.MAX_VALUE);
    }
}
