package larkspur.intake.requests;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import larkspur.intake.keys.KeyedTry;
import larkspur.intake.orders.Refusals;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.recovery.Withholding;
import larkspur.intake.storefront.Storefront;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Verb;
import larkspur.spi.Transaction;

/** A request that changes one order. Its class says all that routing, the archive and the fence of refusals need to know of its kind. */
public interface OrderChange {
    /** Empty for a request of any other kind. */
    static Optional<OrderChange> of(Request request) {
        return Optional.ofNullable(
                switch (request.getKindCase()) {
                    case REPLAY -> new ActionRequest(request, Verb.REPLAY, request.getReplay());
                    case CANCEL -> new ActionRequest(request, Verb.CANCEL, request.getCancel());
                    case DISMISS -> new ActionRequest(request, Verb.DISMISS, request.getDismiss());
                    case REFUND -> new RefundRequest(request);
                    case ADD_SHIPMENT -> new ShipmentRequest(request);
                    case RETURNED_REFUND -> new ReturnedRefundRequest(request);
                    case PASS_WAIT -> new PassRequest(request);
                    case REPLACE_CARD -> new CardRequest(request);
                    case WAKE_PAYMENT -> new WakeRequest(request.getWakePayment());
                    default -> null;
                });
    }

    static KeyedTry tryOf(Request request) {
        return of(request)
                .map(change -> new KeyedTry(request, change.order(), change.key(), change.token()))
                .orElseGet(() -> KeyedTry.of(request));
    }

    OrderName order();

    /** Tells its tries from the order's other changes of this kind. Requests without one are all separate. Refusals are stored under it. */
    default Optional<String> key() {
        return Optional.empty();
    }

    /** The fencing token that the caller sent. */
    default OptionalLong token() {
        return OptionalLong.empty();
    }

    Reply.Builder answer(Transaction tx);

    /**
     * The answer if the order has been archived. Empty if the order must first come back to the nodes.
     *
     * @param repeated what {@link #answer} said of the request's key
     */
    Optional<Reply.Builder> answerArchived(Order order, boolean repeated);

    /** See {@link larkspur.spi.RequestHandler#isWrite}. */
    default boolean isWrite() {
        return true;
    }

    /** See {@link larkspur.spi.RequestHandler#isRepeatable}. */
    default boolean isRepeatable() {
        return true;
    }

    /** See {@link larkspur.spi.RequestHandler#awaitsBackup}. */
    default boolean awaitsBackup() {
        return true;
    }

    /** Answers for an order that is on the nodes, and that no recovery has yet to decide. */
    static Reply.Builder onOrder(Transaction tx, OrderName name, Function<StoredOrder, Reply.Builder> answer) {
        return StoredOrder.find(tx, name)
                .map(order -> Withholding.holdsUp(tx, order.ref())
                        ? Refusals.of(Refusal.NOT_RECONCILED)
                        : answer.apply(order))
                .orElseGet(() -> Storefront.notHere(tx, name));
    }

    static OptionalLong given(boolean present, long token) {
        return present ? OptionalLong.of(token) : OptionalLong.empty();
    }
}
