package larkspur.replication;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import larkspur.storage.GroupLog;
import larkspur.storage.Position;
import larkspur.storage.Rows;

/**
 * A backup's view of one replica during one term as leader: its committed entries, in order, and copies of its rows. It never holds the
 * log back, so a reader that falls far behind loses its place. Use it on the loop.
 */
public final class LogTail {
    private static final int MOST_WAITING_BYTES = 4 << 20;

    /** Reading more than this from the log's files at a stretch would hold up the loop. */
    private static final int MOST_READ_BYTES = 1 << 20;

    /** Only a {@link RestoredStore} need understand its bytes. */
    public record Entry(Position position, ByteString bytes) {
        /** See {@link Store#lastWrite}. */
        public boolean isWrite() {
            return MembershipLog.isWrite(bytes);
        }
    }

    private final Host host;
    private final Replica replica;
    private final GroupLog log;
    private final Rows rows;
    private List<Entry> waiting = new ArrayList<>();
    private long waitingBytes;
    private long readIndex;

    LogTail(Host host, Replica replica, GroupLog log, Rows rows) {
        this.host = host;
        this.replica = replica;
        this.log = log;
        this.rows = rows;
        this.readIndex = rows.applied().index();
    }

    /** The last entry that is committed and applied here. */
    public Position end() {
        return rows.applied();
    }

    /** Goes on after this entry. Returns false if the log doesn't hold it. */
    public boolean seek(Position after) {
        if (after.index() > end().index() || !log.holds(after)) {
            return false;
        }
        waiting.clear();
        waitingBytes = 0;
        readIndex = after.index();
        return true;
    }

    /** Whether the log has dropped the entry that comes next. */
    public boolean hasLostPlace() {
        return waiting.isEmpty() && readIndex < log.base().index();
    }

    /** The next entries, up to a few megabytes. */
    public List<Entry> take() {
        collect();
        return takeCollected();
    }

    /** The same without a look at the log, so it may be called after the term. */
    public List<Entry> takeCollected() {
        List<Entry> taken = waiting;
        waiting = new ArrayList<>();
        waitingBytes = 0;
        return taken;
    }

    /** The replica calls this while its latest entries are still in the heap, so that a reader that keeps up reads no file. */
    void collect() {
        long most = Math.min(MOST_WAITING_BYTES, waitingBytes + MOST_READ_BYTES);
        while (readIndex < end().index() && readIndex >= log.base().index() && waitingBytes < most) {
            readIndex++;
            ByteString bytes = log.read(readIndex);
            waiting.add(new Entry(log.positionOf(readIndex), bytes));
            waitingBytes += bytes.size();
        }
    }

    /** Whether a checkpoint covers this entry. If none does, one is begun soon. */
    public boolean demandCheckpoint(long index) {
        replica.wake();
        replica.checkpointer().demand(index);
        return rows.checkpoint().index() >= index;
    }

    /** Whether sealed files have yet to come back, so that a copy would not be whole. */
    public boolean lacksFiles() {
        return rows.database().lacksFiles();
    }

    /** Calls back with a copy of the last checkpoint, or with nothing if the disk has no room for its names. */
    public void export(Consumer<Optional<StoreExport>> then) {
        StoreExport export = new StoreExport(host.machine);
        host.exports.add(export);
        host.rowsWorker.call(() -> Optional.of(export).filter(_ -> export.link(rows.database())), then);
    }
}
