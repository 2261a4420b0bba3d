package larkspur.storage;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Merges a store whole once much of it is deleted. Only that frees the rows' space, and RocksDB does it by itself only after
 * many more writes, which a shard that is short of disk refuses.
 */
final class Reclaimer {
    /** A merge then rewrites at most this many entries for each one that was deleted. */
    private static final int ENTRIES_FOR_A_DELETION = 5;

    private static final int FEWEST_DELETIONS = 256;

    private final RocksDB db;
    private final Executor thread;
    private final CompactRangeOptions merge = new CompactRangeOptions();
    private final AtomicBoolean asked = new AtomicBoolean();
    private boolean stopped;

    Reclaimer(RocksDB db, Executor thread) {
        this.db = db;
        this.thread = thread;
    }

    void consider() {
        if (asked.compareAndSet(false, true)) {
            thread.execute(this::mergeIfDue);
        }
    }

    /** Ends any merge, so that the database can be closed. It may wait for another store's compaction, and may be repeated. */
    void stop() {
        if (!merge.isOwningHandle()) {
            return;
        }
        merge.setCanceled(true);
        db.cancelAllBackgroundWork(false);
        synchronized (this) {
            stopped = true;
            merge.close();
        }
    }

    private synchronized void mergeIfDue() {
        asked.set(false);
        if (stopped) {
            return;
        }
        long entries = 0;
        long deletions = 0;
        for (LiveFileMetaData file : db.getLiveFilesMetaData()) {
            entries += file.numEntries();
            deletions += file.numDeletions();
        }
        try {
            if (deletions >= Math.max(FEWEST_DELETIONS, entries / ENTRIES_FOR_A_DELETION)) {
                db.compactRange(null, null, null, merge);
            }
        } catch (RocksDBException _) {
            // It was stopped. Or it met a fault, which RocksDB keeps, and the next checkpoint's write reports.
        }
    }
}
