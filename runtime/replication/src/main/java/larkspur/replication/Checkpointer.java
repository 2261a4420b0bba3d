package larkspur.replication;

import java.time.Duration;
import larkspur.storage.GroupLog;
import larkspur.storage.Rows;

/** Decides when one replica's rows are checkpointed. */
final class Checkpointer {
    /** Long enough for the orders that were in flight at the freeze to finish and delete their rows. */
    private static final int RIPENING_PULSES = 5 * RaftClock.PER_SECOND / 2;

    private static final int MOST_ENTRIES = 50_000;

    /** While writes are stalled, a checkpoint of this part of a segment is worth its file. */
    private static final int HURRIED_IN_A_SEGMENT = 32;

    /** Rows that fill less than this part of their memory have come slowly, as outside a sale, and there is time to compress them. */
    private static final int QUIET_PARTS = 4;

    private static final int RETRY_PULSES = 2 * RaftClock.PER_SECOND;

    private final Host host;
    private final Rows rows;
    private final GroupLog log;
    private final long oldestPulses;
    private long cleanAt;
    private long frozenAt;
    private long ripeAtIndex;
    private double haste;
    private boolean lacksRoom;
    private long demandedIndex;
    private long fullPulses;

    Checkpointer(Host host, Rows rows, GroupLog log) {
        this.host = host;
        this.rows = rows;
        this.log = log;
        this.oldestPulses = host.limits.checkpointAge().dividedBy(RaftClock.PERIOD);
        this.cleanAt = host.pulse.now();
        this.haste = drawHaste();
        log.checkpointed(rows.checkpoint().index());
    }

    /** A node's stores fill at the same rate, so without this they would all fall due in the same second. */
    private double drawHaste() {
        return host.machine.random().nextDouble(1, 1.5);
    }

    /** One or more if a checkpoint is due: by memory, by entries, by the log that it would free, or by age. */
    double urgency() {
        long entries = rows.applied().index() - rows.checkpoint().index();
        if (rows.stage() != Rows.Stage.IDLE || entries == 0) {
            return 0;
        }
        double memory = (double) rows.recentBytes() / host.recentRowsBytes();
        double segments = log.pinnedSegments() / (host.limits.keptSegments() / 2.0);
        double age = (double) (host.pulse.now() - cleanAt) / oldestPulses;
        double usual = haste * Math.max(Math.max(memory, (double) entries / MOST_ENTRIES), Math.max(segments, age));
        boolean demanded = rows.checkpoint().index() < demandedIndex;
        return demanded || (host.pressure.stallsWrites() && canMakeRoom()) ? 1 + usual : usual;
    }

    boolean isIdle() {
        return rows.stage() == Rows.Stage.IDLE && urgency() < 1;
    }

    /** A peer waits for a snapshot that covers this entry. It asks again if the entry has not been applied yet. */
    void demand(long index) {
        if (index <= rows.applied().index()) {
            demandedIndex = Math.max(demandedIndex, index);
        }
    }

    /** Whether a checkpoint, begun or not, would free some of the log or show a merge what is dead. */
    boolean canMakeRoom() {
        return !rows.applied().equals(rows.checkpoint())
                && (log.pinnedSegments() > 0 || unwrittenBytes() > host.limits.segmentBytes() / HURRIED_IN_A_SEGMENT);
    }

    /** About what checkpoints have yet to add to the disk. */
    long unwrittenBytes() {
        return rows.recentBytes() + rows.frozenBytes();
    }

    /** Whether the last write found the disk full. */
    boolean lacksRoom() {
        return lacksRoom;
    }

    void begin() {
        rows.freeze();
        frozenAt = host.pulse.now();
        cleanAt = frozenAt;
        haste = drawHaste();
    }

    /** The disk is not keeping up. Entries then wait in the log, and a leader's writes back up to its callers. */
    boolean isFull() {
        return rows.recentBytes() > 2 * host.recentRowsBytes();
    }

    /** Whether it is halfway from a checkpoint that is due to being {@link #isFull full}. Its thread gets only what the loop leaves. */
    boolean isFallingBehind() {
        return rows.recentBytes() > 3 * host.recentRowsBytes() / 2;
    }

    /** For how long it has been {@link #isFull full} while the disk had a checkpoint to write. A wait for its turn is no fault of the disk. */
    Duration fullFor() {
        return RaftClock.PERIOD.multipliedBy(fullPulses);
    }

    void onPulse() {
        fullPulses = isFull() && rows.stage() == Rows.Stage.WRITING ? fullPulses + 1 : 0;
        if (rows.applied().equals(rows.checkpoint())) {
            cleanAt = host.pulse.now();
        }
        boolean ripe = host.pulse.now() - frozenAt >= RIPENING_PULSES || rows.recentBytes() > host.recentRowsBytes();
        lacksRoom |= rows.stage() == Rows.Stage.PUT_OFF;
        if (rows.stage() == Rows.Stage.FROZEN && (ripe || host.pressure.stallsWrites())) {
            rows.endRipening();
            ripeAtIndex = rows.applied().index();
        }
        boolean due = switch (rows.stage()) {
            // After a crash, rows that were ahead of their log would look like another node's, or lack rows that it
            // still needs.
            case RIPE -> log.syncedIndex() >= ripeAtIndex;
            case PUT_OFF -> host.pulse.now() % RETRY_PULSES == 0;
            case IDLE, FROZEN, WRITING -> false;
        };
        if (due) {
            write(() -> {});
        }
    }

    /**
     * Takes the next step toward a checkpoint of all that has been applied, with no ripening, and returns whether there is one. It is whole if
     * nothing is applied meanwhile.
     */
    boolean hurry(Runnable onWritten) {
        if (rows.stage() == Rows.Stage.IDLE && !rows.applied().equals(rows.checkpoint())) {
            begin();
        }
        if (rows.stage() == Rows.Stage.FROZEN) {
            rows.endRipening();
            ripeAtIndex = rows.applied().index();
        }
        if (rows.stage() == Rows.Stage.RIPE && log.syncedIndex() >= ripeAtIndex) {
            write(onWritten);
        }
        return rows.stage() == Rows.Stage.IDLE;
    }

    private void write(Runnable then) {
        rows.database().compressCheckpoints(rows.frozenBytes() < host.recentRowsBytes() / QUIET_PARTS);
        rows.write(host.rowsWorker, () -> {
            lacksRoom = false;
            log.checkpointed(rows.checkpoint().index());
            then.run();
        });
    }
}
