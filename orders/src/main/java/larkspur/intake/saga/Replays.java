package larkspur.intake.saga;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import larkspur.events.CallRequest;
import larkspur.events.Events;
import larkspur.events.Holds;
import larkspur.events.OrderEvent.HoldRenewed;
import larkspur.events.OrderEvent.Replayed;
import larkspur.events.OrderEvent.Replayed.Scope;
import larkspur.events.OrderEvent.ShipmentBooked;
import larkspur.events.PackedBasket;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.changes.Refunds;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.orders.Fact;
import larkspur.intake.orders.History;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.Renewal;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.OrderRow.Letter;
import larkspur.intake.v1.Status;
import larkspur.intake.waits.Amendments;
import larkspur.intake.waits.PaymentWaits;
import larkspur.spi.Bytes;
import larkspur.spi.v1.Envelope;

/**
 * Takes up all that an order has parked. If it would go on to reserve, book or confirm on a hold that is running out, payment
 * first renews that, and the rest of the replay waits in the order's state. A replay that finds out only later renews it then.
 */
public final class Replays {
    private Replays() {}

    /** @param paymentToken a new one with which to authorize a failed capture again, or "" */
    static void replay(StoredOrder order, String paymentToken) {
        if (order.state().trouble.letters().isEmpty()) {
            return;
        }
        boolean stuck = order.state().status == Status.STUCK;
        Map<Step, Letter> letters = new EnumMap<>(Step.class);
        order.state().trouble.letters().forEach(letter -> letters.put(letter.getStep(), letter));
        List<Envelope> own = new ArrayList<>();
        if (letters.remove(Step.DONE) != null) {
            for (Envelope event : order.tx().takeParked(order.subject().key())) {
                // Handed to intake again, news that a step has parked would only call for a second replay.
                OrderSaga.letterIn(order, event)
                        .ifPresentOrElse(
                                letter -> letters.merge(
                                        letter.getStep(), letter, (filed, _) -> filed.getForward() ? filed : letter),
                                () -> own.add(event));
            }
        }
        // Payment could not handle the dismissal, which stands: the money may have been collected by other means.
        boolean dismissAgain = order.state().trouble.dismissed() && letters.remove(Step.PAYMENT) != null;
        boolean dispatchAgain =
                letters.values().stream().anyMatch(letter -> Dispatches.isRefusal(order.state(), letter));
        boolean mayRenew = stuck && !order.state().isRenewing();
        boolean renew = mayRenew && needsRenewal(order, letters.values(), own);
        DeadLetters.removeAll(order);
        OrderSaga.advance(order, new Fact.Replayed(mayRenew, letters.containsKey(Step.PAYMENT)));
        if (renew) {
            letters.remove(Step.PAYMENT);
            renew(order, List.copyOf(letters.values()), own);
            return;
        }
        for (Letter letter : letters.values()) {
            if (stuck && letter.getForward()) {
                OrderSaga.advance(order, new Fact.Resumed(letter.getStep()));
            }
            if (letter.getStep() == Step.PAYMENT) {
                OrderSaga.advance(order, new Fact.CaptureResumed());
            }
        }
        if (stuck && PaymentWaits.reopen(order)) {
            letters.remove(Step.PAYMENT);
        }
        own.forEach(order.tx()::redeliver);
        Refunds.replay(order);
        if (dispatchAgain) {
            Dispatches.askAgain(order);
        }
        if (dismissAgain) {
            announce(order, Step.PAYMENT, Scope.DISMISS, false);
        }
        if (!paymentToken.isEmpty() && letters.remove(Step.PAYMENT) != null) {
            CallRequest authorization = CallRequest.toPay(
                            order.state().total,
                            PackedBasket.currency(order.subject().body()),
                            paymentToken)
                    .amendedTo(Amendments.forSteps(order));
            order.publish(
                    new Replayed(Step.PAYMENT, Scope.FOLLOW_UPS, OptionalLong.empty(), Optional.of(authorization)));
        }
        for (Letter letter : letters.values()) {
            Scope resuming =
                    letter.getStep() == Step.PAYMENT && order.state().isRenewing() ? Scope.RENEW_HOLD : Scope.RESUME;
            announce(order, letter.getStep(), stuck && letter.getForward() ? resuming : Scope.FOLLOW_UPS, false);
        }
    }

    /**
     * Whether a capture that found no hold is replayed without an operator. That happens once, and only if the hold's time was up. One that
     * went earlier was taken away by somebody, who may not want the card charged. After any other replay of the capture, an operator may
     * have given a new card, whose token a restore has lost since.
     */
    static boolean mayPayUnasked(StoredOrder order) {
        OrderState state = order.state();
        // A read that finds the hold expired makes it unknown, and a confirmed order then forgets the expiry.
        boolean expired = state.hold == Hold.UNKNOWN
                || (order.hasHeardTime()
                        && Holds.hasExpired(Holds.latestDeadline(state.holdExpiresAt), order.providerMillis()));
        return expired
                && state.charge == Charge.CHARGING
                && !state.trouble.hasParkedWork()
                && !state.holdReplaced
                && !History.has(state, Outcome.CAPTURE_FAILED);
    }

    /** The charge never reads failed meanwhile, or the shop might collect the money by other means too. */
    static void payUnasked(StoredOrder order) {
        order.change(state -> state.holdReplaced = true);
        OrderSaga.advance(order, new Fact.HoldFound(Hold.UNKNOWN, 0));
        OrderSaga.advance(order, new Fact.Replayed(false, true));
        announce(order, Step.PAYMENT, Scope.FOLLOW_UPS, false);
    }

    /** Whether a step that finds the hold at its end gets a new one. */
    static boolean mayRenew(StoredOrder order) {
        OrderState state = order.state();
        return (state.replays.mayRenew() || (state.waits.getMayRenew() && state.isUndecided()))
                && !state.trouble.hasParkedWork();
    }

    /** Renews the hold in the course of a replay, and then takes up these steps' parked work and these events of intake's. */
    public static void renew(StoredOrder order, List<Letter> parked, List<Envelope> own) {
        OrderSaga.advance(
                order,
                new Fact.RenewalBegan(new Renewal(
                        parked, own.stream().map(Envelope::toByteString).toList())));
        announce(order, Step.PAYMENT, Scope.RENEW_HOLD, false);
    }

    static void renewed(StoredOrder order, HoldRenewed hold) {
        Renewal renewal = order.state().replays.renewal();
        // A hold that was found captured is kept, and its adapter need not name it again.
        String reference = hold.reference().isEmpty() ? order.state().paymentReference : hold.reference();
        OrderSaga.advance(order, new Fact.HoldRenewed(hold.holdExpiresAt(), reference));
        if (renewal != null && order.state().isUndecided()) {
            renewal.events().forEach(event -> order.tx().redeliver(Bytes.decode(Envelope.parser(), event)));
            for (Letter letter : renewal.steps()) {
                announce(order, letter.getStep(), letter.getForward() ? Scope.RESUME : Scope.FOLLOW_UPS, true);
            }
        }
    }

    private static boolean needsRenewal(StoredOrder order, Collection<Letter> letters, List<Envelope> own) {
        List<Letter> onHold = letters.stream()
                .filter(letter -> letter.getForward() && letter.getStep() != Step.PAYMENT)
                .toList();
        if (onHold.isEmpty()
                && own.stream().noneMatch(event -> event.getType() == Events.typeOf(ShipmentBooked.class))) {
            return false;
        }
        // A step's news may have overtaken payment's, which names the expiry.
        if (onHold.stream().anyMatch(letter -> letter.getReason() == Reason.HOLD_EXPIRED)) {
            return true;
        }
        // The step waits for the time before it calls, and has the hold renewed then.
        if (!order.knowsProviderTime()) {
            return false;
        }
        long expiresAt = order.state().holdExpiresAt;
        long now = order.providerMillis();
        // A call in doubt may yet execute, so a hold that is still good stands until the booking is known.
        boolean inDoubt = !onHold.isEmpty() && !order.state().trouble.parkedClean();
        return inDoubt ? Holds.hasExpired(expiresAt, now) : Holds.needsRenewal(expiresAt, now);
    }

    private static void announce(StoredOrder order, Step step, Scope scope, boolean renewed) {
        OrderState state = order.state();
        boolean knowsExpiry = step != Step.PAYMENT && (renewed || state.holdExpiresAt != 0);
        ByteString amended = scope == Scope.RENEW_HOLD ? Amendments.forSteps(order) : ByteString.EMPTY;
        order.publish(new Replayed(
                step,
                scope,
                knowsExpiry ? OptionalLong.of(state.holdExpiresAt) : OptionalLong.empty(),
                Optional.empty(),
                amended.isEmpty() ? 0 : state.total,
                amended));
    }
}
