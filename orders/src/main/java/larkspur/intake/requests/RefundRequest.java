package larkspur.intake.requests;

import java.util.Optional;
import java.util.OptionalLong;
import larkspur.intake.changes.Refunds;
import larkspur.intake.operator.ActionLog;
import larkspur.intake.recovery.UnlistedChanges;
import larkspur.intake.storefront.Storefront;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Verb;
import larkspur.spi.Transaction;

/** Refunds all or part of a charge. */
record RefundRequest(Request request) implements OrderChange {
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
    public Reply.Builder answer(Transaction tx) {
        UnlistedChanges.askBeforeChange(tx, order());
        return ActionLog.recording(tx, request, Verb.REFUND, order(), Refunds.answer(tx, request));
    }

    @Override
    public Optional<Reply.Builder> answerArchived(Order archived, boolean repeated) {
        return archived.getCharge() == Charge.CHARGED
                ? Optional.empty()
                : Optional.of(Storefront.refuse(Refusal.NOT_CHARGED));
    }
}
