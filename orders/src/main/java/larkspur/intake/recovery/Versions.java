package larkspur.intake.recovery;

/** Orders' versions across timelines. Readers may have seen versions that a restore has lost, so each timeline has a range above them. */
public final class Versions {
    /** Release 0.3.0 raised versions to the milliseconds since 1970, which fit into this many bits until 2109. */
    private static final int TIMELINE_SHIFT = 42;

    /** The last timeline whose versions stay below 2^53, and so are exact in JavaScript. Later ones share its range. */
    public static final int LAST_TIMELINE = (1 << (53 - TIMELINE_SHIFT)) - 1;

    private Versions() {}

    public static long raised(long version, int timeline) {
        return Math.max(version, (long) Math.min(timeline, LAST_TIMELINE) << TIMELINE_SHIFT);
    }

    /**
     * The version that readers see. Recovery does not touch an order that had settled in the copy, but an earlier recovery, of an older
     * copy, may have raised it. So from the second timeline on, every version is shown in the present one's range.
     */
    public static long shown(long version, int timeline) {
        long floor = timeline < 2 ? 0 : raised(0, timeline);
        return version >= floor ? version : floor + (version & ((1L << TIMELINE_SHIFT) - 1));
    }

    public static int timelineOf(long version) {
        return (int) (version >>> TIMELINE_SHIFT);
    }
}
