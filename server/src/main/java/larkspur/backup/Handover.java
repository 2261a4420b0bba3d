package larkspur.backup;

import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import larkspur.backup.v1.ClusterShape;
import larkspur.replication.LogTail;

/** Finds out, once a term is over, whether later leaders have shipped what it left. */
final class Handover {
    private final Destination to;
    private final GroupFolder folder;
    private final LogTail tail;
    private final int lastSplit;
    private OptionalLong left = OptionalLong.empty();

    /** What had committed at the first look. That is later than the term's end, and so includes the heir's first entry. */
    private OptionalLong atFirstLook = OptionalLong.empty();

    /** How far a restore has been seen to reach. */
    private long storeIndex;

    private boolean looking;

    /** @param lastSplit the shard that the group's latest split before this term made, or 0 */
    Handover(Destination to, GroupFolder folder, LogTail tail, int lastSplit) {
        this.to = to;
        this.lastSplit = lastSplit;
        this.folder = folder;
        this.tail = tail;
    }

    /** The last entry that had committed at the first call. */
    long leftIndex() {
        left = OptionalLong.of(left.orElseGet(() -> tail.end().index()));
        return left.orElseThrow();
    }

    boolean storeHasWhatWasLeft() {
        return storeIndex >= leftIndex();
    }

    boolean heirHasShipped() {
        return storeIndex >= atFirstLook.orElse(Long.MAX_VALUE);
    }

    /** Reads how far the store has got, unless that is under way. */
    void look(int timeline) {
        if (looking) {
            return;
        }
        looking = true;
        atFirstLook = OptionalLong.of(atFirstLook.orElseGet(() -> tail.end().index()));
        ClusterShape shape = to.shape().get();
        to.segments().run(() -> restorable(shape, timeline), outcome -> {
            looking = false;
            outcome.flatMap(latest -> latest)
                    .ifPresent(latest -> storeIndex = latest.state().getLast().getIndex());
        });
    }

    /** Blocks. The group's latest state, if the store also has all that a restore needs of other groups to take that. */
    private Optional<RestorePoint> restorable(ClusterShape shape, int timeline) throws IOException {
        // A history that a restore has undone may have a longer log, and has none of this one's entries.
        Optional<RestorePoint> latest =
                folder.syncedLatest().filter(point -> point.chain().fence().timeline() >= timeline);
        if (latest.isEmpty()) {
            return latest;
        }
        RestorePoint point = latest.get();
        boolean isTaken = OtherGroups.hasFoundAll(point)
                ? point.state().getStoredSplit() >= lastSplit
                        || StoredSplits.beside(folder, shape.getShards()).reach(lastSplit)
                : new OtherGroups(folder, shape, to.restorable(), OtherGroups.PATIENCE_WITH_FIRST_GROUP)
                        .allow(
                                point.chain().fence().timeline(),
                                lastSplit,
                                point.state().hasBase());
        return latest.filter(_ -> isTaken);
    }
}
