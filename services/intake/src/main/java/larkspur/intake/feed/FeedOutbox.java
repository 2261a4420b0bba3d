package larkspur.intake.feed;

import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.EventName;
import larkspur.intake.v1.FeedBacklog;
import larkspur.intake.v1.FeedBounds;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedPage;
import larkspur.intake.v1.ReadBack;
import larkspur.intake.v1.ReadFeed;
import larkspur.intake.v1.TopicPosition;
import larkspur.rules.Bytes;
import larkspur.rules.Transaction;

/**
 * A shard's events for other systems. Each commits with the change that it tells of, and stays until a broker has it. They are
 * ordinary rows, so those that leave promptly never reach a file, and a backlog spills to disk.
 */
public final class FeedOutbox {

    /** A page is read between two customers' requests, and is the most that a change of leader repeats. */
    static final int MOST_EVENTS = 512;

    static final int MOST_BYTES = 256 << 10;

    private FeedOutbox() {}

    /** Returns whether the feed is on afterwards. */
    public static boolean turn(Transaction tx, FeedMode mode, long lastAcceptedAt) {
        FeedBounds bounds = bounds(tx);
        if (mode == FeedMode.ON && !bounds.getOn()) {
            FeedBounds on = bounds.toBuilder()
                    .setOn(true)
                    .setRememberedUntil(tx.wallMillis())
                    .build();
            Tables.FEED_BOUNDS.set(tx, Gaps.withColdStart(tx, on));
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
        if (bounds.getOn() && bounds.getRememberedUntil() == 0) {
            // An earlier release wrote this store, which may be a backup.
            long until = lastAcceptedAt == 0 ? tx.wallMillis() : lastAcceptedAt;
            Tables.FEED_BOUNDS.set(
                    tx, bounds.toBuilder().setRememberedUntil(until).build());
        } else if (bounds.getIncarnation() != Tables.FEED_BOUNDS.get(tx).getIncarnation()) {
            Tables.FEED_BOUNDS.set(tx, bounds);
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
        FeedPage.Builder page = FeedPage.newBuilder().setIncarnation(tx.incarnation());
        if (request.getIncarnation() == tx.incarnation()) {
            takeReport(tx, bounds, request);
        }
        page.setLast(bounds.getGone()).setAnyAside(bounds.getAside() > 0);
        Optional<TopicPosition> unread = Bookmark.unread(tx, bounds, request.getPosition());
        if (unread.isPresent()) {
            page.setReadBackFrom(unread.get());
        } else if (request.hasAsideFrom()) {
            SetAside.fill(tx, page, request.getAsideFrom());
        } else {
            fill(tx, bounds, page);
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

    /** Earlier releases sent each event under the order's own count, so those that they have left have their final sequence. */
    private static FeedBounds bounds(Transaction tx) {
        FeedBounds bounds = Gaps.withColdStart(tx, Tables.FEED_BOUNDS.get(tx));
        return bounds.getRememberedUntil() == 0 && bounds.getNumbered() == 0
                ? bounds.toBuilder().setNumbered(bounds.getLast()).build()
                : bounds;
    }

    private static long waiting(FeedBounds bounds) {
        return bounds.getLast() - bounds.getGone() + bounds.getAside();
    }

    private static void takeReport(Transaction tx, FeedBounds.Builder bounds, ReadFeed request) {
        Set<EventName> unsent = Set.copyOf(request.getUnsentList());
        while (bounds.getGone() < Math.min(request.getSentThrough(), bounds.getNumbered())) {
            long number = bounds.getGone() + 1;
            if (!unsent.isEmpty() && unsent.contains(nameOf(event(tx, number)))) {
                SetAside.add(tx, bounds, event(tx, number));
            }
            Tables.FEED_EVENTS.delete(tx, Bytes.of(number));
            bounds.setGone(number);
        }
        request.getResentList().forEach(sent -> SetAside.remove(tx, bounds, sent));
        if (Bookmark.unread(tx, bounds, request.getPosition()).isEmpty()) {
            Bookmark.advance(tx, bounds, request.getPosition());
        } else if (request.hasReadBack()) {
            takeReadBack(tx, bounds, request.getReadBack());
            Bookmark.readBackTo(tx, bounds, request.getPosition(), request.getReadBack(), firstSentUntil(tx, bounds));
        }
    }

    /** The time of the last event that is known to have been sent, or of the first to be, if none is. */
    private static long firstSentUntil(Transaction tx, FeedBounds.Builder bounds) {
        return bounds.getLast() == bounds.getGone()
                ? Long.MAX_VALUE
                : event(tx, bounds.getGone() + 1).getAt() - (bounds.getGone() == 0 ? 0 : 1);
    }

    private static void takeReadBack(Transaction tx, FeedBounds.Builder bounds, ReadBack found) {
        // A sequence that is settled here was the same in any time that has been forgotten.
        long lastRead = Math.min(bounds.getNumbered(), bounds.getGone() + MOST_EVENTS);
        Set<EventName> settled = LongStream.rangeClosed(bounds.getGone() + 1, lastRead)
                .mapToObj(number -> nameOf(event(tx, number)))
                .collect(Collectors.toSet());
        for (FeedEvent event : found.getEventsList()) {
            if (!settled.contains(nameOf(event))) {
                ToldEvents.note(tx, bounds, event);
            }
        }
    }

    private static void fill(Transaction tx, FeedBounds.Builder bounds, FeedPage.Builder page) {
        long last = bounds.getGone();
        int bytes = 0;
        while (last < bounds.getLast() && last - bounds.getGone() < MOST_EVENTS && bytes < MOST_BYTES) {
            FeedEvent event = numbered(tx, bounds, ++last);
            if (event.getSequence() != ToldEvents.ALREADY) {
                page.addEvents(event);
                if (bounds.getAside() > 0 && SetAside.holds(tx, event.getOrder())) {
                    page.addHeld(event.getOrder());
                }
            }
            bytes += event.getSerializedSize();
        }
        page.setLast(last).setMore(last < bounds.getLast());
    }

    /** The sequence commits with the page, so whoever sends the event again gives it the same. */
    private static FeedEvent numbered(Transaction tx, FeedBounds.Builder bounds, long number) {
        FeedEvent event = event(tx, number);
        if (number <= bounds.getNumbered()) {
            return event;
        }
        bounds.setNumbered(number);
        int sequence = ToldEvents.sequenceOf(tx, bounds, event, Gaps.baseOf(bounds, number, event));
        if (sequence != event.getSequence()) {
            event = event.toBuilder().setSequence(sequence).build();
            Tables.FEED_EVENTS.put(tx, Bytes.of(number), event);
        }
        return event;
    }

    private static FeedEvent event(Transaction tx, long number) {
        FeedEvent event = Tables.FEED_EVENTS.get(tx, Bytes.of(number));
        if (event == null) {
            throw new IllegalStateException("the feed has lost event " + number);
        }
        return event;
    }
}
