package larkspur.intake.requests;

import java.util.Optional;
import java.util.OptionalLong;
import larkspur.intake.operator.ActionLog;
import larkspur.intake.v1.Amendment;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Verb;
import larkspur.intake.waits.AmendingPass;
import larkspur.intake.waits.Passes;
import larkspur.spi.Transaction;

/** Passes one of an order's waits. A wait can be passed only once, so its name and any amendment are all the key that the request needs. */
record PassRequest(Request request) implements OrderChange {
    @Override
    public OrderName order() {
        return request.getPassWait().getOrder();
    }

    @Override
    public Optional<String> key() {
        if (!Passes.isJudged(request.getPassWait())) {
            return Optional.empty();
        }
        Amendment.Receipt receipt = new AmendingPass(request.getPassWait()).receipt();
        return Optional.of(receipt.getDigest() + " " + receipt.getAddressDigest());
    }

    @Override
    public OptionalLong token() {
        return OrderChange.given(
                request.getPassWait().hasFencingToken(), request.getPassWait().getFencingToken());
    }

    @Override
    public Reply.Builder answer(Transaction tx) {
        return ActionLog.recording(
                tx,
                request,
                Verb.PASS,
                order(),
                OrderChange.onOrder(tx, order(), order -> Passes.answer(order, OrderChange.tryOf(request))));
    }

    @Override
    public Optional<Reply.Builder> answerArchived(Order archived, boolean repeated) {
        return Optional.of(Passes.outcome(request.getPassWait(), archived).setRepeated(true));
    }
}
