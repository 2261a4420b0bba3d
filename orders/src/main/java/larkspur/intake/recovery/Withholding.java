package larkspur.intake.recovery;

import java.util.List;
import larkspur.events.OrderRef;
import larkspur.events.PackedBasket;
import larkspur.intake.orders.RefundLists;
import larkspur.intake.orders.Refusals;
import larkspur.intake.orders.Versions;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.RecoveryNote;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.ReplyOrBuilder;
import larkspur.intake.v1.Status;
import larkspur.spi.Transaction;

/** Keeps an open shard from showing an order that recovery has yet to decide, as it must for a moment after an upgrade. */
public final class Withholding {
    private Withholding() {}

    /** Returns the reply, or a refusal that waits for its orders to be decided, or for the archive to be searched for their baskets. */
    public static Reply.Builder check(Transaction tx, Reply.Builder reply, boolean hasArchive) {
        if (hasArchive
                && LostOrders.awaitSearch(tx)
                && !ordersIn(reply).stream().allMatch(order -> PackedBasket.hasLines(order.getBasket()))) {
            return Refusals.of(Refusal.ARCHIVE_UNAVAILABLE);
        }
        if (hasArchive
                && UnlistedChanges.awaitSearch(tx)
                && !reply.hasChore()
                && (reply.hasLookup()
                        || reply.hasOrders()
                        || findsNothing(reply)
                        || ordersIn(reply).stream().anyMatch(order -> UnlistedChanges.mayAffect(tx, refOf(order))))) {
            return Refusals.of(Refusal.ARCHIVE_UNAVAILABLE);
        }
        if (reply.hasLookup()
                && !reply.hasChore()
                && ArchivedChanges.mayBeLacking(tx, reply.getLookup(), reply.hasErasing())) {
            return Refusals.of(Refusal.NOT_RECONCILED);
        }
        if (!UndecidedOrders.any(tx)) {
            return reply;
        }
        boolean withheld = false;
        for (Order order : ordersIn(reply)) {
            withheld |= !isBeyondDoubt(tx, order) && holdsUp(tx, refOf(order));
        }
        return withheld ? Refusals.of(Refusal.NOT_RECONCILED) : reply;
    }

    /** Whether the customer may have an order whose claims a restore has lost, and a recovery has yet to count again. */
    public static boolean mayLackClaims(Transaction tx, String customer, boolean hasArchive) {
        return tx.timeline() > 0
                && (UndecidedOrders.holdUpCustomer(tx, customer)
                        || ListedOrders.firstAwaitingArchive(tx, OrderRef.prefixOf(customer))
                                .isPresent()
                        || (hasArchive && UnlistedChanges.awaitSearch(tx)));
    }

    /** Whether the shard lacks what was asked for. A reply without a refusal also gives {@code NOT_FOUND} as its refusal. */
    public static boolean findsNothing(ReplyOrBuilder reply) {
        return reply.hasRefusal()
                && (reply.getRefusal() == Refusal.NOT_FOUND || reply.getRefusal() == Refusal.ORDER_UNKNOWN);
    }

    public static boolean holdsUp(Transaction tx, OrderRef order) {
        boolean undecided = UndecidedOrders.holdsUp(tx, order);
        if (undecided) {
            tx.awaitChange(tx.subject(order.key()));
        }
        return undecided;
    }

    private static List<Order> ordersIn(Reply.Builder reply) {
        return reply.hasOrder() ? List.of(reply.getOrder()) : reply.getOrders().getOrdersList();
    }

    /** A capture stands in every history. Any other ending in a restored copy may be a write that the cluster had dropped. */
    private static boolean isBeyondDoubt(Transaction tx, Order order) {
        boolean calledOff = order.getStatus() == Status.REJECTED || order.getStatus() == Status.CANCELLED;
        return (order.getCharge() == Charge.CHARGED && !mayLackChanges(tx, order))
                || (calledOff && order.getHold() == Hold.NONE && Versions.range(tx) == 0);
    }

    private static boolean mayLackChanges(Transaction tx, Order order) {
        RecoveryNote note = UndecidedOrders.find(tx, refOf(order));
        return (note != null && note.getMayLackChanges())
                || order.getRefundsList().stream().anyMatch(RefundLists::isOpen);
    }

    private static OrderRef refOf(Order order) {
        return OrderRef.parse(order.getCustomer(), order.getId()).orElseThrow();
    }
}
