package larkspur.replication;

import java.util.Collection;
import larkspur.replication.v1.Room;
import larkspur.storage.MergeRoom;
import larkspur.storage.SharedLog;
import larkspur.storage.StoreFolder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says when writes that can wait must. Each change of a row adds a copy to the disk, and only a merge frees the old one. So the
 * last room on a disk belongs to the checkpoints and merges that are due, or nothing could be freed again.
 */
final class DiskPressure {
    private static final Logger LOG = LoggerFactory.getLogger(DiskPressure.class);

    /** The margin, for the work that is under way when writes stall, is this part of the log's size, which follows the disk's. */
    private static final int MARGINS_IN_A_LOG = 3;

    /** A write goes to the log and to the rows, and a leader may hear of a stall two pulses after it. */
    private static final int PULSES_OF_HEADROOM = 4;

    /** While a log waits, no request of its groups is answered. */
    private static final int LONGEST_LOG_WAIT_PULSES = RaftClock.PER_SECOND;

    /** While room is being made, only open orders wait. */
    private static final int LONGEST_STALL_PULSES = 10 * RaftClock.PER_SECOND;

    private static final int WARNING_PULSES = 60 * RaftClock.PER_SECOND;

    /** With this much left for writes, the needs of checkpoints and merges are added up only once a second, or when half of it has gone. */
    private static final long AMPLE_BYTES = 2L << 30;

    private final Machine machine;
    private final RaftClock pulse;
    private final SharedLog log;
    private final long marginBytes;
    private final boolean logIsApart;
    private Room room = Room.ROOM_ENOUGH;
    private boolean mergeNeedsTheLogsRoom;
    private long bytesForAPulse = Long.MAX_VALUE;
    private boolean isShort;
    private long stalledPulses;
    private long logWaitPulses;
    private long nextWarningAt;
    private long ampleUntil;
    private long ampleDownToBytes;

    DiskPressure(Machine machine, Limits limits, RaftClock pulse, SharedLog log) {
        this.log = log;
        this.machine = machine;
        this.pulse = pulse;
        this.logIsApart = limits.logIsApart();
        this.marginBytes = (long) limits.segmentBytes() * limits.keptSegments() / MARGINS_IN_A_LOG;
    }

    Room room() {
        return room;
    }

    /** What one group's work that can wait may write in this pulse. */
    long bytesForAPulse() {
        return bytesForAPulse;
    }

    /** Whether the node refuses orders for want of room. */
    boolean isShort() {
        return isShort;
    }

    /** What must be left beside a new store, or the node would be short after its next few writes. */
    long headroomBytes() {
        return (logIsApart ? 0 : log.unallocatedBytes()) + marginBytes;
    }

    boolean stallsWrites() {
        return room != Room.ROOM_ENOUGH;
    }

    /** Whether the node has no room, or is so slow to make some that its groups had better go on without it. */
    boolean isBetterLeft() {
        return room == Room.ROOM_NONE || isOverdue();
    }

    boolean isOverdue() {
        return logWaitPulses > LONGEST_LOG_WAIT_PULSES || stalledPulses > LONGEST_STALL_PULSES;
    }

    /** Whether leaders may have stopped waiting, and their entries would take the room that the checkpoints need. */
    boolean refusesEntries() {
        return room == Room.ROOM_LOG_WAITS && isOverdue();
    }

    void onPulse(Collection<Replica> replicas) {
        update(replicas);
        boolean wasOverdue = isOverdue();
        stalledPulses = stallsWrites() ? stalledPulses + 1 : 0;
        logWaitPulses = stallsWrites() ? logWaitPulses + (room == Room.ROOM_LOG_WAITS ? 1 : 0) : 0;
        if (isOverdue() && !wasOverdue && room != Room.ROOM_NONE) {
            LOG.warn(
                    "The disk is nearly full, and slow to make room. Peers that have room go on without this node. Grow the disk");
        }
    }

    /** Call it when a replica has been opened. */
    void update(Collection<Replica> replicas) {
        long spareBytes = Math.min(StoreFolder.spareBytes(machine.disk()), Long.MAX_VALUE / 2);
        if (pulse.now() < ampleUntil
                && spareBytes > ampleDownToBytes
                && (!logIsApart || SharedLog.spareBytes(machine.disk()) > AMPLE_BYTES / 2)) {
            return;
        }
        long logsSpareBytes = SharedLog.spareBytes(machine.disk());
        ampleUntil = 0;
        room = measure(replicas.stream().map(Replica::checkpointer).toList(), spareBytes, logsSpareBytes);
        isShort = machine.engine().isShortWith(0, 0);
        machine.engine().hurryMerges(stallsWrites());
        log.squeeze(room == Room.ROOM_NONE || mergeNeedsTheLogsRoom);
        if (room == Room.ROOM_NONE && pulse.now() >= nextWarningAt) {
            nextWarningAt = pulse.now() + WARNING_PULSES;
            LOG.warn("The disk is down to its last reserve. Open orders wait unless peers have room. Grow the disk");
        }
    }

    private Room measure(Collection<Checkpointer> checkpointers, long spareBytes, long logsSpareBytes) {
        MergeRoom merges = machine.engine().roomForMerges(spareBytes + log.squeezableBytes());
        mergeNeedsTheLogsRoom = merges.dueBytes() > 0 && merges.dueBytes() >= spareBytes;
        long leftBytes = spareBytes
                - checkpointers.stream().mapToLong(Checkpointer::unwrittenBytes).sum();
        // Only a checkpoint shows that a merge is due, and by then it has taken its own room.
        boolean checkpointsHelp = checkpointers.stream().anyMatch(Checkpointer::canMakeRoom);
        long keptBytes = checkpointsHelp ? merges.anyBytes() : merges.dueBytes();
        long writableBytes = Math.max(marginBytes, Math.min(leftBytes - merges.anyBytes(), logsSpareBytes));
        bytesForAPulse = writableBytes / PULSES_OF_HEADROOM / Math.max(1, checkpointers.size());
        if (leftBytes - keptBytes >= marginBytes && logsSpareBytes >= 0) {
            if (writableBytes >= AMPLE_BYTES) {
                ampleUntil = pulse.now() + RaftClock.PER_SECOND;
                ampleDownToBytes = spareBytes - AMPLE_BYTES / 2;
                bytesForAPulse /= RaftClock.PER_SECOND;
            }
            return Room.ROOM_ENOUGH;
        }
        if (checkpointers.stream().anyMatch(Checkpointer::lacksRoom)) {
            return Room.ROOM_NONE;
        }
        if (checkpointsHelp) {
            return leftBytes < 0 || logsSpareBytes < 0 ? Room.ROOM_LOG_WAITS : Room.ROOM_BEING_MADE;
        }
        return merges.dueBytes() > 0 ? Room.ROOM_BEING_MADE : Room.ROOM_NONE;
    }
}
