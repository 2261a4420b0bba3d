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
 * @param spare the same once it is ready, while nobody needs it
 * @param secure whether the node has TLS
 */
record WarmUp(Path dataDir, DiskRoom room, Duration left, Duration spare, boolean claimsAhead, boolean secure) {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** More than a rehearsal writes between two measurements of the folder. */
    private static final long REHEARSAL_MARGIN_BYTES = 32 << 20;

    private static final Duration LONGEST_TRAINING = Duration.ofMinutes(15);

    /** With the cache, this much compiles the code that a sale runs most. */
    private static final Duration BEFORE_FOUNDING = Duration.ofSeconds(8);

    /** What awaits the node. */
    enum Start {
        /** It founds a cluster, which has no callers yet. */
        FOUNDING,
        /** It joins for the first time, and is given work at once. */
        JOINING,
        /** All nodes start again, and their callers may be waiting. */
        COLD,
        /** Its groups are at work on other nodes. */
        RETURNING
    }

    /**
     * Does all that must come before the node's start.
     *
     * @param claimsAhead whether to take the log's room and the heap's memory now. The log gets half of the time at most. A slow disk does the rest at later starts, or as the log grows
     */
    static WarmUp begin(Path dataDir, DiskRoom room, Duration longest, boolean claimsAhead, boolean secure, Start start)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        // This also refuses at once a folder that another node is using.
        try (FileDisk disk = new FileDisk(dataDir)) {
            // A node that was stopped in its rehearsal has left these files.
            disk.delete(Rehearsal.FOLDER);
            // Even with no time to add spares, those that a smaller log has no use for must go.
            prepareLog(disk, room, claimsAhead ? longest.dividedBy(2) : Duration.ZERO);
            room.measure();
            Duration left = longest.minusNanos(System.nanoTime() - startNanos);
            // Without the cache, code that is half compiled is too slow to be called ready.
            boolean opensEarly = AotCache.isInUse() && (start == Start.FOUNDING || start == Start.COLD);
            Duration spare = opensEarly ? left.minus(BEFORE_FOUNDING) : Duration.ZERO;
            WarmUp rest = new WarmUp(dataDir, room, left, spare, claimsAhead, secure);
            if (start == Start.COLD || start == Start.RETURNING) {
                return rest;
            }
            if (spare.isPositive()) {
                rest.rehearse(disk, BEFORE_FOUNDING, Rehearsal.Kind.BRIEF, () -> true);
            } else {
                rest.finish(disk, () -> false);
            }
            return new WarmUp(dataDir, room, Duration.ZERO, spare, claimsAhead, secure);
        }
    }

    /** Rehearses at length, with a sale's troubles, while the JVM records what its cache is to hold. */
    static void train(Path dataDir) throws InterruptedException {
        try (FileDisk disk = new FileDisk(dataDir)) {
            int confirmed = Rehearsal.run(disk, dataDir, LONGEST_TRAINING, Rehearsal.Kind.TRAINING, false, () -> true);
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
        if (isPending() && !spare.isPositive()) {
            claimHeap(inDemand);
            rehearse(disk, () -> !inDemand.getAsBoolean());
        }
    }

    /** Does on a node that is ready what it has put off, and returns at once if callers need the CPU. */
    void useSpareTime(Disk disk, BooleanSupplier inDemand) throws InterruptedException {
        if (spare.isPositive()) {
            claimHeap(inDemand);
            rehearse(disk, spare, Rehearsal.Kind.SPARE, () -> !inDemand.getAsBoolean());
        }
    }

    private void claimHeap(BooleanSupplier inDemand) {
        if (claimsAhead) {
            HeapPages.populate(() -> hasRoom() && !inDemand.getAsBoolean());
        }
    }

    void rehearse(Disk disk, BooleanSupplier wanted) throws InterruptedException {
        rehearse(disk, left, AotCache.isInUse() ? Rehearsal.Kind.BRIEF : Rehearsal.Kind.FULL, wanted);
    }

    private void rehearse(Disk disk, Duration longest, Rehearsal.Kind kind, BooleanSupplier wanted)
            throws InterruptedException {
        BooleanSupplier mayGoOn = () -> hasRoom() && wanted.getAsBoolean();
        if (longest.isPositive() && mayGoOn.getAsBoolean()) {
            Rehearsal.run(disk, dataDir, longest, kind, secure, mayGoOn);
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
