package larkspur.node;

import java.nio.file.Path;
import java.time.Duration;
import larkspur.replication.DiskStores;
import larkspur.replication.Limits;
import larkspur.replication.Stores;
import larkspur.storage.FileDisk;
import larkspur.storage.SpareSegments;
import larkspur.transport.NettyLoop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node does before it takes requests, so that a sale finds nothing cold: it writes its log's files, and has its code compiled.
 * A node that holds replicas starts them first, since its groups have no vote to spare while it is away.
 */
final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** A node whose peers are away must still say so, on its HTTP port. */
    private static final Duration LONGEST_WAIT_FOR_LEADERS = Duration.ofSeconds(5);

    private static final Duration LOOK = Duration.ofMillis(20);

    private final Path dataDir;
    private final boolean restarting;
    private final Duration left;

    private WarmUp(Path dataDir, boolean restarting, Duration left) {
        this.dataDir = dataDir;
        this.restarting = restarting;
        this.left = left;
    }

    /** Call it before the stores are opened. The log gets half of the time at most, and a slow disk does the rest as the log grows. */
    static WarmUp begin(Path dataDir, DiskRoom room, Duration longest) throws InterruptedException {
        long startNanos = System.nanoTime();
        boolean restarting = !DataFolder.isEmpty(dataDir);
        // Even with no time to add spares, those that a smaller log has no use for must go.
        prepareLog(dataDir, room, longest.dividedBy(2));
        room.measure();
        Duration left = room.isShort() ? Duration.ZERO : longest.minusNanos(System.nanoTime() - startNanos);
        if (!restarting && left.isPositive()) {
            try (FileDisk disk = new FileDisk(dataDir)) {
                Rehearsal.run(disk, dataDir, left);
            }
        }
        return new WarmUp(dataDir, restarting, restarting ? left : Duration.ZERO);
    }

    /** Whether the node's code is still to be compiled. */
    boolean isPending() {
        return left.isPositive();
    }

    /**
     * Call it off the loop, once the stores run. It also waits until they know their leaders: a caller that finds the port closed tries
     * another node at once, but one that is let in would be held until then.
     */
    void finish(NettyLoop loop, DiskStores folder) throws InterruptedException {
        long endNanos = System.nanoTime() + LONGEST_WAIT_FOR_LEADERS.toNanos();
        if (isPending()) {
            Rehearsal.run(folder.disk(), dataDir, left);
        }
        while (restarting && System.nanoTime() - endNanos < 0 && !loop.call(() -> hasLeaders(folder.stores()))) {
            Thread.sleep(LOOK);
        }
    }

    private static boolean hasLeaders(Stores stores) {
        return stores.status().stream().allMatch(replica -> replica.leadership() != null);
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
