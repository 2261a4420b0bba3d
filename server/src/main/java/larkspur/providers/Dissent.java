package larkspur.providers;

/**
 * What the clocks that a node knows say of a time of day.
 *
 * @param slowestMillis how far the slowest is behind it, or 0
 * @param fastestMillis how far the fastest is ahead of it, or 0
 * @param agreeingProviders how many of the two providers have told the time, and agree with it
 */
public record Dissent(long slowestMillis, long fastestMillis, int agreeingProviders) {
    /** A smaller difference can't be told from the coarseness of a date. */
    public static final long TOLERANCE_MILLIS = 2000;

    public boolean isNone() {
        return Math.max(slowestMillis, fastestMillis) <= TOLERANCE_MILLIS;
    }
}
