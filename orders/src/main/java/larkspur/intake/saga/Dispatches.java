package larkspur.intake.saga;

import java.util.Optional;
import larkspur.events.OrderEvent.DispatchAnswered;
import larkspur.events.OrderEvent.DispatchWanted;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.orders.History;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.recovery.Ledger;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.OrderRow.Letter;
import larkspur.intake.v1.Status;
import larkspur.spi.v1.Verdict;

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

    /** Call it once, when the order is charged, or is confirmed and free. */
    static void askIfOwed(StoredOrder order) {
        if (order.state().owesDispatch()) {
            order.publish(new DispatchWanted(0));
        }
    }

    static void answered(StoredOrder order, DispatchAnswered answer) {
        order.changeVisibly(state -> {
            if (answer.dispatched()) {
                leave(state, answer.trackingNumber());
            } else {
                // An order has one letter for each step, and only this one makes a replay ask again.
                DeadLetters.removeIf(order, state, letter -> letter.getStep() == Step.SHIPPING);
                DeadLetters.file(order, state, Step.SHIPPING, Reason.PROVIDER_REFUSED, NO_BOOKING, false);
            }
        });
    }

    /** Whether the letter stands for a refused dispatch. Shipping itself keeps nothing of that. */
    static boolean isRefusal(OrderState order, Letter letter) {
        return order.owesDispatch()
                && letter.getStep() == Step.SHIPPING
                && letter.getReason() == Reason.PROVIDER_REFUSED;
    }

    /** The refused key has a verdict for good. Each refusal raises the order's version, which therefore names keys that are new. */
    static void askAgain(StoredOrder order) {
        order.publish(new DispatchWanted(order.state().version));
    }

    /** Recovery has dropped any call and any letter, so a dispatch that is still owed begins anew. */
    public static void recover(StoredOrder order, Ledger ledger) {
        Optional<Verdict> dispatch = ledger.dispatch();
        boolean confirmed = order.status() == Status.CONFIRMED;
        if (!confirmed && !order.state().awaitsDispatch) {
            return;
        }
        boolean givenUp = confirmed && ledger.dismissedSteps().contains(Step.SHIPPING);
        order.change(state -> {
            state.awaitsDispatch = confirmed && !givenUp && (state.awaitsDispatch || ledger.bookingAwaitedDispatch());
            dispatch.ifPresent(verdict -> leave(state, verdict.getReceipt()));
            if (givenUp && !History.has(state, Step.SHIPPING, Outcome.DISMISSED)) {
                History.add(state, Step.SHIPPING, Outcome.DISMISSED, order.age());
            }
        });
        askIfOwed(order);
    }

    private static void leave(OrderState state, String trackingNumber) {
        state.awaitsDispatch = false;
        if (state.trackingNumber.isEmpty()) {
            state.trackingNumber = trackingNumber;
        }
    }
}
