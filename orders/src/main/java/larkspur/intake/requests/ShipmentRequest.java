package larkspur.intake.requests;

import java.util.Optional;
import java.util.OptionalLong;
import larkspur.intake.changes.Shipments;
import larkspur.intake.orders.Refusals;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Verb;

/** Reports a parcel. */
record ShipmentRequest(Request request) implements KeyedChange {
    @Override
    public OrderName order() {
        return request.getAddShipment().getOrder();
    }

    @Override
    public Optional<String> key() {
        return Optional.of(Long.toString(request.getAddShipment().getShipment().getKeyDigest()));
    }

    @Override
    public OptionalLong token() {
        return OrderChange.given(
                request.getAddShipment().hasFencingToken(),
                request.getAddShipment().getFencingToken());
    }

    @Override
    public Verb verb() {
        return Verb.SHIP;
    }

    @Override
    public Reply.Builder answer(StoredOrder order) {
        return Shipments.answer(order, OrderChange.tryOf(request));
    }

    @Override
    public Optional<Reply.Builder> answerArchived(Order archived, boolean repeated) {
        return archived.getStatus() == Status.CONFIRMED
                ? Optional.empty()
                : Optional.of(Refusals.of(Refusal.NOT_CONFIRMED));
    }
}
