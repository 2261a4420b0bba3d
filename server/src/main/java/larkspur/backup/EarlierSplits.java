package larkspur.backup;

import java.time.Duration;

/**
 * Finds out whether the store has all splits before a group's next one. Only the store can tell, since the nodes of an earlier split may have
 * died before they shipped it. A later split would then keep both its halves out of every restore.
 */
final class EarlierSplits {
    private final Destination to;
    private final GroupFolder folder;
    private int storedBefore;
    private long soughtSinceNanos;
    private int sought;
    private boolean seeking;

    EarlierSplits(Destination to, GroupFolder folder) {
        this.to = to;
        this.folder = folder;
    }

    /** Looks in the store if it does not know so, for a later call's sake. */
    boolean areStoredBefore(int child) {
        if (storedBefore < child && !seeking) {
            seek(child);
        }
        return storedBefore >= child;
    }

    private void seek(int child) {
        seeking = true;
        if (sought != child) {
            sought = child;
            soughtSinceNanos = to.loop().nanoTime();
        }
        StoredSplits splits = StoredSplits.beside(folder, to.shape().get().getShards());
        to.segments().run(() -> splits.reach(child - 1), reached -> {
            if (reached.orElse(false)) {
                storedBefore = child;
            }
            Duration waited = Duration.ofNanos(to.loop().nanoTime() - soughtSinceNanos);
            to.loop().schedule(OtherGroups.pauseAfter(waited), () -> seeking = false);
        });
    }
}
