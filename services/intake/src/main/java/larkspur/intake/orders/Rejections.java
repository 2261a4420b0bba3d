package larkspur.intake.orders;

import java.util.Objects;
import larkspur.events.Ledger;
import larkspur.events.OrderEvent.PaymentDeclined;
import larkspur.events.OrderWork;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.OrderRow.Ending;
import larkspur.intake.v1.Status;
import larkspur.rules.Message;

/** Decides what the news that a provider has turned an order down does: it rejects the order, unless that had another ending before a restore. */
final class Rejections {
    /** The token of the warehouse's answer about a declined order. */
    static final long AFTER_A_DECLINE = -2;

    /** Its place among the providers that intake consults. */
    private static final int WAREHOUSE = 1;

    private Rejections() {}

    /**
     * After a cold start a whole backlog may be declined, and must not cost payment's provider a second look-up for each order. If payment
     * has just made one, only the warehouse is asked. Unless that settles it, the news comes again and takes the long way.
     */
    static void declined(OrderWork work, PaymentDeclined declined) {
        Message news = Objects.requireNonNull(work.cause());
        if (declined.neverHeld()
                && !news.isOld()
                && !news.isRepeated()
                && awaitsOnlyTheWarehouse(StoredOrder.get(work.tx(), work.subject()))) {
            work.tx().lookUpAt(WAREHOUSE, work.subject(), AFTER_A_DECLINE);
            work.tx().defer(news);
        } else {
            turnedDown(work, Step.PAYMENT, Outcome.DECLINED, Reason.PAYMENT_DECLINED);
        }
    }

    static void lookedUpAfterDecline(StoredOrder order, Ledger warehouses) {
        if (warehouses.verdicts().isEmpty() && awaitsOnlyTheWarehouse(order)) {
            reject(order, Step.PAYMENT, Outcome.DECLINED, Reason.PAYMENT_DECLINED);
        }
    }

    private static boolean awaitsOnlyTheWarehouse(StoredOrder order) {
        return order.state().isMoving() && order.state().replays == 0 && Reconciler.isBehind(order);
    }

    /**
     * The order may have been cancelled since its copy. A warehouse step has just asked both providers, unless its news has waited, but
     * payment's has not asked the warehouse. If the look-up takes too long the rejection stands, since it is true and undoes as much.
     */
    static void turnedDown(OrderWork work, Step step, Outcome outcome, Reason reason) {
        StoredOrder order = StoredOrder.get(work.tx(), work.subject());
        Ending found = order.state().foundEnding;
        if (order.state().isFinal()) {
            return;
        }
        Message news = Objects.requireNonNull(work.cause());
        boolean unchecked = work.reconcile() && (step == Step.PAYMENT || news.isOld() || news.isRepeated());
        if (unchecked && Reconciler.isBehind(order) && Reconciler.mayWait(order, news)) {
            Reconciler.awaitLookUp(order, news, step);
        } else if (found == Ending.ENDED_CANCELLED) {
            calledOff(order, false);
        } else if (step == Step.PAYMENT && (order.state().replays > 0 || found == Ending.RENEWAL_DECLINED)) {
            declinedInReplay(order);
        } else {
            reject(order, step, outcome, reason);
        }
    }

    /** The providers show that the order has ended. */
    static void calledOff(StoredOrder order, boolean declined) {
        if (order.state().isFinal()) {
            return;
        }
        order.change(state -> {
            state.reconciled = true;
            // Only a replay can have tried the card again.
            if (declined && state.status == Status.STUCK) {
                History.add(state, state.step, Outcome.REPLAYED, order.age());
                state.replays++;
            }
        });
        if (declined) {
            declinedInReplay(order);
        } else {
            Interventions.cancel(order);
        }
    }

    /**
     * A renewal's decline leaves goods to be released and perhaps a booking to be undone. Any decline in a replay also leaves its mark at
     * the warehouse, since a backup may have the order as stuck, and an operator may cancel that while payment is down.
     */
    private static void declinedInReplay(StoredOrder order) {
        Interventions.callOff(order, state -> {
            History.add(state, Step.PAYMENT, Outcome.DECLINED, order.age());
            state.status = Status.REJECTED;
            state.reason = Reason.PAYMENT_DECLINED;
            state.hold = Hold.NONE;
        });
    }

    private static void reject(StoredOrder order, Step step, Outcome outcome, Reason reason) {
        order.change(state -> {
            History.stepEnded(state, step, outcome, order.age());
            state.status = Status.REJECTED;
            state.reason = reason;
            if (step == Step.PAYMENT) {
                state.hold = Hold.NONE;
            }
        });
    }
}
