package larkspur.intake.recovery;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import larkspur.events.OrderRef;
import larkspur.events.PackedBasket;
import larkspur.events.v1.Refund;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.changes.PersonalData;
import larkspur.intake.keys.ClientKeys;
import larkspur.intake.orders.Baskets;
import larkspur.intake.orders.ErasedCustomers;
import larkspur.intake.orders.ErasedParts;
import larkspur.intake.orders.OrderLayout;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Tally;
import larkspur.intake.storefront.Claims;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.Shipment;
import larkspur.intake.v1.Status;
import larkspur.spi.Bytes;
import larkspur.spi.Subject;
import larkspur.spi.Transaction;
import larkspur.spi.UnreadableException;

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

    /** Gives an order on the nodes what another of its copies has beyond it. The copies may come in any order. */
    public static void merge(Transaction tx, OrderRef ref, OrderRow stored, OrderRow archived) {
        boolean gotBasket = complete(tx, ref, stored, archived);
        if (!gotBasket && !hasMore(archived, stored)) {
            return;
        }
        try {
            StoredOrder order = StoredOrder.get(tx, ref);
            if (gotBasket) {
                takeTerms(order, archived);
            }
            takeChanges(order, archived);
        } catch (UnreadableException _) {
            // It is shown to nobody, and must not hold up the search.
        }
    }

    /** Takes what goes with a basket. A provider that has deleted the order's calls has named neither its key nor its claims. */
    private static void takeTerms(StoredOrder order, OrderRow archived) {
        Transaction tx = order.tx();
        OrderState copy = OrderLayout.stateIn(archived, new Subject(order.ref().key()));
        ByteString key = order.state().keyDigest.isEmpty()
                ? ClientKeys.recallLost(tx, order.ref(), archived.getKeyDigest())
                : order.state().keyDigest;
        // It may have been shown without its basket.
        order.change(state -> {
            state.version++;
            state.waits = state.erased && copy.hasWaitList() ? ErasedParts.removedFrom(copy.waits) : copy.waits;
            state.total = copy.total;
            state.keyDigest = key;
        });
        if (order.status() == Status.CONFIRMED) {
            Claims.take(tx, order.ref(), PackedBasket.of(archived.getBasket()).claims());
        }
    }

    /** Versions don't tell, since two copies may be of different histories. */
    public static boolean hasMore(OrderRow copy, OrderRow other) {
        return (PackedBasket.hasLines(copy.getBasket()) && !PackedBasket.hasLines(other.getBasket()))
                || (copy.getErased() && !other.getErased())
                || !withRefundsOf(copy, other.getRefundsList()).equals(other.getRefundsList())
                || !withShipmentsOf(copy, other.getShipmentsList()).equals(other.getShipmentsList());
    }

    private static void takeChanges(StoredOrder order, OrderRow archived) {
        OrderState before = order.state();
        List<Refund> refunds =
                before.charge == Charge.CHARGED ? withRefundsOf(archived, before.refunds) : before.refunds;
        List<Shipment> shipments =
                before.status == Status.CONFIRMED ? withShipmentsOf(archived, before.shipments) : before.shipments;
        if (!refunds.equals(before.refunds) || !shipments.equals(before.shipments)) {
            enterTimeline(order);
            order.change(state -> {
                state.refunds = state.erased ? ErasedParts.removedFrom(refunds) : refunds;
                state.shipments = shipments;
            });
        }
        if (archived.getErased() && !before.erased && before.isFinished()) {
            enterTimeline(order);
            PersonalData.erase(order);
        }
    }

    private static void enterTimeline(StoredOrder order) {
        UnlistedChanges.askBeforeChange(order);
        RecoveredOrder.raiseNumbers(order);
    }

    /** A refund that is still open here is left to its call. */
    private static List<Refund> withRefundsOf(OrderRow archived, List<Refund> refunds) {
        return union(refunds, archived.getRefundsList(), Refund::getId);
    }

    private static List<Shipment> withShipmentsOf(OrderRow archived, List<Shipment> shipments) {
        return union(shipments, archived.getShipmentsList(), Shipment::getKeyDigest);
    }

    private static <T> List<T> union(List<T> first, List<T> second, Function<T, Object> keyOf) {
        Map<Object, T> all = new LinkedHashMap<>();
        Stream.concat(first.stream(), second.stream()).forEach(each -> all.putIfAbsent(keyOf.apply(each), each));
        return List.copyOf(all.values());
    }

    /** Until now the order's time was that of its stamp, which is too late if a clock had been set back. */
    private static boolean complete(Transaction tx, OrderRef order, OrderRow stored, OrderRow archived) {
        ByteString basket = archived.getBasket();
        boolean lacksBasket = PackedBasket.hasLines(basket) && !PackedBasket.hasLines(stored.getBasket());
        if (lacksBasket) {
            Tables.ORDERS.put(
                    tx,
                    order.key(),
                    stored.toBuilder()
                            .setBasket(stored.getErased() ? Baskets.withoutPersonalData(basket) : basket)
                            .setStampAheadMillis(archived.getStampAheadMillis())
                            .build());
            Subject subject = tx.subject(order.key());
            if (tx.draftOf(subject) != null || tx.getIfInSlot(OrderLayout.ORDERS, subject) != null) {
                StoredOrder.get(tx, subject).change(whole -> {
                    Baskets.carryIfMissing(subject, whole, basket);
                    whole.stampAheadMillis = archived.getStampAheadMillis();
                });
            }
            if (UndecidedOrders.find(tx, order) != null) {
                UndecidedOrders.take(tx, order, note -> note.setWasArchived(true));
            }
        }
        return lacksBasket;
    }

    /** No provider has listed this order, as when they have deleted its calls. */
    public static void bringBack(Transaction tx, OrderRef order, OrderRow copy) {
        OrderRow archived = copy.getErased() || ErasedCustomers.covers(tx, order)
                ? Bytes.decode(OrderRow.parser(), PersonalData.removedFromRow(copy.toByteString()))
                : copy;
        Subject subject = new Subject(order.key());
        Tables.ORDERS.insert(
                tx,
                order.key(),
                archived.toBuilder()
                        .setKeyDigest(ClientKeys.recallLost(tx, order, archived.getKeyDigest()))
                        .build());
        Backlogs.countAccepted(tx, order.stamp());
        Backlogs.recount(
                tx,
                order.stamp(),
                Tally.PENDING,
                OrderLayout.stateIn(archived, subject).tally());
        if (OrderLayout.stateIn(archived, subject).status == Status.CONFIRMED) {
            Claims.take(tx, order, PackedBasket.of(archived.getBasket()).claims());
            UndecidedOrders.takeForChanges(tx, order);
        }
    }
}
