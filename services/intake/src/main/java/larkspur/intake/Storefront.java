package larkspur.intake;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.function.IntPredicate;
import larkspur.events.OrderRef;
import larkspur.events.v1.Event;
import larkspur.events.v1.OrderPlaced;
import larkspur.intake.v1.KeyRow;
import larkspur.intake.v1.ListOrders;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderPage;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.ReadOrder;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.rules.Bytes;
import larkspur.rules.Transaction;

/** What a storefront asks: to place an order, read one, or list a customer's. */
final class Storefront {
    private final Backlogs backlogs;
    private final IntPredicate shortOfDisk;

    Storefront(Backlogs backlogs, IntPredicate shortOfDisk) {
        this.backlogs = backlogs;
        this.shortOfDisk = shortOfDisk;
    }

    Reply.Builder place(Transaction tx, PlaceOrder request) {
        ClientKeys.Key key = ClientKeys.keyOf(request);
        // The key comes before the limit: an order that exists must never be told that it was refused.
        KeyRow used = ClientKeys.find(tx, key);
        if (used != null) {
            Order earlier = StoredOrder.get(tx, OrderRef.of(request.getCustomer(), used.getStamp()))
                    .view();
            return used.getTokenDigest() == key.tokenDigest()
                            && earlier.getBasket().equals(request.getBasket())
                    ? Reply.newBuilder().setOrder(earlier).setRepeated(true)
                    : refuse(Refusal.KEY_REUSED);
        }
        if (shortOfDisk.test(tx.shard())) {
            return refuse(Refusal.STORAGE_FULL);
        }
        if (backlogs.isFull(tx)) {
            return refuse(Refusal.BACKLOG_FULL);
        }
        OrderRef ref = OrderRef.of(request.getCustomer(), Backlogs.countAccepted(tx));
        ClientKeys.open(tx, key, ref.stamp());
        StoredOrder order = StoredOrder.create(tx, ref, request.getBasket(), key.row(), request.getTraceparent());
        Order view = order.view(request.getBasket());
        order.publish(Event.newBuilder()
                .setOrderPlaced(OrderPlaced.newBuilder()
                        .setBasket(order.row().getBasket())
                        .setCurrency(request.getBasket().getCurrency())
                        .setTotal(view.getTotal())
                        .setPaymentToken(request.getPaymentToken())));
        return Reply.newBuilder().setOrder(view);
    }

    static Reply.Builder read(Transaction tx, ReadOrder request) {
        Optional<StoredOrder> order = StoredOrder.find(tx, request.getOrder());
        if (order.isEmpty()) {
            return refuse(Refusal.NOT_FOUND);
        }
        Order view = order.get().view();
        if (Long.compareUnsigned(view.getVersion(), request.getAfterVersion()) <= 0) {
            order.get().awaitChange();
        }
        return Reply.newBuilder().setOrder(view);
    }

    /** The cursor is the id of the last order on the page before. */
    static Reply.Builder list(Transaction tx, ListOrders request) {
        ByteString from = ByteString.EMPTY;
        if (!request.getCursor().isEmpty()) {
            Optional<OrderRef> last = OrderRef.parse(request.getCustomer(), request.getCursor());
            if (last.isEmpty()) {
                return refuse(Refusal.BAD_CURSOR);
            }
            from = Bytes.next(last.get().key());
        }
        OrderPage.Builder page = OrderPage.newBuilder();
        for (StoredOrder order : StoredOrder.newest(tx, request.getCustomer(), from, request.getLimit() + 1)) {
            if (page.getOrdersCount() < request.getLimit()) {
                page.addOrders(order.view());
            } else {
                page.setNextCursor(page.getOrders(request.getLimit() - 1).getId());
            }
        }
        return Reply.newBuilder().setOrders(page);
    }

    static Reply.Builder refuse(Refusal refusal) {
        return Reply.newBuilder().setRefusal(refusal);
    }
}
