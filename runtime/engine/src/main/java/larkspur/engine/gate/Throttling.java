package larkspur.engine.gate;

/**
 * Tells a provider that is full from one that throttles some orders, as a limit on one card or item does. A full provider turns calls
 * down at random, so those that are tried again get through as often as the others. A selective one never serves them.
 */
final class Throttling {
    /** A wrong guess costs little, since it lasts only until a call that was throttled is answered. */
    private static final int STRIKES = 4;

    /** With the waits between them, that many tries take about five seconds. */
    private static final int HOPELESS_THROTTLES = 8;

    /** Longer than the longest back-off, so that one order keeps the finding alive. */
    private static final long STRIKES_LAST_NANOS = 90_000_000_000L;

    /** A provider that serves nobody for this long is not being selective. */
    private static final long SERVING_NANOS = 3_000_000_000L;

    private static final long UNDECIDED_NANOS = 10_000_000_000L;

    /** Times that a call was throttled again although a later one had been served. */
    private int strikes;

    private long struckAt;
    private boolean servedSinceStrike;
    private long servedAt = -UNDECIDED_NANOS;
    private long relentedAt = -UNDECIDED_NANOS;
    private long throttledAt = -UNDECIDED_NANOS;
    private long beganAt;

    /** A 429 comes back sooner than a verdict, so only a call that left after the last strike counts against it. */
    void answered(int throttles, long sentAt, long now) {
        if (throttles > 0) {
            strikes = 0;
            relentedAt = now;
        }
        servedSinceStrike = throttles == 0 && (servedSinceStrike || sentAt >= struckAt);
        servedAt = now;
    }

    void throttled(int throttles, long now) {
        if (now - throttledAt >= UNDECIDED_NANOS) {
            beganAt = now;
        }
        throttledAt = now;
        if (throttles > 0 && servedSinceStrike) {
            strikes = now - struckAt < STRIKES_LAST_NANOS ? Math.min(STRIKES, strikes + 1) : 1;
            struckAt = now;
            servedSinceStrike = false;
        }
    }

    boolean isSelective(long now) {
        return strikes == STRIKES && now - struckAt < STRIKES_LAST_NANOS && now - servedAt < SERVING_NANOS;
    }

    /** Such a call says nothing of the provider's capacity, even in a lull in which no other is there to be served. */
    boolean wasFoundHopeless(int throttles) {
        return strikes == STRIKES && isHopeless(throttles);
    }

    /** Calls are being throttled, none of them has been served since, and it is not yet known why. */
    boolean isUnexplained(long now) {
        return now - throttledAt < UNDECIDED_NANOS && now - relentedAt >= UNDECIDED_NANOS && !isSelective(now);
    }

    /** Enough calls must go on being sent to find out why, unless the provider has served none for a while. */
    boolean isUndecided(long now) {
        return isUnexplained(now) && now - Math.max(servedAt, beganAt) < UNDECIDED_NANOS;
    }

    static boolean isHopeless(int throttles) {
        return throttles >= HOPELESS_THROTTLES;
    }

    static boolean isServing(long answeredAt, long now) {
        return now - answeredAt < SERVING_NANOS;
    }
}
