package larkspur.payment;

import static larkspur.events.Events.NOTHING;
import static larkspur.events.v1.Event.KindCase.HOLD_RELEASED;
import static larkspur.events.v1.Event.KindCase.HOLD_RENEWED;
import static larkspur.events.v1.Event.KindCase.ORDER_CONFIRMED;
import static larkspur.events.v1.Event.KindCase.ORDER_PLACED;
import static larkspur.events.v1.Event.KindCase.OUT_OF_STOCK;
import static larkspur.events.v1.Event.KindCase.PAYMENT_AUTHORIZED;
import static larkspur.events.v1.Event.KindCase.PAYMENT_CAPTURED;
import static larkspur.events.v1.Event.KindCase.PAYMENT_DECLINED;
import static larkspur.events.v1.Event.KindCase.SHIPMENT_CANCELLED;
import static larkspur.events.v1.Event.KindCase.UNDELIVERABLE;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import larkspur.events.Ledger.Effect;
import larkspur.events.v1.Event;
import larkspur.events.v1.Event.KindCase;
import larkspur.events.v1.HoldRenewed;
import larkspur.events.v1.OrderConfirmed;
import larkspur.events.v1.OrderPlaced;
import larkspur.events.v1.PaymentAuthorized;
import larkspur.events.v1.ProviderRequest;
import larkspur.events.v1.Step;
import larkspur.rules.v1.Verdict;
import larkspur.step.Errand;
import larkspur.step.StepRules;

/** Puts a hold on the card, and captures it only once intake has confirmed the order. So a stuck order is never charged. */
public final class Payment implements StepRules {
    private static final String CAPTURE = "capture";
    private static final Operations OPERATIONS = new Operations(Effect.HOLD, List.of("void", CAPTURE));

    @Override
    public Step step() {
        return Step.PAYMENT;
    }

    @Override
    public Operations operations() {
        return OPERATIONS;
    }

    @Override
    public KindCase startsOn() {
        return ORDER_PLACED;
    }

    @Override
    public ProviderRequest request(Event start) {
        OrderPlaced placed = start.getOrderPlaced();
        return ProviderRequest.newBuilder()
                .setBasket(placed.getBasket())
                .setAmount(placed.getTotal())
                .setCurrency(placed.getCurrency())
                .setPaymentToken(placed.getPaymentToken())
                .build();
    }

    @Override
    public Map<KindCase, BiConsumer<Errand, Event>> followUps() {
        return Map.of(
                ORDER_CONFIRMED, (errand, event) -> capture(errand, event.getOrderConfirmed()),
                OUT_OF_STOCK, (errand, _) -> errand.undo(),
                UNDELIVERABLE, (errand, _) -> errand.undo(),
                SHIPMENT_CANCELLED, (errand, _) -> errand.undo());
    }

    @Override
    public Outcome outcome(String operation, ProviderRequest request, Verdict verdict, long now) {
        return switch (operation + ": " + verdict.getResult()) {
            case "authorize: authorized" -> new Succeeded(authorized(request, verdict.getExpiresAt()));
            case "authorize: declined" -> new Rejected(Event.newBuilder().setPaymentDeclined(NOTHING));
            case "capture: captured" -> new Succeeded(Event.newBuilder().setPaymentCaptured(NOTHING));
            case "void: voided", "void: nothing" -> new Undone();
            case "capture: no_hold", "void: already_captured" -> new Refused();
            default -> throw StepRules.unknown(operation);
        };
    }

    @Override
    public Optional<Event.Builder> undone() {
        return Optional.of(Event.newBuilder().setHoldReleased(NOTHING));
    }

    @Override
    public Set<KindCase> publishes() {
        return Set.of(PAYMENT_AUTHORIZED, PAYMENT_DECLINED, PAYMENT_CAPTURED, HOLD_RELEASED, HOLD_RENEWED);
    }

    /** A customer whose order is stuck should not be left with a hold that nobody is sure of, and holds expire. */
    @Override
    public boolean isRepeatable() {
        return true;
    }

    private static void capture(Errand errand, OrderConfirmed confirmed) {
        errand.complete(
                CAPTURE,
                ProviderRequest.newBuilder().setAmount(confirmed.getTotal()).setCurrency(confirmed.getCurrency()));
    }

    private static Event.Builder authorized(ProviderRequest request, long expiresAt) {
        return request.getRenewedIn() != 0
                ? Event.newBuilder().setHoldRenewed(HoldRenewed.newBuilder().setHoldExpiresAt(expiresAt))
                : Event.newBuilder()
                        .setPaymentAuthorized(PaymentAuthorized.newBuilder()
                                .setBasket(request.getBasket())
                                .setHoldExpiresAt(expiresAt));
    }
}
