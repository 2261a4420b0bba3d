package larkspur.node;

import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import larkspur.platform.Disk;
import larkspur.replication.Limits;
import larkspur.storage.FileDisk;
import larkspur.storage.SpareSegments;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node does before it takes requests, so that a sale finds nothing cold: it writes its log's files, claims its heap's memory, and has its code compiled.
 *
 * @param left how long it may still rehearse, once its replicas run
 */
record WarmUp(Path dataDir, DiskRoom room, Duration left, boolean claimsAhead) {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** More than a rehearsal writes between two measurements of the folder. */
    private static final long REHEARSAL_MARGIN_BYTES = 32 << 20;

    private static final Duration LONGEST_TRAINING = Duration.ofMinutes(15);

    /**
     * Does all that must come before the node's start.
     *
     * @param claimsAhead whether to take the log's room and the heap's memory now. The log gets half of the time at most. A slow disk does the rest at later starts, or as the log grows
     * @param replicasFirst for a node whose groups may be waiting for it
     */
    static WarmUp begin(Path dataDir, DiskRoom room, Duration longest, boolean claimsAhead, boolean replicasFirst)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        // This also refuses at once a folder that another node is using.
        try (FileDisk disk = new FileDisk(dataDir)) {
            // A node that was stopped in its rehearsal has left these files.
            disk.delete(Rehearsal.FOLDER);
            // Even with no time to add spares, those that a smaller log has no use for must go.
            prepareLog(disk, room, claimsAhead ? longest.dividedBy(2) : Duration.ZERO);
            room.measure();
            WarmUp rest = new WarmUp(dataDir, room, longest.minusNanos(System.nanoTime() - startNanos), claimsAhead);
            if (replicasFirst) {
                return rest;
            }
            rest.finish(disk, () -> false);
            return new WarmUp(dataDir, room, Duration.ZERO, claimsAhead);
        }
    }

    /** Rehearses at length, with a sale's troubles, while the JVM records what its cache is to hold. */
    static void train(Path dataDir) throws InterruptedException {
        try (FileDisk disk = new FileDisk(dataDir)) {
            int confirmed = Rehearsal.run(disk, dataDir, LONGEST_TRAINING, Rehearsal.Kind.TRAINING, () -> true);
            if (confirmed < Rehearsal.Kind.TRAINING.orders) {
                throw new IllegalStateException("Only " + confirmed + " orders were rehearsed");
            }
        }
    }

    boolean isPending() {
        return left.isPositive();
    }

    /** Blocks for the time that is left at most, or until callers need the CPU. */
    void finish(Disk disk, BooleanSupplier inDemand) throws InterruptedException {
        BooleanSupplier mayGoOn = () -> !inDemand.getAsBoolean();
        if (isPending() && claimsAhead) {
            HeapPages.populate(() -> hasRoom() && mayGoOn.getAsBoolean());
        }
        rehearse(disk, mayGoOn);
    }

    void rehearse(Disk disk, BooleanSupplier wanted) throws InterruptedException {
        BooleanSupplier mayGoOn = () -> hasRoom() && wanted.getAsBoolean();
        if (isPending() && mayGoOn.getAsBoolean()) {
            Rehearsal.run(
                    disk, dataDir, left, AotCache.isInUse() ? Rehearsal.Kind.BRIEF : Rehearsal.Kind.FULL, mayGoOn);
            room.measure();
        }
    }

    private boolean hasRoom() {
        return !room.isShortWith(REHEARSAL_MARGIN_BYTES);
    }

    private static void prepareLog(Disk disk, DiskRoom room, Duration longest) {
        long endNanos = System.nanoTime() + longest.toNanos();
        Limits limits = room.limits();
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
