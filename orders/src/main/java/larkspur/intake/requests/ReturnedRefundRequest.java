package larkspur.intake.requests;

import java.util.Optional;
import larkspur.events.v1.Refund;
import larkspur.intake.changes.Refunds;
import larkspur.intake.orders.RefundLists;
import larkspur.intake.orders.Refusals;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.spi.Transaction;

/** Passes on the provider's word that a bank has sent a refund back. A node asks again until it is heard. */
record ReturnedRefundRequest(Request request) implements Hint {
    @Override
    public OrderName order() {
        return request.getReturnedRefund().getOrder();
    }

    @Override
    public Reply.Builder answer(Transaction tx) {
        return OrderChange.onOrder(
                tx,
                order(),
                order -> Refunds.returned(order, request.getReturnedRefund().getId()));
    }

    @Override
    public Optional<Reply.Builder> answerArchived(Order archived, boolean repeated) {
        Optional<Refund> refund = RefundLists.find(
                archived.getRefundsList(), request.getReturnedRefund().getId());
        return refund.isEmpty()
                ? Optional.of(Refusals.of(Refusal.NOT_FOUND))
                : refund.filter(found -> found.getStatus() != Refund.Status.REFUNDED)
                        .map(Reply.newBuilder()::setRefund);
    }
}
