package larkspur.engine.fence;

import larkspur.engine.v1.StoredFence;
import larkspur.platform.Releases;

/**
 * Keeps earlier releases from working on a group whose recovery has brought back orders of a later cluster version than the cluster's own.
 * The group's row then has a reason to be closed, which every release heeds. Only a release that speaks the later version overlooks it.
 */
public final class Reservation {
    private Reservation() {}

    /** Why this release must keep the group closed, or "". */
    public static String closedReasonIn(StoredFence row) {
        // An earlier release that finds its folders marked as restored keeps the reason that is there.
        boolean isOnlyReserved = !row.getRestored()
                && Releases.speaks(Releases.CURRENT, row.getReservedForVersion())
                && row.getClosedReason().equals(reason(row.getReservedForVersion()));
        return isOnlyReserved ? "" : row.getClosedReason();
    }

    /** For a group that is open. */
    static StoredFence.Builder made(StoredFence.Builder row, int version, long throughStamp) {
        return row.setReservedForVersion(version)
                .setReservedThrough(throughStamp)
                .setClosedReason(reason(version));
    }

    /** For a group that is open. */
    static StoredFence.Builder lifted(StoredFence.Builder row) {
        return row.clearReservedForVersion().clearReservedThrough().clearClosedReason();
    }

    /** Stored rows are compared with this text, so it must never change. */
    private static String reason(int version) {
        return "it has unfinished orders of cluster version " + version
                + ", which this release would misread. Run a later release until they have finished";
    }
}
