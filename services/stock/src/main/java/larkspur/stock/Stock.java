package larkspur.stock;

import static larkspur.events.Events.NOTHING;
import static larkspur.events.v1.Event.KindCase.ORDER_CONFIRMED;
import static larkspur.events.v1.Event.KindCase.OUT_OF_STOCK;
import static larkspur.events.v1.Event.KindCase.PAYMENT_AUTHORIZED;
import static larkspur.events.v1.Event.KindCase.SHIPMENT_CANCELLED;
import static larkspur.events.v1.Event.KindCase.STOCK_RESERVED;
import static larkspur.events.v1.Event.KindCase.UNDELIVERABLE;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import larkspur.events.Ledger.Effect;
import larkspur.events.v1.Event;
import larkspur.events.v1.Event.KindCase;
import larkspur.events.v1.ProviderRequest;
import larkspur.events.v1.Step;
import larkspur.events.v1.StockReserved;
import larkspur.rules.v1.Verdict;
import larkspur.step.Errand;
import larkspur.step.StepRules;

/** Reserves an authorized order's goods, and gives them back if it won't be shipped. The warehouse owns the counts. */
public final class Stock implements StepRules {
    private static final Operations OPERATIONS = new Operations(Effect.RESERVATION, List.of("release"));

    @Override
    public Step step() {
        return Step.STOCK;
    }

    @Override
    public Operations operations() {
        return OPERATIONS;
    }

    @Override
    public KindCase startsOn() {
        return PAYMENT_AUTHORIZED;
    }

    @Override
    public ProviderRequest request(Event start) {
        return ProviderRequest.newBuilder()
                .setBasket(start.getPaymentAuthorized().getBasket())
                .setHoldExpiresAt(start.getPaymentAuthorized().getHoldExpiresAt())
                .build();
    }

    @Override
    public Map<KindCase, BiConsumer<Errand, Event>> followUps() {
        return Map.of(
                ORDER_CONFIRMED, (errand, _) -> errand.forget(),
                UNDELIVERABLE, (errand, _) -> errand.undo(),
                SHIPMENT_CANCELLED, (errand, _) -> errand.undo());
    }

    @Override
    public Outcome outcome(String operation, ProviderRequest request, Verdict verdict, long now) {
        return switch (operation + ": " + verdict.getResult()) {
            case "reserve: reserved" ->
                new Succeeded(Event.newBuilder()
                        .setStockReserved(StockReserved.newBuilder()
                                .setBasket(request.getBasket())
                                .setHoldExpiresAt(request.getHoldExpiresAt())));
            case "reserve: out_of_stock" -> new Rejected(Event.newBuilder().setOutOfStock(NOTHING));
            case "release: released", "release: nothing" -> new Undone();
            default -> throw StepRules.unknown(operation);
        };
    }

    @Override
    public Set<KindCase> publishes() {
        return Set.of(STOCK_RESERVED, OUT_OF_STOCK);
    }
}
