package larkspur.intake.saga;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import larkspur.events.Holds;
import larkspur.events.OrderEvent.ShipmentBooked;
import larkspur.events.OrderWork;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.orders.Attempts;
import larkspur.intake.orders.Fact;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.waits.Waits;
import larkspur.spi.Message;

/** Decides what the news of a booked shipment does: it confirms the order, waits for the provider's time, or is parked. */
final class Bookings {
    /** If payment stays silent for so long, the warehouse's time must do. An outage there makes no booked order stuck. */
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private static final Fact REACHED = new Fact.Reached(Step.SHIPPING);

    private Bookings() {}

    /** A confirmation can't be taken back, so news that has waited must not make one on a hold that is gone by now. */
    static void booked(OrderWork work, ShipmentBooked booked) {
        StoredOrder order = StoredOrder.get(work.tx(), work.subject());
        if (!order.state().isUndecided()) {
            return;
        }
        Message news = Objects.requireNonNull(work.cause());
        if (Waits.holdBack(order, news, booked)) {
            return;
        }
        // Fresh news may have overtaken payment's, and news that was set aside may be older than a renewal.
        boolean trustsOrder = order.state().holdExpiresAt != 0 && (news.isRepeated() || booked.holdExpiresAt() == 0);
        long expiresAt = trustsOrder ? order.state().holdExpiresAt : booked.holdExpiresAt();
        if (expiresAt != 0
                && !order.knowsProviderTime()
                && news.deferredMillis(order.tx().elapsedMillis()) < PATIENCE.toMillis()) {
            awaitTime(order, news);
        } else if (Replays.mayRenew(order) && isTooOld(order, expiresAt)) {
            reach(order);
            Replays.renew(order, List.of(), List.of(news.setAside()));
        } else if (!Holds.hasExpired(expiresAt, order.providerMillis())) {
            OrderSaga.advance(order, new Fact.Confirmed(booked.trackingNumber(), booked.awaitsDispatch()));
        } else {
            park(order, news, expiresAt);
        }
    }

    /** A replay replaces a hold in its last hour. After a wait nobody has asked for a second hold, so the first is used for as long as it can be. */
    private static boolean isTooOld(StoredOrder order, long expiresAt) {
        return order.state().replays.mayRenew()
                ? Holds.needsRenewal(expiresAt, order.providerMillis())
                : Holds.hasExpired(Holds.latestDeadline(expiresAt), order.providerMillis());
    }

    /** The confirmation comes later, so the history gets the booking's time now. The tracking number is shown only with the confirmation. */
    private static void reach(StoredOrder order) {
        OrderSaga.advance(order, REACHED);
        Waits.showBooking(order, "", order::apply);
    }

    private static void awaitTime(StoredOrder order, Message news) {
        OrderSaga.advance(order, REACHED);
        Attempts.stopBlaming(order, Step.SHIPPING);
        order.tx().defer(news);
    }

    /** Keeps the news for a replay, which renews the hold. */
    private static void park(StoredOrder order, Message news, long expiresAt) {
        order.tx().park(news);
        order.change(state -> state.holdExpiresAt = expiresAt);
        DeadLetters.file(order, Step.DONE, Reason.HOLD_EXPIRED, Holds.EXPIRED, false);
        reach(order);
        OrderSaga.advance(order, new Fact.Stuck(Reason.HOLD_EXPIRED));
    }
}
