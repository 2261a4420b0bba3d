package larkspur.platform;

import java.util.Arrays;

/** The last few readings of something. They begin as zeros. */
public final class Samples {
    private final long[] values;
    private final long[] sorted;
    private int next;

    public Samples(int count) {
        values = new long[count];
        sorted = new long[count];
    }

    public void add(long value) {
        values[next] = value;
        next = (next + 1) % values.length;
    }

    /** The highest value that this share of the readings reach: the greatest for 0, and the least for 1. */
    public long reachedBy(double share) {
        System.arraycopy(values, 0, sorted, 0, values.length);
        Arrays.sort(sorted);
        return sorted[values.length - Math.max(1, (int) Math.round(share * values.length))];
    }
}
