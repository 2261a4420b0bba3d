package larkspur.storage;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;

/** What the merges of a node's databases share: two threads, and the room on the disk. */
public final class Merges {
    final Executor usualThread;
    final Executor reliefThread;
    private final LongPredicate shortWith;
    final Set<Merger> mergers = ConcurrentHashMap.newKeySet();
    private volatile boolean awaited;
    private volatile boolean loopIsBusy;

    /**
     * Each executor must run its tasks one after another.
     *
     * @param reliefThread merges the newest files of a database in which they pile up while the usual thread is busy
     * @param shortWith whether the disk would be short with so many more bytes on it. While it is short, a database is rewritten even to free a little. Any thread may ask
     */
    public Merges(Executor usualThread, Executor reliefThread, LongPredicate shortWith) {
        this.usualThread = usualThread;
        this.reliefThread = reliefThread;
        this.shortWith = shortWith;
    }

    boolean isShortWith(long bytes) {
        return shortWith.test(bytes);
    }

    /** See {@link Database.Engine#roomForMerges}. */
    MergeRoom roomForMerges(long spareBytes) {
        boolean isShort = isShortWith(0);
        return mergers.stream()
                .map(merger -> merger.roomForMerge(spareBytes, isShort))
                .reduce(MergeRoom.NONE, MergeRoom::max);
    }

    void setAwaited(boolean now) {
        awaited = now;
    }

    void setLoopBusy(boolean now) {
        loopIsBusy = now;
    }

    /** Whether merges that only tidy up had better leave the core to the loop. */
    boolean mayWait() {
        return loopIsBusy && !awaited && !isShortWith(0);
    }

    boolean areAwaited() {
        return awaited;
    }

    /**
     * The room that must stay free, so that the largest database can be merged whole or fetched again. Final runs need none of it. What merges have written so
     * far is part of that room. Any thread may ask.
     */
    public long reservedBytes() {
        long largest = mergers.stream().mapToLong(Merger::mergeableBytes).max().orElse(0);
        return Math.max(
                0, largest - mergers.stream().mapToLong(Merger::writtenBytes).sum());
    }
}
