package larkspur.intake.orders;

import java.util.List;
import java.util.Objects;
import larkspur.events.Holds;
import larkspur.events.OrderEvent.OrderConfirmed;
import larkspur.events.OrderEvent.ShipmentBooked;
import larkspur.events.OrderWork;
import larkspur.events.PackedBasket;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.Status;
import larkspur.rules.Message;

/** Decides what the news of a booked shipment does: it confirms the order, waits for a look-up, or is parked. */
final class Bookings {
    private Bookings() {}

    /** A confirmation can't be taken back, so news that has waited must not make one on a hold that is gone by now. */
    static void booked(OrderWork work, ShipmentBooked booked) {
        StoredOrder order = StoredOrder.get(work.tx(), work.subject());
        if (order.state().isFinal()) {
            return;
        }
        Message news = Objects.requireNonNull(work.cause());
        // Fresh news may have overtaken payment's, and news that was set aside may be older than a renewal or a
        // look-up.
        boolean setAside = news.isOld() || news.isRepeated();
        long expiresAt =
                setAside && order.state().holdExpiresAt != 0 ? order.state().holdExpiresAt : booked.holdExpiresAt();
        // If payment stays silent, the warehouse's time must do. An outage there makes no booked order stuck.
        boolean awaitsTime = expiresAt != 0 && !order.knowsProviderTime() && Reconciler.mayWait(order, news);
        if ((setAside && Reconciler.isBehind(order)) || awaitsTime) {
            Reconciler.awaitLookUp(order, news, Step.SHIPPING);
        } else if (Reconciler.wasConfirmed(order)) {
            // It was confirmed in time. If its hold has ended since, its capture says so.
            confirm(order, booked);
        } else if (Replays.mayRenew(order, expiresAt == Holds.GONE) && needsRenewal(order, expiresAt)) {
            order.change(state -> Progress.reach(order, state, Step.SHIPPING));
            Replays.renew(order, List.of(), List.of(news.setAsideIn(order.tx().incarnation())));
        } else if (!Holds.hasExpired(expiresAt, order.providerMillis())) {
            confirm(order, booked);
        } else {
            order.change(state -> state.holdExpiresAt = expiresAt);
            Progress.parkNews(order, news, Step.SHIPPING, Holds.reasonToPark(expiresAt), Holds.errorToPark(expiresAt));
            if (expiresAt == Holds.GONE) {
                // Now that it is stuck, a look-up may end it.
                Reconciler.doubt(order);
            }
        }
    }

    /** A live hold is the one that a replay at payment has made. Payment's news, which says so, may have been overtaken. */
    private static boolean needsRenewal(StoredOrder order, long expiresAt) {
        return History.wasLastReplayedAt(order.state(), Step.PAYMENT)
                ? Holds.hasExpired(expiresAt, order.providerMillis())
                : Holds.needsRenewal(expiresAt, order.providerMillis());
    }

    private static void confirm(StoredOrder order, ShipmentBooked booked) {
        // Once it has been looked up, only its being open kept it from saying what became of its capture.
        boolean behind = Reconciler.isBehind(order);
        order.change(state -> {
            History.stepEnded(state, Step.SHIPPING, Outcome.BOOKED, order.age());
            state.status = Status.CONFIRMED;
            state.reason = Reason.NO_REASON;
            state.charge = Charge.CHARGING;
            state.unverified &= behind;
            state.trackingNumber = booked.trackingNumber();
        });
        order.publish(new OrderConfirmed(
                order.state().total, PackedBasket.currency(order.subject().body())));
    }
}
