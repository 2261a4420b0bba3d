package larkspur.intake.saga;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import larkspur.events.OrderEvent.CheckWanted;
import larkspur.events.OrderEvent.OrderPlaced;
import larkspur.events.OrderEvent.StockChecked;
import larkspur.events.OrderRef;
import larkspur.events.OrderWork;
import larkspur.events.PackedBasket;
import larkspur.events.ShortLines;
import larkspur.events.v1.Step;
import larkspur.intake.feed.Partitioning;
import larkspur.intake.orders.Fact;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.recovery.UndecidedOrders;
import larkspur.intake.storefront.PageRoom;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.AwaitedCheck;
import larkspur.intake.waits.Amendments;
import larkspur.intake.waits.Passes;
import larkspur.platform.Feature;
import larkspur.spi.Timer;
import larkspur.spi.Transaction;
import larkspur.spi.Transactions;

/**
 * Keeps holds off the cards of those who come too late for an item. Payment is told of such an order only once the warehouse has said
 * that its goods are in stock, or has taken too long to say. So a check can reject an order, but never makes one stuck.
 */
public final class StockChecks {
    /** Set to each order's stamp, by which the order finds its row again. Stamps rise with the time at which the checks were asked for. */
    public static final Timer<AwaitedCheck> AWAITED = new Timer<>(Tables.AWAITED_CHECKS);

    private static final int AT_A_TIME = 200;

    private final SoldOutSkus soldOut = new SoldOutSkus();

    /** Starts a new order's saga. */
    public void start(StoredOrder order, PackedBasket basket, OrderPlaced placed) {
        // A wait before stock may be for the goods' delivery.
        if (order.state().free
                || !soldOut.hasAnyOf(basket)
                || basket.takesWhatIsInStock()
                || order.state().hasWaitsBefore(Step.STOCK)) {
            order.publish(placed);
            return;
        }
        AWAITED.insert(
                order.tx(),
                order.ref().stamp(),
                order.ref().key(),
                AwaitedCheck.newBuilder()
                        .setPaymentToken(placed.paymentToken())
                        .setAskedElapsedMillis(order.tx().elapsedMillis())
                        .build());
        order.publish(new CheckWanted(placed.total(), placed.currency(), placed.keyDigest()));
    }

    void noteOutOfStock(StoredOrder order) {
        soldOut.noteOutOfStock(order.subject().body());
    }

    public static void noteShortLines(StoredOrder order, String spelt) {
        if (!spelt.isEmpty() && Feature.LINES.isOnAt(order.tx().clusterVersion())) {
            order.apply(new Fact.FoundShort(ShortLines.checked(spelt, PackedBasket.of(order.basket()))));
        }
    }

    /** An answer that comes after the order has gone on is ignored, since its reservation decides. So it does for an order that can't be rejected yet. */
    void checked(OrderWork work, StockChecked answer) {
        takeToken(work.tx(), work.order()).ifPresent(token -> {
            StoredOrder order = StoredOrder.get(work.tx(), work.subject());
            if (answer.inStock() || Passes.holdUpRejection(order)) {
                passToPayment(order, token);
            } else {
                noteOutOfStock(order);
                noteShortLines(order, answer.shortLines());
                OrderSaga.advance(order, new Fact.SoldOut());
            }
        });
    }

    /** Lets the orders go on whose checks are overdue. Returns whether there may be more. */
    public boolean stopWaiting(Transactions store) {
        List<OrderRef> overdue = new ArrayList<>();
        store.attempt(tx -> {
            AWAITED.scan(tx, check -> {
                OrderRef order = new OrderRef(check.subject());
                boolean due = tx.elapsedMillis() - check.row().getAskedElapsedMillis() >= CheckWanted.PATIENCE_MILLIS;
                if (due && UndecidedOrders.find(tx, order) == null) {
                    overdue.add(order);
                }
                return due && overdue.size() < AT_A_TIME;
            });
            return true;
        });
        // Each event has its order's basket.
        PageRoom room = new PageRoom(AT_A_TIME);
        for (OrderRef ref : overdue) {
            if (room.hasOverflowed()) {
                return true;
            }
            store.attempt(tx -> {
                takeToken(tx, ref).ifPresent(token -> {
                    StoredOrder order = StoredOrder.get(tx, ref);
                    var _ = room.takes(order);
                    passToPayment(order, token);
                });
                return true;
            });
        }
        return overdue.size() == AT_A_TIME;
    }

    public static List<OrderRef> awaited(Transaction tx) {
        List<OrderRef> orders = new ArrayList<>();
        AWAITED.scan(tx, check -> orders.add(new OrderRef(check.subject())));
        return orders;
    }

    /** A check has its own copy of the basket, and may be sent for as long as this holds, even if its order has been cancelled. */
    public static boolean isUnderWay(StoredOrder order) {
        return AWAITED.get(order.tx(), order.ref().stamp(), order.ref().key()) != null;
    }

    /** Ends the order's wait, if it is waiting, and returns the only copy of its payment token. */
    public static Optional<String> takeToken(Transaction tx, OrderRef order) {
        Optional<AwaitedCheck> row = Optional.ofNullable(AWAITED.get(tx, order.stamp(), order.key()));
        row.ifPresent(_ -> AWAITED.cancel(tx, order.stamp(), order.key()));
        return row.map(AwaitedCheck::getPaymentToken);
    }

    /** Its SKUs are also cleared when the warehouse is silent, so that an outage there doesn't delay every later order. */
    private void passToPayment(StoredOrder order, String token) {
        ByteString basket = order.subject().body();
        soldOut.noteInStock(basket);
        OrderState state = order.state();
        if (state.isUndecided()) {
            order.publish(new OrderPlaced(
                    state.total,
                    order.currency(),
                    token,
                    Partitioning.acceptanceOf(order),
                    Amendments.forSteps(order)));
        }
    }
}
