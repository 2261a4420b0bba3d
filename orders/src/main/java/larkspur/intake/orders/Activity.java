package larkspur.intake.orders;

import java.util.List;
import java.util.stream.Stream;
import larkspur.events.v1.Step;
import larkspur.intake.v1.Wait;

/** What an order is doing. Its reason, its attempts, its tally and its timers all go by this, and none reads the flags behind it. */
public sealed interface Activity {
    /**
     * A step is at work on it, or is about to be.
     *
     * @param step the one whose provider it needs, which is payment while its hold is renewed
     * @param booked it has been booked, and has had to wait before its confirmation
     */
    record Calling(Step step, boolean booked) implements Activity {
        /** By step, so that an order without waits makes no object. */
        private static final List<Calling> USUAL = Stream.of(Step.PAYMENT, Step.STOCK, Step.SHIPPING, Step.DONE)
                .map(step -> new Calling(step, false))
                .toList();
    }

    /** It has yet to leave a wait, and only a note keeps it there: that of a pass, a cancellation or a renewal. */
    record AwaitingNote(Step firstAsked) implements Activity {}

    /** Payment has been asked how the shopper's challenge stands, for the given time. */
    record AwaitingChallenge(int question) implements Activity {}

    /**
     * Somebody has yet to pass one of its waits.
     *
     * @param awaitsNote the pass of another wait has no note yet
     */
    record Waiting(boolean awaitsNote) implements Activity {}

    /** It needs an operator. */
    record Parked() implements Activity {
        private static final Parked PARKED = new Parked();
    }

    /** It is final, though its capture or its undoing may be under way. */
    record Done() implements Activity {
        private static final Done DONE = new Done();
    }

    static Activity of(OrderState order) {
        if (!order.isUnderWay()) {
            return order.isFinal() ? Done.DONE : Parked.PARKED;
        }
        if (!order.awaitsShopper() && (order.isRenewing() || !order.isHeldBack())) {
            Step step = order.isRenewing() ? Step.PAYMENT : order.step;
            return order.waits.getBooking().isEmpty() ? Calling.USUAL.get(step.getNumber()) : new Calling(step, true);
        }
        if (order.trouble.wish() != null || order.waits.getRenewalAwaitsNote()) {
            return new AwaitingNote(order.free ? Step.SHIPPING : Step.PAYMENT);
        }
        if (order.waits.getPayment().getAsking()) {
            return new AwaitingChallenge(order.waits.getPayment().getQuestions());
        }
        List<Wait> holding = WaitLists.holdingBack(order, order.gate()).toList();
        if (!order.awaitsShopper() && !holding.isEmpty() && holding.stream().allMatch(Wait::getAwaitsNote)) {
            return new AwaitingNote(WaitLists.firstToNotePass(order, order.gate()));
        }
        return new Waiting(order.waits.getWaitsList().stream().anyMatch(Wait::getAwaitsNote));
    }
}
