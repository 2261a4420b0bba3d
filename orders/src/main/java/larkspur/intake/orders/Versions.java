package larkspur.intake.orders;

import larkspur.spi.RecoveryRow;
import larkspur.spi.Transaction;

/** Orders' versions across timelines. Readers may have seen versions that a restore has lost, so each timeline has a range above them. */
public final class Versions {
    /** Release 0.3.0 raised versions to the milliseconds since 1970, which fit into this many bits until 2109. */
    private static final int TIMELINE_SHIFT = 42;

    /** The last timeline whose versions stay below 2^53, and so are exact in JavaScript. Later ones share its range. */
    public static final int LAST_TIMELINE = (1 << (53 - TIMELINE_SHIFT)) - 1;

    private static final int UPGRADES_TIMELINE = 1;

    private Versions() {}

    /** The version to store for an order that recovery takes up. It is above any that was shown for the order before. */
    public static long raised(long version, int timeline) {
        long shown = shown(version, timeline);
        return shown == version ? version : shown + 1;
    }

    /**
     * The version that readers see. Recovery does not touch a settled order, but a lost history may have shown that order otherwise.
     * So every version is moved into the present range as it is read.
     */
    public static long shown(long version, int range) {
        long floor = (long) Math.min(range, LAST_TIMELINE) << TIMELINE_SHIFT;
        return version >= floor ? version : floor + (version & ((1L << TIMELINE_SHIFT) - 1));
    }

    /** The timeline in whose range versions are shown. An upgrade loses no history, so settled orders read after it as they did before. */
    public static int range(Transaction tx) {
        int timeline = tx.timeline();
        return timeline == UPGRADES_TIMELINE && RecoveryRow.read(tx).getUpgraded() ? 0 : timeline;
    }

    public static int timelineOf(long version) {
        return (int) (version >>> TIMELINE_SHIFT);
    }
}
