package larkspur.engine.gate;

import java.util.stream.IntStream;

/** Counts the calls that ended in the last 90 s, so that operators see failures which are too few to close the gate. */
final class RecentCalls {
    private static final long SLOT_NANOS = 10_000_000_000L;

    /** The window is longer than the longest back-off, so an order that keeps failing always has a call in it. */
    private static final int SLOTS = 9;

    /** Rings, in which {@code periods} says which ten seconds each place counts. */
    private final long[] periods = new long[SLOTS];

    private final long[] calls = new long[SLOTS];
    private final long[] failures = new long[SLOTS];

    void record(Gate.Result result, long nowNanos) {
        if (result == Gate.Result.UNUSED || result == Gate.Result.LOOKED_UP) {
            return;
        }
        long period = nowNanos / SLOT_NANOS;
        int slot = (int) (period % SLOTS);
        if (periods[slot] != period) {
            periods[slot] = period;
            calls[slot] = 0;
            failures[slot] = 0;
        }
        calls[slot]++;
        failures[slot] += result == Gate.Result.FAILED ? 1 : 0;
    }

    long calls(long nowNanos) {
        return sum(calls, nowNanos);
    }

    long failures(long nowNanos) {
        return sum(failures, nowNanos);
    }

    private long sum(long[] counts, long nowNanos) {
        return IntStream.range(0, SLOTS)
                .filter(slot -> periods[slot] > nowNanos / SLOT_NANOS - SLOTS)
                .mapToLong(slot -> counts[slot])
                .sum();
    }
}
