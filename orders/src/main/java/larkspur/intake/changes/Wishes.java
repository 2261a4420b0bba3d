package larkspur.intake.changes;

import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import larkspur.events.Decision;
import larkspur.events.OrderEvent.Replayed;
import larkspur.events.v1.Step;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.orders.Fact;
import larkspur.intake.orders.HistoryEntries;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.Refusals;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Wish;
import larkspur.intake.saga.OrderSaga;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderRow.Letter;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Verb;
import larkspur.intake.waits.Passes;

/**
 * Carries a decision out in two steps, so that no restore can forget one that anybody was told of. It is first committed as a wish,
 * which readers see as a pending change. The steps then have their providers take a note of it, and the first answer makes it take effect.
 *
 * <p>A note may be on its way, so a wish is never withdrawn. While it waits the order is not replayed, and one that is to be cancelled
 * can't end in any other way.
 */
public final class Wishes {
    private Wishes() {}

    public static void make(StoredOrder order, Decision decision) {
        List<Step> steps = decision == Decision.DISMISSED
                ? order.state().trouble.letters().stream()
                        .filter(DeadLetters::isDismissible)
                        .map(Letter::getStep)
                        .toList()
                : List.of();
        make(order, new Wish(decision, steps));
    }

    public static void make(StoredOrder order, Wish wish) {
        order.change(state -> {
            state.trouble = state.trouble.withWish(wish);
            state.replays = state.replays.withMayRenew(false);
        });
        ask(order);
    }

    /** Whether a request that has no wish left did what it asked. Recovery drops a wish that the providers' records overrule. */
    public static boolean tookEffect(Verb verb, Order order) {
        return switch (verb) {
            case CANCEL -> order.getStatus() == Status.CANCELLED;
            case DISMISS ->
                order.getHistoryList().stream().anyMatch(entry -> HistoryEntries.outcomeOf(entry) == Outcome.DISMISSED);
            case REPLAY, STOP, ERASE, REFUND, SHIP, PASS, RECOVER, UNRECOGNIZED -> true;
        };
    }

    /** The answer to such a request. */
    public static Reply.Builder outcome(Verb verb, Order order) {
        return tookEffect(verb, order)
                ? Reply.newBuilder().setOrder(order)
                : Refusals.of(verb == Verb.CANCEL ? Refusal.NOT_CANCELLABLE : Refusal.NOT_DISMISSIBLE);
    }

    /** Asks for the notes of the order's wish. */
    public static void ask(StoredOrder order) {
        Wish wish = wishOf(order);
        Notes.ask(
                order,
                wish.decision(),
                Notes.about(order)
                        .setNumber(order.state().version)
                        .setMayBeBooked(mayBeBooked(order.state()))
                        .addAllSteps(wish.steps())
                        .setReason(wish.reason())
                        .setLatePasses(Passes.overtaken(order)));
    }

    /** The request is asked again when the order changes, for as long as it may wait. */
    public static Reply.Builder awaitNote(StoredOrder order) {
        order.awaitChange();
        return Refusals.of(Refusal.NOT_NOTED);
    }

    public static void carryOut(StoredOrder order) {
        Wish wish = wishOf(order);
        switch (wish.decision()) {
            case CANCELLED -> OrderSaga.advance(order, new Fact.Cancelled(wish.reason()));
            case DISMISSED -> dismiss(order, wish.steps());
            case REFUND, SHIPMENT, ERASED, PASSED, RENEWAL, STUCK ->
                throw new IllegalStateException(wish.decision().word() + " is no wish of the whole order");
        }
    }

    /**
     * News that intake has parked may be any distance ahead of the order's own step, though not past a wait. So may news that is on its way,
     * and shipping allows for that itself.
     */
    private static boolean mayBeBooked(OrderState order) {
        return order.step.getNumber() >= Step.SHIPPING_VALUE
                || (!order.isHeldBack()
                        && order.trouble.letters().stream().anyMatch(letter -> letter.getStep() == Step.DONE));
    }

    private static void dismiss(StoredOrder order, List<Step> steps) {
        order.change(state -> state.trouble = state.trouble.withoutWish());
        DeadLetters.removeIf(order, letter -> steps.contains(letter.getStep()));
        OrderSaga.advance(order, new Fact.Dismissed(steps));
        for (Step step : steps) {
            // To shipping a dismissal means that the booking is gone, and it would have a confirmed order's stock
            // released.
            boolean ofDispatch = step == Step.SHIPPING && order.status() == Status.CONFIRMED;
            order.publish(new Replayed(
                    step, ofDispatch ? Replayed.Scope.FOLLOW_UPS : Replayed.Scope.DISMISS, OptionalLong.empty()));
        }
    }

    private static Wish wishOf(StoredOrder order) {
        return Objects.requireNonNull(order.state().trouble.wish(), "the order has no wish");
    }
}
