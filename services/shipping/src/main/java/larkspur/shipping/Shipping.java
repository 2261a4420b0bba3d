package larkspur.shipping;

import static larkspur.events.Events.NOTHING;
import static larkspur.events.v1.Event.KindCase.ORDER_CANCELLED;
import static larkspur.events.v1.Event.KindCase.ORDER_CONFIRMED;
import static larkspur.events.v1.Event.KindCase.SHIPMENT_BOOKED;
import static larkspur.events.v1.Event.KindCase.SHIPMENT_CANCELLED;
import static larkspur.events.v1.Event.KindCase.STOCK_RESERVED;
import static larkspur.events.v1.Event.KindCase.UNDELIVERABLE;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import larkspur.events.Holds;
import larkspur.events.Ledger.Effect;
import larkspur.events.v1.Event;
import larkspur.events.v1.Event.KindCase;
import larkspur.events.v1.ProviderRequest;
import larkspur.events.v1.ShipmentBooked;
import larkspur.events.v1.Step;
import larkspur.rules.v1.Verdict;
import larkspur.step.Errand;
import larkspur.step.StepRules;

/**
 * Books a reserved order's shipment. A cancellation comes here first, wherever the order is stuck, so that money and goods
 * are released only once no booking exists or can appear.
 */
public final class Shipping implements StepRules {
    private static final Operations OPERATIONS = new Operations(Effect.BOOKING, List.of("unbook"));

    @Override
    public Step step() {
        return Step.SHIPPING;
    }

    @Override
    public Operations operations() {
        return OPERATIONS;
    }

    @Override
    public KindCase startsOn() {
        return STOCK_RESERVED;
    }

    @Override
    public ProviderRequest request(Event start) {
        return ProviderRequest.newBuilder()
                .setBasket(start.getStockReserved().getBasket())
                .setHoldExpiresAt(start.getStockReserved().getHoldExpiresAt())
                .build();
    }

    @Override
    public Map<KindCase, BiConsumer<Errand, Event>> followUps() {
        return Map.of(
                ORDER_CONFIRMED, (errand, _) -> errand.forget(),
                ORDER_CANCELLED, (errand, _) -> errand.undo());
    }

    @Override
    public Outcome outcome(String operation, ProviderRequest request, Verdict verdict, long now) {
        return switch (operation + ": " + verdict.getResult()) {
            case "book: booked" ->
                Holds.hasExpired(request.getHoldExpiresAt(), now)
                        ? new Unpaid()
                        : new Succeeded(Event.newBuilder()
                                .setShipmentBooked(
                                        ShipmentBooked.newBuilder().setTrackingNumber(verdict.getReceipt())));
            case "book: undeliverable" -> new Rejected(Event.newBuilder().setUndeliverable(NOTHING));
            case "unbook: unbooked", "unbook: nothing" -> new Undone();
            default -> throw StepRules.unknown(operation);
        };
    }

    @Override
    public Optional<Event.Builder> undone() {
        return Optional.of(Event.newBuilder().setShipmentCancelled(NOTHING));
    }

    @Override
    public Set<KindCase> publishes() {
        return Set.of(SHIPMENT_BOOKED, UNDELIVERABLE, SHIPMENT_CANCELLED);
    }
}
