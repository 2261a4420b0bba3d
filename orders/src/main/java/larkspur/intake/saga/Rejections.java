package larkspur.intake.saga;

import larkspur.events.OrderEvent.PaymentDeclined;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.changes.Wishes;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.orders.History;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.Status;

/** Rejects an order that a provider has turned down. */
public final class Rejections {
    private Rejections() {}

    static void declined(StoredOrder order, PaymentDeclined decline) {
        if (!order.state().isUndecided()) {
            return;
        }
        // A renewal's decline leaves goods to be released, and perhaps a booking to be undone.
        boolean inReplay = order.state().replays.count() > 0;
        order.change(state -> {
            if (inReplay) {
                DeadLetters.removeAll(order, state);
            }
            History.add(state, Step.PAYMENT, Outcome.DECLINED, order.age());
            reject(state, Reason.PAYMENT_DECLINED);
            state.paymentReference = decline.reference();
            state.declineCode = decline.code();
        });
        if (inReplay) {
            Wishes.undoEveryStep(order, false);
        }
    }

    /** The earlier steps hear the same news, and undo their work. */
    static void turnedDown(StoredOrder order, Step step, Outcome outcome, Reason reason) {
        if (order.state().isUndecided()) {
            order.change(state -> {
                History.stepEnded(state, step, outcome, order.age());
                reject(state, reason);
            });
        }
    }

    /** No step has anything to undo. */
    public static void soldOutBeforeHold(StoredOrder order, OrderState state) {
        History.add(state, Step.STOCK, Outcome.OUT_OF_STOCK, order.age());
        reject(state, Reason.OUT_OF_STOCK);
        state.hold = Hold.NONE;
    }

    /** Any other order that is sold out comes to have no hold only by the release of one. */
    public static boolean wasSoldOutBeforeHold(OrderState order) {
        return order.reason == Reason.OUT_OF_STOCK
                && order.hold == Hold.NONE
                && !History.has(order, Outcome.HOLD_RELEASED);
    }

    private static void reject(OrderState order, Reason reason) {
        order.status = Status.REJECTED;
        order.reason = reason;
        if (reason == Reason.PAYMENT_DECLINED) {
            order.hold = Hold.NONE;
        }
    }
}
