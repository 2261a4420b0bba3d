package larkspur.stock;

import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import larkspur.events.CallRequest;
import larkspur.events.Effect;
import larkspur.events.Operation;
import larkspur.events.Operation.Result;
import larkspur.events.OrderEvent;
import larkspur.events.OrderEvent.CheckWanted;
import larkspur.events.OrderEvent.NoteWanted;
import larkspur.events.OrderEvent.OrderCancelled;
import larkspur.events.OrderEvent.OrderConfirmed;
import larkspur.events.OrderEvent.OutOfStock;
import larkspur.events.OrderEvent.PaymentAuthorized;
import larkspur.events.OrderEvent.PaymentStopped;
import larkspur.events.OrderEvent.PaymentWaived;
import larkspur.events.OrderEvent.ReservationWanted;
import larkspur.events.OrderEvent.ShipmentCancelled;
import larkspur.events.OrderEvent.StockChecked;
import larkspur.events.OrderEvent.StockPartlyReserved;
import larkspur.events.OrderEvent.StockReserved;
import larkspur.events.OrderEvent.StockStopped;
import larkspur.events.OrderEvent.Undeliverable;
import larkspur.events.v1.Step;
import larkspur.spi.v1.Verdict;
import larkspur.step.StepRules;
import larkspur.step.StepWork;

/** Reserves an authorized order's goods, and gives them back if it won't be shipped. The warehouse owns the counts. */
public final class Stock implements StepRules {
    @Override
    public Step step() {
        return Step.STOCK;
    }

    @Override
    public Effect effect() {
        return Effect.RESERVATION;
    }

    @Override
    public List<Operation> followUps() {
        return List.of(Operation.RELEASE, Operation.CHECK);
    }

    @Override
    public void subscribe(Subscriptions events) {
        events.on(CheckWanted.class, StepWork::check);
        events.follow(
                PaymentAuthorized.class,
                held -> CallRequest.toReserve(held.total(), held.currency(), held.keyDigest(), held.holdExpiresAt()));
        events.follow(
                PaymentWaived.class, waived -> CallRequest.toReserve(0, waived.currency(), waived.keyDigest(), 0));
        events.startOn(
                ReservationWanted.class,
                wanted -> CallRequest.toReserve(
                                wanted.total(), wanted.currency(), wanted.keyDigest(), wanted.holdExpiresAt())
                        .amendedTo(wanted.amended()));
        events.on(OrderConfirmed.class, (step, _) -> step.forget());
        events.on(OrderCancelled.class, (step, cancelled) -> {
            if (cancelled.stops(Step.STOCK)) {
                step.stop();
            } else if (cancelled.moving()) {
                step.dropHeldCall();
            } else {
                step.expectNoStart();
            }
        });
        events.on(PaymentStopped.class, (step, _) -> step.stop());
        events.on(Undeliverable.class, (step, _) -> step.undo());
        events.on(ShipmentCancelled.class, (step, _) -> step.undo());
        events.on(NoteWanted.class, StepWork::heed);
    }

    @Override
    public Outcome outcome(Result result, Verdict verdict, CallRequest request, LongSupplier now) {
        return switch (result) {
            case RESERVED -> new Succeeded(new StockReserved(request.holdExpiresAt()));
            case PARTLY_RESERVED -> new Partial(new StockPartlyReserved(request.holdExpiresAt(), verdict.getCode()));
            case OUT_OF_STOCK -> new Rejected(new OutOfStock(verdict.getCode()));
            case RELEASED, NOTHING -> new Undone();
            default -> throw StepRules.foreign(result);
        };
    }

    @Override
    public List<Class<? extends OrderEvent>> publishes() {
        return List.of(
                StockChecked.class,
                StockReserved.class,
                StockPartlyReserved.class,
                OutOfStock.class,
                StockStopped.class);
    }

    @Override
    public Optional<OrderEvent> stopped() {
        return Optional.of(new StockStopped());
    }
}
