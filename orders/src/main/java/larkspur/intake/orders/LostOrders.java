package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import larkspur.events.OrderRef;
import larkspur.events.PackedBasket;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.recovery.UndecidedOrders;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Catalog;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.Reattach;
import larkspur.spi.Bytes;
import larkspur.spi.Subject;
import larkspur.spi.Transaction;

/**
 * Completes the orders that a restore has lost from their archived copies. The providers know such an order's ending and key, and only
 * the archive has its lines and address.
 */
public final class LostOrders {
    private LostOrders() {}

    /** Whether the shard has been recovered, and has not been told yet what was archived after its backup. */
    public static boolean awaitSearch(Transaction tx) {
        return tx.timeline() > 0 && Tables.CATALOG.get(tx).getSearchedTimeline() < tx.timeline();
    }

    /** Returns false if the search is out of date. */
    public static boolean reattach(Transaction tx, Reattach found) {
        if (found.getTimeline() != tx.timeline() || !awaitSearch(tx)) {
            return false;
        }
        for (Copy copy : found.getCopiesList()) {
            OrderRef order = new OrderRef(copy.getKey());
            // The shards of a family share their folders.
            if (!tx.range().contains(order.bucket())) {
                continue;
            }
            OrderRow archived = Bytes.decode(OrderRow.parser(), copy.getRow());
            OrderRow stored = Tables.ORDERS.lenient().get(tx, order.key());
            if (stored != null) {
                complete(tx, order, stored, archived);
                noteFormerArchive(tx, found.getOtherArchive());
            } else if (found.getOtherArchive().isEmpty() && !ArchiveLookups.reach(tx, order.stamp())) {
                bringBack(tx, order, archived);
            }
        }
        if (found.getLast()) {
            Tables.CATALOG.set(
                    tx,
                    Tables.CATALOG.get(tx).toBuilder()
                            .setSearchedTimeline(tx.timeline())
                            .build());
        }
        return true;
    }

    /**
     * A subject's body never changes, so a slot or a step may still have a lost order's basket without lines. The order's state then carries the
     * whole one, since a spill must read no row.
     */
    static ByteString basketOf(Subject order, OrderState state) {
        ByteString carried = state.laterFields.isEmpty()
                ? ByteString.EMPTY
                : Bytes.decode(OrderRow.parser(), state.laterFields).getBasket();
        ByteString whole = carried.isEmpty() ? order.body() : carried;
        return state.erased ? PersonalData.removedFrom(whole) : whole;
    }

    static void carryIfMissing(Subject order, OrderState state, ByteString basket) {
        if (!PackedBasket.hasLines(basketOf(order, state)) && PackedBasket.hasLines(basket)) {
            state.laterFields = state.laterFields.concat(
                    OrderRow.newBuilder().setBasket(basket).build().toByteString());
        }
    }

    /** A stamp has random bits, so an archive that has one of the shard's orders was this cluster's. */
    private static void noteFormerArchive(Transaction tx, String id) {
        Catalog catalog = Tables.CATALOG.get(tx);
        if (!id.isEmpty() && !catalog.getFormerArchivesList().contains(id)) {
            Tables.CATALOG.set(tx, catalog.toBuilder().addFormerArchives(id).build());
        }
    }

    /** Until now the order's time was that of its stamp, which is too late if a clock had been set back. */
    private static void complete(Transaction tx, OrderRef order, OrderRow stored, OrderRow archived) {
        ByteString basket = archived.getBasket();
        if (PackedBasket.hasLines(basket) && !PackedBasket.hasLines(stored.getBasket())) {
            Tables.ORDERS.put(
                    tx,
                    order.key(),
                    stored.toBuilder()
                            .setBasket(stored.getErased() ? PersonalData.removedFrom(basket) : basket)
                            .setStampAheadMillis(archived.getStampAheadMillis())
                            .build());
            Subject subject = tx.subject(order.key());
            OrderState inSlot = tx.getIfInSlot(OrderLayout.ORDERS, subject);
            if (inSlot != null) {
                OrderState whole = inSlot.clone();
                carryIfMissing(subject, whole, basket);
                whole.stampAheadMillis = archived.getStampAheadMillis();
                tx.set(OrderLayout.ORDERS, subject, whole);
            }
            if (UndecidedOrders.find(tx, order) != null) {
                UndecidedOrders.take(tx, order, note -> note.setWasArchived(true));
            }
        }
    }

    /** No provider has listed this order, as when they have deleted its calls. The archive keeps too little of its key to restore that. */
    private static void bringBack(Transaction tx, OrderRef order, OrderRow archived) {
        Subject subject = new Subject(order.key());
        Tables.ORDERS.insert(
                tx, order.key(), archived.toBuilder().clearKeyDigest().build());
        Backlogs.countAccepted(tx, Math.max(Backlogs.lastStamp(tx), order.stamp()));
        Backlogs.recount(
                tx,
                order.stamp(),
                Backlogs.Tally.PENDING,
                OrderLayout.stateIn(archived, subject).tally());
    }
}
