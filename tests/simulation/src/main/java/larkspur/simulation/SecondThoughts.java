package larkspur.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;

/** Shoppers who cancel their orders, want their money back, get parcels or have themselves erased, at any moment from the first call to long after the last. */
final class SecondThoughts {
    private static final int MOST_RESENDS = 3;

    private final Loop loop;
    private final Clients clients;
    private final BooleanSupplier shopping;
    private final Dice dice;
    private final double cancellingShare;
    private final double refundingShare;
    private final double shippingShare;
    private final double erasingShare;
    private final List<Exchange.Builder> repeatable = new ArrayList<>();
    private Consumer<Exchange.Builder> extension = _ -> {};

    SecondThoughts(Plan plan, Loop loop, Clients clients, BooleanSupplier shopping) {
        this.loop = loop;
        this.clients = clients;
        this.shopping = shopping;
        this.dice = new Dice(new SplittableRandom(
                Objects.hash(plan.orders(), plan.customers(), plan.storm(), plan.callTimeout(), plan.backlogLimit())));
        this.cancellingShare = plan.orders() == 0 ? 0 : dice.oneOf(0.0, 0.1, 0.4);
        this.refundingShare = plan.orders() == 0 ? 0 : dice.oneOf(0.0, 0.2, 0.7);
        this.shippingShare = plan.orders() == 0 ? 0 : dice.oneOf(0.0, 0.3);
        this.erasingShare = plan.orders() == 0 ? 0 : dice.oneOf(0.0, 0.3);
    }

    void extendChanges(Consumer<Exchange.Builder> extension) {
        this.extension = extension;
    }

    void about(SeenOrder order) {
        if (dice.chance(cancellingShare)) {
            cancel(order, 0);
        }
        if (dice.chance(refundingShare)) {
            for (int key = dice.between(1, 3); key > 0; key--) {
                long amount = dice.chance(0.3) ? 0 : 1 + order.getTotal() * dice.below(70) / 100;
                begin(Clients.refunding(order, "refund-" + key, amount));
            }
        }
        if (dice.chance(shippingShare)) {
            for (int key = dice.between(1, 3); key > 0; key--) {
                begin(Clients.shipping(order, "parcel-" + key));
            }
        }
        if (dice.chance(erasingShare)) {
            begin(Clients.erasing(order.getCustomer()));
        }
    }

    /** Within this time they ask for half of their refunds, parcels and erasures again. */
    void comeBack(Duration time) {
        for (Exchange.Builder request : repeatable) {
            if (dice.chance(0.5)) {
                loop.schedule(dice.upTo(time), () -> send(request, 0));
            }
        }
    }

    private void begin(Exchange.Builder request) {
        extension.accept(request);
        repeatable.add(request);
        send(request, 0);
    }

    private void send(Exchange.Builder request, int resends) {
        loop.schedule(
                dice.upTo(Duration.ofSeconds(3)),
                () -> later(() -> clients.shop(request, answered -> {
                    if (asksAgain(answered, resends)) {
                        send(request, resends + 1);
                    }
                })));
    }

    private boolean asksAgain(Exchange answered, int resends) {
        return resends < MOST_RESENDS && (answered.getHttpStatus() != 202 || dice.chance(0.2));
    }

    private void cancel(SeenOrder order, int resends) {
        later(() -> clients.cancel(order, answered -> {
            if (asksAgain(answered, resends)) {
                cancel(order, resends + 1);
            }
        }));
    }

    private void later(Runnable request) {
        loop.schedule(dice.millis(0.1, 5000), () -> {
            if (shopping.getAsBoolean()) {
                request.run();
            }
        });
    }
}
