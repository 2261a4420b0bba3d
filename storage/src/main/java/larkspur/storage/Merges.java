package larkspur.storage;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** What the merges of a node's databases share: two threads, and the room on the disk. */
public final class Merges {
    final Executor usualThread;
    final Executor reliefThread;
    final BooleanSupplier shortOfDisk;
    final Set<Merger> mergers = ConcurrentHashMap.newKeySet();
    private volatile boolean awaited;

    /**
     * Each executor must run its tasks one after another.
     *
     * @param reliefThread merges the newest files of a database in which they pile up while the usual thread is busy
     * @param shortOfDisk while it says so, a database is rewritten even to free a little. Any thread may ask
     */
    public Merges(Executor usualThread, Executor reliefThread, BooleanSupplier shortOfDisk) {
        this.usualThread = usualThread;
        this.reliefThread = reliefThread;
        this.shortOfDisk = shortOfDisk;
    }

    /** See {@link Database.Engine#bytesForMerges}. */
    long bytesForMerges(long spareBytes) {
        boolean isShort = shortOfDisk.getAsBoolean();
        return mergers.stream()
                .mapToLong(merger -> merger.bytesForMerge(spareBytes, isShort))
                .max()
                .orElse(0);
    }

    void setAwaited(boolean now) {
        awaited = now;
    }

    boolean areAwaited() {
        return awaited;
    }

    /**
     * The room that must stay free, so that the largest database can be merged whole or fetched again. What merges have written so
     * far is part of that room. Any thread may ask.
     */
    public long reservedBytes() {
        long largest = mergers.stream().mapToLong(Merger::storedBytes).max().orElse(0);
        return Math.max(
                0, largest - mergers.stream().mapToLong(Merger::writtenBytes).sum());
    }
}
