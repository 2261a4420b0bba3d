package larkspur.simulation;

import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;

/** Shoppers who cancel their orders, at any moment from the first call to long after the last. */
final class SecondThoughts {
    private static final int MOST_RESENDS = 3;

    private final Loop loop;
    private final Clients clients;
    private final BooleanSupplier shopping;
    private final Dice dice;
    private final double cancellingShare;

    SecondThoughts(Plan plan, Loop loop, Clients clients, BooleanSupplier shopping) {
        this.loop = loop;
        this.clients = clients;
        this.shopping = shopping;
        this.dice = new Dice(new SplittableRandom(
                Objects.hash(plan.orders(), plan.customers(), plan.storm(), plan.callTimeout(), plan.backlogLimit())));
        this.cancellingShare = plan.orders() == 0 ? 0 : dice.oneOf(0.0, 0.1, 0.4);
    }

    void about(SeenOrder order) {
        if (dice.chance(cancellingShare)) {
            cancel(order, 0);
        }
    }

    private void cancel(SeenOrder order, int resends) {
        later(() -> clients.cancel(order, answered -> {
            if ((answered.getHttpStatus() != 202 || dice.chance(0.2)) && resends < MOST_RESENDS) {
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
