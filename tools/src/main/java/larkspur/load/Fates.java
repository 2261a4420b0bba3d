package larkspur.load;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.OpenOrder;
import larkspur.load.v1.SeenOrder;

/**
 * Accounts for accepted orders. One counts as settled only if an answer showed it final. Any thread may call it.
 *
 * @param onFinal gets each order once, as the first such answer showed it
 * @param onLeft gets each order that was still open at its shopper's last look
 */
record Fates(RunClock clock, BiConsumer<OpenOrder, SeenOrder> onFinal, Consumer<OpenOrder> onLeft) {
    private static final long MOST_SKEW_MICROS = 1_000_000;

    /** It was accepted between being due and being answered. By as much as its node says otherwise, their clocks differ. */
    static OpenOrder.Builder accepted(long dueMicros, Exchange answer) {
        SeenOrder order = answer.getOrders(0);
        long skew = order.getAcceptedMicros()
                - Math.clamp(order.getAcceptedMicros(), dueMicros, answer.getAnsweredMicros());
        boolean old = answer.getReplayed() && skew < -MOST_SKEW_MICROS;
        return OpenOrder.newBuilder()
                .setCustomer(answer.getCustomer())
                .setId(order.getId())
                .setDueMicros(dueMicros)
                .setSkewMicros(old ? 0 : skew)
                .setOld(old);
    }

    /** Returns true if it shows this order final. */
    boolean see(OpenOrder.Builder order, SeenOrder seen, Meter meter) {
        if (!seen.getId().equals(order.getId())) {
            return false;
        }
        order.setStatus(seen.getStatus().intern());
        if (!OrderJson.isFinal(seen)) {
            return false;
        }
        // A restore may have lost the time of the ending.
        long finalMicros = seen.getFinalMicros() == 0 ? clock.micros() : seen.getFinalMicros() - order.getSkewMicros();
        meter.settled(Math.min(finalMicros, clock.micros()), seen.getStatus());
        onFinal.accept(order.build(), seen);
        return true;
    }

    void leave(OpenOrder order) {
        onLeft.accept(order);
    }
}
