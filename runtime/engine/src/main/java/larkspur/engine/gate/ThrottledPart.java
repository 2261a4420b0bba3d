package larkspur.engine.gate;

/** The part of one operation's recent calls that were throttled. One limit throttles about the same part of every operation's calls. */
final class ThrottledPart {
    /** 429s come in bursts, and sooner than answers. So calls are counted over seconds, and fade by this much in each step. */
    private static final double FADING = 0.85;

    private static final long STEP_NANOS = 500_000_000;

    /** The headroom of a {@link Rate} costs less than this part, once the rate has settled. */
    private static final double BEYOND_HEADROOM = 0.25;

    private static final long SETTLING_NANOS = 3_000_000_000L;
    private static final long LASTS_NANOS = 10_000_000_000L;
    private static final double UNLIKE = 5;

    private double calls;
    private double throttles;
    private long fadedStep;
    private long moderateAt;
    private long throttledAt = -LASTS_NANOS;
    private boolean wasLastinglyHigh;

    void answered(long now) {
        fade(now);
        calls++;
        // At a shared limit the part is high only until the rate has come down, and then falls.
        if (part() <= BEYOND_HEADROOM) {
            moderateAt = now;
        }
    }

    void throttled(long now) {
        if (now - throttledAt >= LASTS_NANOS) {
            wasLastinglyHigh = false;
            moderateAt = now;
        }
        throttledAt = now;
        fade(now);
        calls++;
        throttles++;
        moderateAt = part() > BEYOND_HEADROOM ? moderateAt : now;
        wasLastinglyHigh |= now - moderateAt >= SETTLING_NANOS;
    }

    /** Whether this operation meets a limit that the other does not. */
    boolean isLimitedApartFrom(ThrottledPart other, long now) {
        other.fade(now);
        return wasLastinglyHigh && now - throttledAt < LASTS_NANOS && part() > UNLIKE * other.part();
    }

    /** A little under the mean of the last few seconds. */
    double servedPerSecond(long now) {
        fade(now);
        return (calls - throttles) * (1 - FADING) * 1e9 / STEP_NANOS;
    }

    private double part() {
        return throttles / (calls + 1);
    }

    private void fade(long now) {
        long step = now / STEP_NANOS;
        if (step > fadedStep) {
            double kept = Math.pow(FADING, (double) (step - fadedStep));
            calls *= kept;
            throttles *= kept;
            fadedStep = step;
        }
    }
}
