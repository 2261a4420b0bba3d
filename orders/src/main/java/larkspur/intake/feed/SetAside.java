package larkspur.intake.feed;

import com.google.protobuf.ByteString;
import java.util.List;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.EventName;
import larkspur.intake.v1.FeedBounds;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedNote;
import larkspur.intake.v1.FeedPage;
import larkspur.spi.Bytes;
import larkspur.spi.Half;
import larkspur.spi.Transaction;

/** Events that the topic has refused, and the later ones of their orders. They wait here, in order, so that other orders' go on. */
final class SetAside {
    static final ByteString PREFIX = Bytes.ofByte('a');

    private SetAside() {}

    static boolean holds(Transaction tx, ByteString order) {
        return Tables.FEED_NOTES.get(tx, PREFIX.concat(order)) != null;
    }

    static void add(Transaction tx, FeedBounds.Builder bounds, FeedEvent event) {
        ByteString key = PREFIX.concat(event.getOrder());
        Tables.FEED_NOTES.put(
                tx,
                key,
                Tables.FEED_NOTES.getOrEmpty(tx, key).toBuilder()
                        .addEvents(event)
                        .build());
        bounds.setAsideSince(bounds.getAside() == 0 ? event.getAt() : Math.min(bounds.getAsideSince(), event.getAt()));
        bounds.setAside(bounds.getAside() + 1);
    }

    static void remove(Transaction tx, FeedBounds.Builder bounds, EventName sent) {
        ByteString key = PREFIX.concat(sent.getOrder());
        List<FeedEvent> before = Tables.FEED_NOTES.getOrEmpty(tx, key).getEventsList();
        List<FeedEvent> left = before.stream()
                .filter(event -> event.getSequence() > sent.getSequence())
                .toList();
        if (left.size() == before.size()) {
            return;
        }
        if (left.isEmpty()) {
            Tables.FEED_NOTES.delete(tx, key);
        } else {
            Tables.FEED_NOTES.put(
                    tx, key, FeedNote.newBuilder().addAllEvents(left).build());
        }
        bounds.setAside(bounds.getAside() - before.size() + left.size());
        if (before.stream().anyMatch(event -> event.getAt() <= bounds.getAsideSince())) {
            bounds.setAsideSince(firstTime(tx));
        }
    }

    /** Stands in for the time of the oldest event once that has gone. Each round of retries then {@linkplain #fill finds} any older one. */
    static long firstTime(Transaction tx) {
        long[] at = {Long.MAX_VALUE};
        Tables.FEED_NOTES.scan(tx, PREFIX, ByteString.EMPTY, (key, _) -> {
            at[0] = timeIn(tx, key);
            return at[0] == Long.MAX_VALUE;
        });
        return Math.min(at[0], tx.wallMillis());
    }

    /** A scan still shows the events that its transaction has removed, so this reads the row again. */
    private static long timeIn(Transaction tx, ByteString key) {
        FeedNote note = Tables.FEED_NOTES.getOrEmpty(tx, key);
        return note.getEventsCount() == 0 ? Long.MAX_VALUE : note.getEvents(0).getAt();
    }

    /** Adds whole orders' events, from one order's key on. */
    static void fill(Transaction tx, FeedBounds.Builder bounds, FeedPage.Builder page, ByteString from) {
        int[] bytes = {0};
        Tables.FEED_NOTES.scan(tx, PREFIX, PREFIX.concat(from), (key, note) -> {
            page.setMore(page.getEventsCount() > 0
                    && (page.getEventsCount() + note.getEventsCount() > FeedOutbox.MOST_EVENTS
                            || bytes[0] >= FeedOutbox.MOST_BYTES));
            if (!page.getMore()) {
                page.addAllEvents(note.getEventsList());
                bytes[0] += note.getSerializedSize();
                bounds.setAsideSince(Math.min(bounds.getAsideSince(), timeIn(tx, key)));
            }
            return !page.getMore();
        });
    }

    static void discard(Transaction tx) {
        Tables.FEED_NOTES.deleteAll(tx, PREFIX);
    }

    /** Returns how many events are left. */
    static long divide(Transaction tx, Half half) {
        return half.dropBySubject(tx, Tables.FEED_NOTES, PREFIX, (key, _) -> key.substring(PREFIX.size())).stream()
                .filter(half::owns)
                .mapToLong(order ->
                        Tables.FEED_NOTES.getOrEmpty(tx, PREFIX.concat(order)).getEventsCount())
                .sum();
    }
}
