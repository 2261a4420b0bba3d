package larkspur.intake.waits;

import com.google.protobuf.ByteString;
import java.util.Optional;
import larkspur.intake.orders.Baskets;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.v1.Amendment;
import larkspur.intake.v1.Wait;

/**
 * Changes an order's quantities, adjustments or address, as part of a pass. The basket stays as it was placed, and the order keeps how it
 * differs from that. Intake {@linkplain larkspur.events.Gates starts} every later step, and gives each the amended basket.
 *
 * <p>An amendment takes effect with its pass, whose note carries all of it but the address. An order has one pending at a time, and each
 * includes those before it, so a recovery needs only the latest note. See journal/amendments.md.
 */
public final class Amendments {
    private Amendments() {}

    public static ByteString basketOf(StoredOrder order) {
        return Baskets.amended(order.basket(), order.state().waits.getAmendment());
    }

    /** The same for the steps, which have the order's own. So it is empty unless the order has been amended. */
    public static ByteString forSteps(StoredOrder order) {
        return order.state().waits.hasAmendment() ? basketOf(order) : ByteString.EMPTY;
    }

    /** The amendment that the pass of the wait in this place brings, while that awaits its note. */
    static Optional<Amendment> pendingAt(OrderState order, int place) {
        return Optional.of(order.waits.getPendingAmendment())
                .filter(pending -> order.waits.hasPendingAmendment() && pending.getPlace() == place);
    }

    /** Puts the pending amendment into effect if its wait has been passed. */
    static void follow(OrderState order) {
        Amendment pending = order.waits.getPendingAmendment();
        if (order.waits.hasPendingAmendment()
                && order.waits.getWaits(pending.getPlace()).getState() == Wait.State.PASSED) {
            order.waits = order.waits.toBuilder().clearPendingAmendment().build();
            putIntoEffect(order, pending);
        }
    }

    static void putIntoEffect(OrderState order, Amendment amendment) {
        order.waits = order.waits.toBuilder().setAmendment(amendment).build();
        order.total = amendment.getTotal();
    }
}
