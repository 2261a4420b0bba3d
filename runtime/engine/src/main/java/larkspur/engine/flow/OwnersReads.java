package larkspur.engine.flow;

import larkspur.platform.RequestQueue;

/**
 * Tells how late the owners of accepted orders see them. Their reads are a part of what the orders cost, so they come before more orders.
 * Reads that the orders can't account for are a crowd, which fewer orders would not satisfy. See journal/request-queue.md.
 */
final class OwnersReads {
    /** A shopper reads an order a few times. This leaves room for the repeats of reads that were refused. */
    private static final double MOST_FOR_AN_ORDER = 10;

    /** Reads that take more of the loop's time are a crowd, however few they are. */
    private static final double MOST_SHARE = 0.5;

    private final RequestQueue queue;
    private final double recentSeconds;
    private long counted;
    private long countedNanos;
    private double perSecond;
    private double share;

    OwnersReads(RequestQueue queue, double recentSeconds) {
        this.queue = queue;
        this.recentSeconds = recentSeconds;
    }

    /** Takes in the reads since the last call, which was this long ago. */
    void count(double seconds) {
        double kept = 1 / (1 + seconds / recentSeconds);
        perSecond = kept * (perSecond + (queue.reads() - counted) / recentSeconds);
        share = kept * (share + (queue.readingNanos() - countedNanos) / 1e9 / recentSeconds);
        counted = queue.reads();
        countedNanos = queue.readingNanos();
    }

    /** How long they wait for the loop, or zero in a crowd. */
    long lagNanos(double ordersPerSecond) {
        boolean isCrowd = perSecond > MOST_FOR_AN_ORDER * ordersPerSecond || share > MOST_SHARE;
        return isCrowd ? 0 : queue.readLagNanos();
    }
}
