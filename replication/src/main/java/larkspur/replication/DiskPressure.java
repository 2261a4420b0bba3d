package larkspur.replication;

import java.util.Collection;
import larkspur.replication.v1.Room;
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

    private static final int WARNING_PULSES = 60 * Pulse.PER_SECOND;

    private final Machine machine;
    private final Pulse pulse;
    private final long marginBytes;
    private Room room = Room.ROOM_ENOUGH;
    private long nextWarningAt;

    DiskPressure(Machine machine, Limits limits, Pulse pulse) {
        this.machine = machine;
        this.pulse = pulse;
        this.marginBytes = (long) limits.segmentBytes() * limits.keptSegments() / MARGINS_IN_A_LOG;
    }

    Room room() {
        return room;
    }

    long marginBytes() {
        return marginBytes;
    }

    boolean stallsWrites() {
        return room != Room.ROOM_ENOUGH;
    }

    void onPulse(Collection<Replica> replicas) {
        room = measure(replicas.stream().map(Replica::checkpointer).toList());
        if (room == Room.ROOM_NONE && pulse.now() >= nextWarningAt) {
            nextWarningAt = pulse.now() + WARNING_PULSES;
            LOG.warn("The disk is down to its last reserve. Open orders wait unless peers have room. Grow the disk");
        }
    }

    private Room measure(Collection<Checkpointer> checkpointers) {
        long spareBytes = StoreFolder.spareBytes(machine.disk());
        long mergeBytes = machine.engine().bytesForMerges(spareBytes);
        long unwrittenBytes =
                checkpointers.stream().mapToLong(Checkpointer::unwrittenBytes).sum();
        long logsSpareBytes = SharedLog.spareBytes(machine.disk());
        if (spareBytes - unwrittenBytes - mergeBytes >= marginBytes && logsSpareBytes >= 0) {
            return Room.ROOM_ENOUGH;
        }
        if (checkpointers.stream().anyMatch(Checkpointer::lacksRoom)) {
            return Room.ROOM_NONE;
        }
        if (checkpointers.stream().anyMatch(Checkpointer::canMakeRoom)) {
            return spareBytes < unwrittenBytes || logsSpareBytes < 0 ? Room.ROOM_LOG_WAITS : Room.ROOM_BEING_MADE;
        }
        return mergeBytes > 0 ? Room.ROOM_BEING_MADE : Room.ROOM_NONE;
    }
}
