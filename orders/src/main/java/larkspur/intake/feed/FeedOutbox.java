package larkspur.intake.feed;

import java.util.Set;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.EventName;
import larkspur.intake.v1.FeedBacklog;
import larkspur.intake.v1.FeedBounds;
import larkspur.intake.v1.FeedBoundsOrBuilder;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedPage;
import larkspur.intake.v1.ReadFeed;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/**
 * A shard's events for other systems. Each commits with the change that it tells of, and stays until a broker has it. They are
 * ordinary rows, so those that leave promptly never reach a file, and a backlog spills to disk.
 */
public final class FeedOutbox {

    /** A page is read between two customers' requests, and is the most that a change of leader repeats. */
    public static final int MOST_EVENTS = 512;

    static final int MOST_BYTES = 256 << 10;

    private FeedOutbox() {}

    /** Returns whether the feed is on afterwards. */
    public static boolean turn(Transaction tx, FeedMode mode) {
        FeedBounds bounds = Sequences.noteTimeline(tx, bounds(tx));
        if (mode == FeedMode.ON && !bounds.getOn()) {
            Tables.FEED_BOUNDS.set(tx, bounds.toBuilder().setOn(true).build());
            return true;
        }
        if (mode == FeedMode.OFF && bounds.getOn()) {
            tx.deleteRange(Tables.FEED_EVENTS, Bytes.of(bounds.getGone() + 1), Bytes.of(bounds.getLast() + 1));
            SetAside.discard(tx);
            Tables.FEED_BOUNDS.set(
                    tx,
                    bounds.toBuilder()
                            .setOn(false)
                            .setGone(bounds.getLast())
                            .setAside(0)
                            .setDiscarded(bounds.getDiscarded() + waiting(bounds))
                            .build());
            return false;
        }
        return bounds.getOn();
    }

    public static void add(Transaction tx, FeedEvent event) {
        FeedBounds.Builder bounds = bounds(tx).toBuilder();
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
        FeedBounds before = bounds(tx);
        FeedBounds.Builder bounds = before.toBuilder();
        FeedPage.Builder page = FeedPage.newBuilder().setStarts(tx.starts());
        if (request.getStarts() == tx.starts()) {
            takeReport(tx, bounds, request);
        }
        page.setLast(bounds.getGone()).setAnyAside(bounds.getAside() > 0);
        if (request.hasAsideFrom()) {
            SetAside.fill(tx, bounds, page, request.getAsideFrom());
        } else {
            fill(tx, bounds, page);
        }
        if (request.hasPartitions()) {
            bounds.setPartitions(Partitioning.update(tx, bounds.getPartitions(), request.getPartitions()));
        }
        for (int place = 0; place < page.getEventsCount(); place++) {
            // The sweep may not have come this far yet.
            FeedEvent event =
                    bounds.hasSweep() ? UnsentMetadata.cleaned(tx, page.getEvents(place)) : page.getEvents(place);
            page.setEvents(place, Partitioning.withCount(tx, bounds.getPartitions(), event));
        }
        if (!bounds.build().equals(before)) {
            Tables.FEED_BOUNDS.set(tx, bounds.build());
        }
        return page;
    }

    public static FeedBacklog.Builder backlog(Transaction tx) {
        FeedBounds bounds = bounds(tx);
        long oldest = bounds.getAside() > 0 ? bounds.getAsideSince() : tx.wallMillis();
        if (bounds.getLast() > bounds.getGone()) {
            oldest = Math.min(oldest, event(tx, bounds.getGone() + 1).getAt());
        }
        return FeedBacklog.newBuilder()
                .setOn(bounds.getOn())
                .setEvents(waiting(bounds))
                .setLagMillis(Math.max(0, tx.wallMillis() - oldest))
                .setDiscarded(bounds.getDiscarded());
    }

    public static EventName nameOf(FeedEvent event) {
        return EventName.newBuilder()
                .setOrder(event.getOrder())
                .setSequence(event.getSequence())
                .build();
    }

    private static FeedBounds bounds(Transaction tx) {
        return Tables.FEED_BOUNDS.get(tx);
    }

    private static long waiting(FeedBounds bounds) {
        return bounds.getLast() - bounds.getGone() - blanks(bounds) + bounds.getAside();
    }

    private static long blanks(FeedBoundsOrBuilder bounds) {
        return Math.clamp(bounds.getBlanksThrough() - bounds.getGone(), 0L, bounds.getBlanks());
    }

    static boolean isBlank(FeedEvent event) {
        return event.getSequence() == Sequences.TOLD_ALREADY;
    }

    private static void takeReport(Transaction tx, FeedBounds.Builder bounds, ReadFeed request) {
        Set<EventName> unsent = Set.copyOf(request.getUnsentList());
        while (bounds.getGone() < Math.min(request.getSentThrough(), bounds.getLast())) {
            long number = bounds.getGone() + 1;
            if (!unsent.isEmpty() && unsent.contains(nameOf(event(tx, number)))) {
                SetAside.add(tx, bounds, event(tx, number));
            }
            if (blanks(bounds) > 0 && isBlank(event(tx, number))) {
                bounds.setBlanks(blanks(bounds) - 1);
            }
            Tables.FEED_EVENTS.delete(tx, Bytes.of(number));
            bounds.setGone(number);
        }
        request.getResentList().forEach(sent -> SetAside.remove(tx, bounds, sent));
    }

    private static void fill(Transaction tx, FeedBounds.Builder bounds, FeedPage.Builder page) {
        long last = bounds.getGone();
        int bytes = 0;
        while (last < bounds.getLast() && last - bounds.getGone() < MOST_EVENTS && bytes < MOST_BYTES) {
            FeedEvent event = event(tx, ++last);
            if (!isBlank(event)) {
                page.addEvents(event);
                if (bounds.getAside() > 0 && SetAside.holds(tx, event.getOrder())) {
                    page.addHeld(event.getOrder());
                }
            }
            bytes += event.getSerializedSize();
        }
        page.setLast(last).setMore(last < bounds.getLast());
    }

    private static FeedEvent event(Transaction tx, long number) {
        FeedEvent event = Tables.FEED_EVENTS.get(tx, Bytes.of(number));
        if (event == null) {
            throw new IllegalStateException("the feed has lost event " + number);
        }
        return Sequences.asSent(bounds(tx), number, event);
    }
}
