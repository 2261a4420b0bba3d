package larkspur.intake.waits;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import larkspur.events.OrderEvent.BookingWanted;
import larkspur.events.OrderEvent.OrderPlaced;
import larkspur.events.OrderEvent.ReservationWanted;
import larkspur.events.OrderEvent.ShipmentBooked;
import larkspur.events.v1.Step;
import larkspur.events.v1.WaitTerms;
import larkspur.intake.feed.Partitioning;
import larkspur.intake.orders.Fact;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.WaitLists;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.Pass;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Wait;
import larkspur.intake.v1.WaitList;
import larkspur.platform.Feature;
import larkspur.spi.Bytes;
import larkspur.spi.Message;
import larkspur.spi.v1.Envelope;

/**
 * Holds an order back before a step. A step that has waits before it ignores the event that usually starts it, and starts on intake's word
 * once all of them have been passed. So it still has exactly one start. Before its confirmation, intake itself sets the booking aside.
 *
 * <pre>
 * ahead ── the order arrives ──▶ open ──▶ passed | closed
 *   └────── an early pass, or the order's end ──────▲
 * </pre>
 *
 * A waiting order leaves its wait only after a provider has a note of that: of a pass, a timeout, a cancellation or the renewal of its
 * hold. So if the providers have heard nothing of it since a backup, it has only waited in every history, and a recovery need not read
 * it. See journal/waits.md.
 */
public final class Waits {
    private Waits() {}

    /** Gives a new order the waits that its basket names. It keeps the token only if payment must wait. */
    public static void begin(StoredOrder order, List<WaitTerms> terms, String paymentToken) {
        changeList(
                order,
                list -> list.addAllWaits(terms.stream()
                        .map(each -> Wait.newBuilder().setTerms(each).build())
                        .toList()));
        if (order.state().isHeldBack()) {
            changeList(order, list -> list.setPaymentToken(paymentToken));
            order.apply(new Fact.HoldFound(Hold.NONE, 0));
            proceed(order);
        }
    }

    /** Does what the order's state calls for: opens its waits, lets it go on, or closes them. It changes nothing when it is repeated. */
    public static void proceed(StoredOrder order) {
        if (!order.state().hasWaitList()) {
            return;
        }
        PaymentWaits.follow(order);
        OrderState state = order.state();
        if (state.isFinal()) {
            close(order);
        } else if (state.isUndecided() && state.isHeldBack()) {
            Step gate = state.gate();
            open(order, gate);
            if (state.status != Status.STUCK && !state.isRenewing() && !holdsBack(order.state(), gate)) {
                release(order, gate);
            }
        }
    }

    /** Sets the booking's event aside if the order must wait before its confirmation, and returns whether it must. */
    public static boolean holdBack(StoredOrder order, Message news, ShipmentBooked booked) {
        if (!order.state().awaitsRelease(Step.DONE)) {
            return false;
        }
        order.apply(new Fact.Reached(Step.SHIPPING));
        showBooking(order, booked.trackingNumber(), order::apply);
        order.change(state -> {
            state.waits = state.waits.toBuilder()
                    .setBooking(news.setAside().toByteString())
                    .build();
            state.holdExpiresAt = state.holdExpiresAt == 0 ? booked.holdExpiresAt() : state.holdExpiresAt;
        });
        proceed(order);
        return true;
    }

    /** For a booking whose order can't be confirmed yet. */
    public static void showBooking(StoredOrder order, String trackingNumber, Consumer<Fact> apply) {
        if (Feature.EARLY_BOOKINGS.isOnAt(order.tx().clusterVersion())) {
            apply.accept(new Fact.Booked(trackingNumber));
        }
    }

    /** The step at which a cancellation must enter, so that it can't overtake the last event by which intake has started one. */
    public static Step lastStarted(OrderState order) {
        for (Step step : List.of(Step.SHIPPING, Step.STOCK)) {
            if (!order.isRenewing() && order.hasWaitsBefore(step) && !order.awaitsRelease(step)) {
                return step;
            }
        }
        return Step.PAYMENT;
    }

    /** Whether a wait before the step has yet to be passed. */
    public static boolean holdsBack(OrderState order, Step gate) {
        return WaitLists.holdingBack(order, gate).findAny().isPresent();
    }

    /** What stays in the list when the order moves to another step. */
    static WaitList.Builder lastingPartOf(WaitList list) {
        return list.toBuilder()
                .clearReleasedBelow()
                .clearPaymentToken()
                .clearBooking()
                .clearMayRenew()
                .clearRenewalDueMillis()
                .clearRenewalAwaitsNote()
                .clearRenewalNote();
    }

    private static void open(StoredOrder order, Step gate) {
        change(
                order,
                wait -> WaitLists.holdsBack(wait, gate) && wait.getState() == Wait.State.AHEAD,
                wait -> wait.setState(Wait.State.OPEN)
                        .setUntil(order.tx().wallMillis() + wait.getTerms().getTimeoutMillis())
                        .setDueMillis(
                                order.tx().elapsedMillis() + wait.getTerms().getTimeoutMillis()));
    }

    private static void release(StoredOrder order, Step gate) {
        WaitList held = order.state().waits;
        order.change(state -> state.waits = lastingPartOf(held)
                .setReleasedBelow(gate.getNumber() + 1)
                .setMayRenew(gate != Step.PAYMENT)
                .build());
        OrderState state = order.state();
        ByteString amended = Amendments.forSteps(order);
        switch (gate) {
            case PAYMENT -> {
                order.apply(new Fact.Resumed(Step.PAYMENT));
                order.publish(new OrderPlaced(
                        state.total,
                        order.currency(),
                        held.getPaymentToken(),
                        Partitioning.acceptanceOf(order),
                        amended));
            }
            case STOCK ->
                order.publish(new ReservationWanted(
                        state.holdExpiresAt, state.total, order.currency(), Partitioning.acceptanceOf(order), amended));
            case SHIPPING -> order.publish(new BookingWanted(state.holdExpiresAt, amended));
            case DONE, UNRECOGNIZED -> order.tx().redeliver(Bytes.decode(Envelope.parser(), held.getBooking()));
        }
    }

    /** A pass that has no note yet has come too late. The wait whose timeout has cancelled the order says so already. */
    private static void close(StoredOrder order) {
        change(order, wait -> wait.getState() == Wait.State.AHEAD || wait.getState() == Wait.State.OPEN, wait -> {
            String by = wait.getAwaitsNote() ? "" : wait.getEnd().getBy();
            wait.setState(Wait.State.CLOSED)
                    .setAwaitsNote(false)
                    .setEnd(Pass.newBuilder().setAt(order.movedAt()).setBy(by));
        });
        changeList(
                order,
                list -> list.clearPaymentToken().clearBooking().clearMayRenew().clearPendingAmendment());
    }

    private static boolean any(StoredOrder order, Predicate<Wait> test) {
        return order.state().waits.getWaitsList().stream().anyMatch(test);
    }

    /** Changes the waits that pass the test, if there are any. */
    static void change(StoredOrder order, Predicate<Wait> test, Consumer<Wait.Builder> change) {
        if (any(order, test)) {
            WaitList.Builder list = order.state().waits.toBuilder();
            list.getWaitsBuilderList().stream()
                    .filter(wait -> test.test(wait.build()))
                    .forEach(change);
            order.change(state -> state.waits = list.build());
        }
    }

    static void changeList(StoredOrder order, UnaryOperator<WaitList.Builder> change) {
        WaitList changed = change.apply(order.state().waits.toBuilder()).build();
        if (!changed.equals(order.state().waits)) {
            order.change(state -> state.waits = changed);
        }
    }
}
