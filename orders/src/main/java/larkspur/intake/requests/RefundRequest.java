package larkspur.intake.requests;

import java.util.Optional;
import java.util.OptionalLong;
import larkspur.intake.changes.Refunds;
import larkspur.intake.orders.Refusals;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Verb;

/** Refunds all or part of a charge. */
record RefundRequest(Request request) implements KeyedChange {
    @Override
    public OrderName order() {
        return request.getRefund().getOrder();
    }

    @Override
    public Optional<String> key() {
        return Optional.of(request.getRefund().getKey());
    }

    @Override
    public OptionalLong token() {
        return OrderChange.given(
                request.getRefund().hasFencingToken(), request.getRefund().getFencingToken());
    }

    @Override
    public Verb verb() {
        return Verb.REFUND;
    }

    @Override
    public Reply.Builder answer(StoredOrder order) {
        return Refunds.answer(order, OrderChange.tryOf(request));
    }

    @Override
    public Optional<Reply.Builder> answerArchived(Order archived, boolean repeated) {
        return archived.getCharge() == Charge.CHARGED
                ? Optional.empty()
                : Optional.of(Refusals.of(Refusal.NOT_CHARGED));
    }
}
