package larkspur.node;

import java.nio.file.Path;
import java.time.Duration;
import larkspur.replication.Limits;
import larkspur.storage.FileDisk;
import larkspur.storage.SpareSegments;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node does before it starts, so that a sale finds nothing cold: it writes its log's files, and has its code compiled. */
final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    private WarmUp() {}

    /** The log gets half of the time at most. A slow disk does the rest at later starts, or as the log grows. */
    static void run(Path dataDir, DiskRoom room, Duration longest) throws InterruptedException {
        long startNanos = System.nanoTime();
        // Even with no time to add spares, those that a smaller log has no use for must go.
        prepareLog(dataDir, room, longest.dividedBy(2));
        room.measure();
        if (longest.isPositive() && !room.isShort()) {
            Rehearsal.run(dataDir, longest.minusNanos(System.nanoTime() - startNanos));
        }
    }

    private static void prepareLog(Path dataDir, DiskRoom room, Duration longest) {
        long endNanos = System.nanoTime() + longest.toNanos();
        Limits limits = room.limits();
        try (FileDisk disk = new FileDisk(dataDir)) {
            int added = SpareSegments.prepare(
                    disk,
                    limits.segmentBytes(),
                    limits.keptSegments(),
                    () -> System.nanoTime() - endNanos < 0 && room.canSpare(limits.segmentBytes()));
            if (added > 0) {
                LOG.info("Prepared {} segments of the log", added);
            }
        }
    }
}
