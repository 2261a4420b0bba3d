package larkspur.intake.saga;

import com.google.protobuf.ByteString;
import larkspur.events.OrderEvent.DispatchAnswered;
import larkspur.events.OrderEvent.DispatchWanted;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.orders.Fact;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Versions;
import larkspur.intake.v1.OrderRow.Letter;
import larkspur.intake.waits.Amendments;

/**
 * Booked goods wait at the warehouse until the order is paid for, so that none leave on a hold that may yet fail.
 *
 * <pre>
 * awaiting ── charged, or free ──▶ owed ──▶ dispatched
 *                                  │  ▲
 *                       no booking ▼  │ replay
 *                                 refused ── dismissal ──▶ given up
 * </pre>
 *
 * An owed dispatch has exactly one event or call under way. An order whose capture is dismissed is never charged, so it stays awaiting.
 */
public final class Dispatches {
    private static final String NO_BOOKING = "the order is paid for, and the warehouse has no booking to dispatch";

    private Dispatches() {}

    static void answered(StoredOrder order, DispatchAnswered answer) {
        if (answer.dispatched()) {
            OrderSaga.advance(order, new Fact.Dispatched(answer.trackingNumber()));
        } else {
            // An order has one letter for each step, and only this one makes a replay ask again.
            DeadLetters.removeIf(order, letter -> letter.getStep() == Step.SHIPPING);
            DeadLetters.file(order, Step.SHIPPING, Reason.PROVIDER_REFUSED, NO_BOOKING, false);
            order.change(state -> state.version++);
        }
    }

    /** Whether the letter stands for a refused dispatch. Shipping itself keeps nothing of that. */
    static boolean isRefusal(OrderState order, Letter letter) {
        return order.owesDispatch()
                && letter.getStep() == Step.SHIPPING
                && letter.getReason() == Reason.PROVIDER_REFUSED;
    }

    /** The refused key has a verdict for good. Each refusal raises the order's version, which therefore names keys that are new. */
    static void askAgain(StoredOrder order) {
        ask(order, order.state().version);
    }

    /** An adapter that was restored may have had the only copy of the booking. So after a recovery or a refusal, the dispatch repeats it. */
    static void ask(StoredOrder order, long round) {
        boolean withBooking = round != 0 || Versions.timelineOf(order.state().version) != 0;
        order.publish(
                new DispatchWanted(round, withBooking, withBooking ? Amendments.forSteps(order) : ByteString.EMPTY));
    }
}
