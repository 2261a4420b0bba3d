package larkspur.intake.orders;

import static larkspur.events.OrderRef.FINE_BITS;

import java.util.random.RandomGenerator;

/** Orders' stamps: the time of acceptance above some random bits. They rise in a shard whatever its leaders' clocks do. */
public final class Stamps {
    /** The random step keeps two clusters that share a provider from making the same ids. */
    private static final int LONGEST_STEP = 1 << 12;

    private Stamps() {}

    public static long next(long last, long wallMillis, RandomGenerator random) {
        return Math.max(last + 1, wallMillis << FINE_BITS) + random.nextInt(LONGEST_STEP);
    }

    /** No stamp of this time or a later one is lower. */
    public static long firstAt(long millis) {
        return Math.clamp(millis, 0, Long.MAX_VALUE >>> FINE_BITS) << FINE_BITS;
    }

    /** No stamp of this time or an earlier one is higher. */
    static long lastAt(long millis) {
        return firstAt(millis) | (1L << FINE_BITS) - 1;
    }

    public static boolean canHold(long millis) {
        return millis(firstAt(millis)) == millis;
    }

    public static long millis(long stamp) {
        return stamp >>> FINE_BITS;
    }
}
