package larkspur.health;

import java.util.concurrent.TimeUnit;

/** Counts what has happened in the last few seconds, in a ring with a place for each. */
final class RecentCount {
    private final long[] seconds;
    private final long[] counts;

    RecentCount(int windowSeconds) {
        seconds = new long[windowSeconds];
        counts = new long[windowSeconds];
    }

    void add(long nowNanos) {
        long second = TimeUnit.NANOSECONDS.toSeconds(nowNanos);
        int place = Math.floorMod(second, seconds.length);
        counts[place] = seconds[place] == second ? counts[place] + 1 : 1;
        seconds[place] = second;
    }

    /** Undoes an addition that was made at this time, unless that has left the ring. */
    void takeBack(long addedNanos) {
        long second = TimeUnit.NANOSECONDS.toSeconds(addedNanos);
        int place = Math.floorMod(second, seconds.length);
        counts[place] -= seconds[place] == second ? 1 : 0;
    }

    long sum(long nowNanos) {
        long sum = 0;
        for (int place = 0; place < seconds.length; place++) {
            sum += seconds[place] > TimeUnit.NANOSECONDS.toSeconds(nowNanos) - seconds.length ? counts[place] : 0;
        }
        return sum;
    }
}
