package larkspur.intake.requests;

import java.util.Optional;
import larkspur.intake.operator.ActionLog;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Verb;
import larkspur.intake.waits.Passes;
import larkspur.spi.Transaction;

/** Passes one of an order's waits. A wait can be passed only once, so its name is all the key that the request needs. */
record PassRequest(Request request) implements OrderChange {
    @Override
    public OrderName order() {
        return request.getPassWait().getOrder();
    }

    @Override
    public Reply.Builder answer(Transaction tx) {
        return ActionLog.recording(
                tx,
                request,
                Verb.PASS,
                order(),
                OrderChange.onOrder(tx, order(), order -> Passes.answer(order, request)));
    }

    @Override
    public Optional<Reply.Builder> answerArchived(Order archived, boolean repeated) {
        return Optional.of(
                Passes.outcome(request.getPassWait().getName(), archived).setRepeated(true));
    }
}
