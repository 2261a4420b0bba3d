package larkspur.intake.feed;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import larkspur.events.v1.Reason;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.FeedBounds;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedEvent.Kind;
import larkspur.intake.v1.FeedNote;
import larkspur.rules.Bytes;
import larkspur.rules.Transaction;

/**
 * What the topic has of an order from a time that a restore has forgotten. Consumers have handled those events, so the order's own
 * go on from the topic's last number, and what they have been told is not told again under a new one.
 */
final class ToldEvents {
    /** The sequence of an event that is not to be sent. */
    static final int ALREADY = 0;

    private static final ByteString PREFIX = Bytes.ofByte('t');
    private static final Set<Kind> ENDINGS = Set.of(Kind.ORDER_CONFIRMED, Kind.ORDER_REJECTED, Kind.ORDER_CANCELLED);

    private static final List<Kind> COURSE =
            List.of(Kind.PAYMENT_AUTHORIZED, Kind.STOCK_RESERVED, Kind.ORDER_CONFIRMED, Kind.PAYMENT_CAPTURED);

    private ToldEvents() {}

    /** An order that was accepted after the copy is lost, and needs no note. */
    static void note(Transaction tx, FeedBounds.Builder bounds, FeedEvent event) {
        ByteString key = PREFIX.concat(event.getOrder());
        FeedNote note = Tables.FEED_NOTES.get(tx, key);
        if (note == null) {
            if (Tables.ORDERS.get(tx, event.getOrder()) == null) {
                return;
            }
            note = FeedNote.getDefaultInstance();
            bounds.setToldOrders(bounds.getToldOrders() + 1);
        }
        if (!note.getEventsList().contains(outline(event, event.getSequence()))) {
            Tables.FEED_NOTES.put(
                    tx,
                    key,
                    note.toBuilder()
                            .addEvents(outline(event, event.getSequence()))
                            .build());
        }
    }

    /** Call it once for each of an order's events, in their order. The sequence is above {@code base}. */
    static int sequenceOf(Transaction tx, FeedBounds.Builder bounds, FeedEvent event, int base) {
        int own = base + event.getSequence();
        if (bounds.getToldOrders() == 0) {
            return own;
        }
        ByteString key = PREFIX.concat(event.getOrder());
        FeedNote before = Tables.FEED_NOTES.get(tx, key);
        if (before == null) {
            return own;
        }
        FeedNote.Builder note = before.toBuilder();
        int sequence = ALREADY;
        if (before.getEventsList().stream().anyMatch(told -> covers(told, event))) {
            note.setShift(note.getShift() - 1);
        } else {
            int highest = highest(before.getEventsList());
            // A note may lack the order's last events, and has a jump in its shift only once it has numbered one.
            int counted = (Gaps.hasJump(note.getShift()) ? event.getSequence() : own) + note.getShift();
            sequence = highest < base ? own : Math.max(highest + 1, counted);
            note.setShift(sequence - event.getSequence()).addEvents(outline(event, sequence));
        }
        if (isLast(event)) {
            Tables.FEED_NOTES.delete(tx, key);
            bounds.setToldOrders(bounds.getToldOrders() - 1);
        } else {
            Tables.FEED_NOTES.put(tx, key, note.build());
        }
        return sequence;
    }

    /** Three kinds can happen to an order again and again, until its outcome is known. Each of the others happens once. */
    private static boolean covers(FeedEvent told, FeedEvent event) {
        boolean same = told.equals(outline(event, told.getSequence()));
        return switch (event.getKind()) {
            case ORDER_STUCK, ORDER_REPLAYED -> same || ENDINGS.contains(told.getKind());
            case PAYMENT_CAPTURE_FAILED -> same || told.getKind() == Kind.PAYMENT_CAPTURED;
            // The topic may no longer have an event that a later one implies.
            case ORDER_PLACED -> true;
            case PAYMENT_AUTHORIZED, STOCK_RESERVED, ORDER_CONFIRMED ->
                COURSE.indexOf(told.getKind()) >= COURSE.indexOf(event.getKind());
            default -> told.getKind() == event.getKind();
        };
    }

    private static boolean isLast(FeedEvent event) {
        return event.getKind() == Kind.PAYMENT_CAPTURED
                || event.getKind() == Kind.PAYMENT_RELEASED
                || (event.getKind() == Kind.ORDER_REJECTED && event.getReason() == Reason.PAYMENT_DECLINED);
    }

    private static int highest(List<FeedEvent> told) {
        return told.stream().mapToInt(FeedEvent::getSequence).max().orElse(0);
    }

    private static FeedEvent outline(FeedEvent event, int sequence) {
        return FeedEvent.newBuilder()
                .setKind(event.getKind())
                .setSequence(sequence)
                .setAt(event.getAt())
                .setVersion(event.getVersion())
                .build();
    }
}
