package larkspur.intake.feed;

import larkspur.intake.backlog.Backlogs;
import larkspur.intake.orders.Versions;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.FeedBounds;
import larkspur.intake.v1.FeedEvent;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/**
 * The numbers of an order's events. Consumers skip any event whose number is not above the last that they had, and a restored shard
 * does not know that last one. So each timeline has a range of numbers of its own, above those of all earlier timelines.
 */
public final class Sequences {
    /** Release 0.3.0 gave this number to an event that it had found in the topic, and so did not send. A split gives it to those that the other half sends. */
    static final int TOLD_ALREADY = 0;

    /** Release 0.3.0 jumped to the seconds since 2020, which stay below this until 2054. */
    private static final int FIRST_JUMP = 1 << 30;

    /** An integer of CloudEvents has 31 bits, which leaves 11 for the timeline. */
    private static final int TIMELINE_SHIFT = 19;

    private Sequences() {}

    /** The count from which a recovered order's events go on. */
    public static int jump(int count, int timeline) {
        return Math.max(count, FIRST_JUMP + (Math.min(timeline, Versions.LAST_TIMELINE) << TIMELINE_SHIFT));
    }

    /**
     * The count from which a settled order's events go on. No recovery or upgrade touches such an order, which may be in the archive, and yet
     * a lost history or release 0.3.0 may have sent its events under higher numbers than it has counted.
     */
    public static int afterSettling(Transaction tx, long stamp, int count) {
        return mayBeRecovered(tx, stamp) ? jump(count, tx.timeline()) : count;
    }

    /** Whether an order with this stamp may be older than the present timeline. */
    static boolean mayBeRecovered(Transaction tx, long stamp) {
        if (tx.timeline() == 0) {
            return false;
        }
        FeedBounds bounds = Tables.FEED_BOUNDS.get(tx);
        return bounds.getTimeline() != tx.timeline() || stamp <= bounds.getLastStampBefore();
    }

    /** Spares the orders that are accepted from now on a jump. Returns the bounds as they then are. */
    static FeedBounds noteTimeline(Transaction tx, FeedBounds bounds) {
        if (bounds.getTimeline() == tx.timeline()) {
            return bounds;
        }
        FeedBounds noted = bounds.toBuilder()
                .setTimeline(tx.timeline())
                .setLastStampBefore(Backlogs.lastStamp(tx))
                .build();
        Tables.FEED_BOUNDS.set(tx, noted);
        return noted;
    }

    /**
     * Takes over the feed of release 0.3.0, which read the topic back after a restart and renumbered waiting events to follow what it
     * found. If it had any such work left, all the events that it had not yet read jump instead.
     */
    public static void upgrade(Transaction tx) {
        FeedBounds bounds = Tables.FEED_BOUNDS.get(tx);
        if (bounds.getToldOrders() > 0 || bounds.hasUnread() || bounds.hasJump()) {
            Tables.FEED_BOUNDS.set(
                    tx,
                    bounds.toBuilder()
                            .setJumpThrough(bounds.getLast())
                            .clearToldOrders()
                            .clearUnread()
                            .clearJump()
                            .build());
        }
        // Its place in the topic, and its notes of what the topic had of each order.
        Tables.FEED_NOTES.deleteAll(tx, Bytes.ofByte('p'));
        Tables.FEED_NOTES.deleteAll(tx, Bytes.ofByte('t'));
    }

    /** The stored event with this number in the outbox, as consumers get it. */
    static FeedEvent asSent(FeedBounds bounds, long number, FeedEvent event) {
        boolean jumps = number <= bounds.getJumpThrough()
                && number > bounds.getNumbered()
                && event.getKind() != FeedEvent.Kind.ORDER_PLACED;
        return jumps
                ? event.toBuilder()
                        .setSequence(FIRST_JUMP + event.getSequence())
                        .build()
                : event;
    }
}
