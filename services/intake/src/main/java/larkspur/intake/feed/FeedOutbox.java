package larkspur.intake.feed;

import larkspur.intake.tables.Tables;
import larkspur.intake.v1.FeedBacklog;
import larkspur.intake.v1.FeedBounds;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedPage;
import larkspur.intake.v1.ReadFeed;
import larkspur.rules.Bytes;
import larkspur.rules.Transaction;

/**
 * A shard's events for other systems. Each commits with the change that it tells of, and stays until a broker has it. They are
 * ordinary rows, so those that leave promptly never reach a file, and a backlog spills to disk.
 */
public final class FeedOutbox {

    /** A page is read between two customers' requests, and is the most that a change of leader repeats. */
    private static final int MOST_EVENTS = 512;

    private static final int MOST_BYTES = 256 << 10;

    private FeedOutbox() {}

    /** Returns whether the feed is on afterwards. */
    public static boolean turn(Transaction tx, FeedMode mode) {
        FeedBounds bounds = Tables.FEED_BOUNDS.get(tx);
        if (mode == FeedMode.ON && !bounds.getOn()) {
            Tables.FEED_BOUNDS.set(tx, bounds.toBuilder().setOn(true).build());
            return true;
        }
        if (mode == FeedMode.OFF && bounds.getOn()) {
            tx.deleteRange(Tables.FEED_EVENTS, Bytes.of(bounds.getGone() + 1), Bytes.of(bounds.getLast() + 1));
            Tables.FEED_BOUNDS.set(
                    tx,
                    bounds.toBuilder()
                            .setOn(false)
                            .setGone(bounds.getLast())
                            .setDiscarded(bounds.getDiscarded() + bounds.getLast() - bounds.getGone())
                            .build());
            return false;
        }
        return bounds.getOn();
    }

    public static void add(Transaction tx, FeedEvent event) {
        FeedBounds.Builder bounds = Tables.FEED_BOUNDS.get(tx).toBuilder();
        if (bounds.getOn()) {
            Tables.FEED_EVENTS.insert(
                    tx, Bytes.of(bounds.setLast(bounds.getLast() + 1).getLast()), event);
        } else {
            bounds.setDiscarded(bounds.getDiscarded() + 1);
        }
        Tables.FEED_BOUNDS.set(tx, bounds.build());
    }

    /** A late or repeated request does no harm, since what a broker has acknowledged stays acknowledged. */
    public static FeedPage.Builder read(Transaction tx, ReadFeed request) {
        FeedBounds bounds = Tables.FEED_BOUNDS.get(tx);
        long gone = Math.clamp(request.getSentThrough(), bounds.getGone(), bounds.getLast());
        if (gone > bounds.getGone()) {
            for (long number = bounds.getGone() + 1; number <= gone; number++) {
                Tables.FEED_EVENTS.delete(tx, Bytes.of(number));
            }
            Tables.FEED_BOUNDS.set(tx, bounds.toBuilder().setGone(gone).build());
        }
        FeedPage.Builder page = FeedPage.newBuilder();
        long last = gone;
        int bytes = 0;
        while (last < bounds.getLast() && last - gone < MOST_EVENTS && bytes < MOST_BYTES) {
            FeedEvent event = event(tx, ++last);
            page.addEvents(event);
            bytes += event.getSerializedSize();
        }
        return page.setLast(last).setMore(last < bounds.getLast());
    }

    public static FeedBacklog.Builder backlog(Transaction tx) {
        FeedBounds bounds = Tables.FEED_BOUNDS.get(tx);
        long events = bounds.getLast() - bounds.getGone();
        long lag = events == 0
                ? 0
                : tx.wallMillis() - event(tx, bounds.getGone() + 1).getAt();
        return FeedBacklog.newBuilder()
                .setOn(bounds.getOn())
                .setEvents(events)
                .setLagMillis(Math.max(0, lag))
                .setDiscarded(bounds.getDiscarded());
    }

    private static FeedEvent event(Transaction tx, long number) {
        FeedEvent event = Tables.FEED_EVENTS.get(tx, Bytes.of(number));
        if (event == null) {
            throw new IllegalStateException("the feed has lost event " + number);
        }
        return event;
    }
}
