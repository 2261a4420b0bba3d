package larkspur.intake.feed;

import com.google.protobuf.ByteString;
import java.util.List;
import larkspur.events.OrderRef;
import larkspur.intake.orders.Baskets;
import larkspur.intake.orders.ErasedCustomers;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.FeedBounds;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedNote;
import larkspur.intake.v1.FeedSweep;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/** Sweeps erased customers' metadata out of the events that wait for the feed, which may be down for longer than an erasure may take. */
public final class UnsentMetadata {
    private final Transaction tx;
    private final FeedSweep.Builder sweep;
    private int events;
    private int bytes;

    private UnsentMetadata(Transaction tx, FeedSweep.Builder sweep) {
        this.tx = tx;
        this.sweep = sweep;
    }

    /** A sweep that is under way ends first, so that a run of erasures can't keep it from the last events. */
    public static void noteErasure(Transaction tx) {
        FeedBounds.Builder bounds = Tables.FEED_BOUNDS.get(tx).toBuilder();
        if (bounds.getOn()) {
            bounds.getSweepBuilder().setAgain(true);
            Tables.FEED_BOUNDS.set(tx, bounds.build());
        }
    }

    /** Takes one page, and returns whether it had any work. */
    public static boolean sweep(Transaction tx) {
        FeedBounds bounds = Tables.FEED_BOUNDS.get(tx);
        if (!bounds.hasSweep()) {
            return false;
        }
        FeedBounds.Builder next = bounds.toBuilder();
        FeedSweep.Builder sweep = next.getSweepBuilder();
        sweep.setDone(Math.max(sweep.getDone(), bounds.getGone()));
        if (sweep.getDone() < sweep.getLast()) {
            new UnsentMetadata(tx, sweep).sweepOutbox();
        } else if (sweep.hasAsideFrom()) {
            // Second, since events move there from the outbox.
            new UnsentMetadata(tx, sweep).sweepAside();
        } else if (sweep.getAgain()) {
            sweep.clear().setLast(bounds.getLast()).setAsideFrom(SetAside.PREFIX);
        } else {
            next.clearSweep();
        }
        Tables.FEED_BOUNDS.set(tx, next.build());
        return true;
    }

    private void sweepOutbox() {
        ByteString from = Bytes.of(sweep.getDone() + 1);
        sweep.setDone(sweep.getLast());
        tx.scan(Tables.FEED_EVENTS.lenient(), from, Bytes.of(sweep.getLast() + 1), (number, event) -> {
            FeedEvent clean = withoutErased(event);
            if (!clean.equals(event)) {
                Tables.FEED_EVENTS.put(tx, number, clean);
            }
            if (isFull()) {
                sweep.setDone(Bytes.longAt(number, 0));
            }
            return !isFull();
        });
    }

    private void sweepAside() {
        ByteString from = sweep.getAsideFrom();
        sweep.clearAsideFrom();
        Tables.FEED_NOTES.scan(tx, SetAside.PREFIX, from, (key, note) -> {
            List<FeedEvent> clean =
                    note.getEventsList().stream().map(this::withoutErased).toList();
            if (!clean.equals(note.getEventsList())) {
                Tables.FEED_NOTES.put(
                        tx, key, FeedNote.newBuilder().addAllEvents(clean).build());
            }
            if (isFull()) {
                sweep.setAsideFrom(Bytes.next(key));
            }
            return !isFull();
        });
    }

    private FeedEvent withoutErased(FeedEvent event) {
        events++;
        bytes += event.getSerializedSize();
        return cleaned(tx, event);
    }

    static FeedEvent cleaned(Transaction tx, FeedEvent event) {
        return !event.getBasket().isEmpty() && ErasedCustomers.covers(tx, new OrderRef(event.getOrder()))
                ? event.toBuilder()
                        .setBasket(Baskets.withoutPersonalData(event.getBasket()))
                        .build()
                : event;
    }

    private boolean isFull() {
        return events >= FeedOutbox.MOST_EVENTS || bytes >= FeedOutbox.MOST_BYTES;
    }
}
