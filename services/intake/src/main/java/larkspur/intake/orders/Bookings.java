package larkspur.intake.orders;

import java.time.Duration;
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
import larkspur.rules.Caller;
import larkspur.rules.Message;

/** Decides what the news of a booked shipment does: it confirms the order, waits for a look-up, or is parked. */
final class Bookings {
    /** An event is deferred for between half a second and a second. */
    private static final Duration MEAN_DEFERRAL = Duration.ofMillis(750);

    static final long MOST_DEFERRALS = Caller.LOOK_UP_PATIENCE.dividedBy(MEAN_DEFERRAL);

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
        long expiresAt = setAside ? order.state().holdExpiresAt : booked.holdExpiresAt();
        if (setAside && Reconciler.isBehind(order)) {
            awaitLookUp(order, news);
        } else if (Replays.mayRenew(order, expiresAt == Holds.GONE)
                && Holds.needsRenewal(expiresAt, work.tx().providerMillis())) {
            order.change(state -> Progress.reach(order, state, Step.SHIPPING));
            Replays.renew(order, List.of(), List.of(news.setAsideIn(order.tx().incarnation())));
        } else if (!Holds.hasExpired(expiresAt, work.tx().providerMillis())) {
            confirm(order, booked);
        } else {
            order.change(state -> state.holdExpiresAt = expiresAt);
            parkBooking(order, news, Holds.reasonToPark(expiresAt), Holds.errorToPark(expiresAt));
            if (expiresAt == Holds.GONE) {
                // Now that it is stuck, a look-up may end it.
                Reconciler.doubt(order);
            }
        }
    }

    private static void awaitLookUp(StoredOrder order, Message news) {
        if (news.envelope().getDeferrals() >= MOST_DEFERRALS) {
            parkBooking(
                    order,
                    news,
                    Reason.PROCESSING_ERROR,
                    "after a restart of its shard, the providers gave no usable answer to its look-up");
            return;
        }
        if (order.state().step != Step.SHIPPING) {
            order.change(state -> Progress.reach(order, state, Step.SHIPPING));
        }
        Reconciler.check(order);
        order.tx().defer(news);
    }

    private static void parkBooking(StoredOrder order, Message news, Reason reason, String error) {
        order.tx().park(news);
        order.change(state -> {
            DeadLetters.file(order, state, Step.DONE, reason, error, false);
            Progress.reach(order, state, Step.SHIPPING);
            Progress.stick(order, state, reason);
        });
        Reconciler.checkUntilAnswered(order);
    }

    private static void confirm(StoredOrder order, ShipmentBooked booked) {
        order.change(state -> {
            History.stepEnded(state, Step.SHIPPING, Outcome.BOOKED, order.age());
            state.status = Status.CONFIRMED;
            state.reason = Reason.NO_REASON;
            state.charge = Charge.CHARGING;
            state.trackingNumber = booked.trackingNumber();
        });
        order.publish(new OrderConfirmed(
                order.state().total, PackedBasket.currency(order.subject().body())));
    }
}
