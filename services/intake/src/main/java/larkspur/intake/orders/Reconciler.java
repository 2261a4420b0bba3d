package larkspur.intake.orders;

import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import larkspur.events.Effect;
import larkspur.events.Holds;
import larkspur.events.Ledger;
import larkspur.events.OrderEvent.Replayed;
import larkspur.events.OrderWork;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.DeadLetterFilter;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.OrderRow.Ending;
import larkspur.intake.v1.ReconcileSweep;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Verb;
import larkspur.rules.Bytes;
import larkspur.rules.Caller;
import larkspur.rules.Message;
import larkspur.rules.Service;
import larkspur.rules.Transaction;

/**
 * Keeps an order from claiming more than intake knows after a cold start, when its state may be an old copy. Such an order reads
 * as unknown, and takes no operator's command, until the providers have been asked about it. Either provider alone can show that
 * it is uncharged, which is enough for a replay. A cancellation also needs it shown that the order can't have had another ending.
 *
 * <p>An order that is moving catches up by itself, since each step looks it up before calling. So it is looked up here only if
 * somebody reads it. One that waits for an operator is looked up anyway, as it may have been replayed or cancelled since the copy.
 */
public final class Reconciler {

    /** With ten steps a second, a shard does about as many look-ups as it has calls in a sale. */
    private static final int LETTERS_AT_A_TIME = 128;

    /** Long enough for a partial look-up to be answered too. */
    private static final long SWEEP_PATIENCE_MILLIS = 3000;

    private Reconciler() {}

    /** Whether it is open, and may have been confirmed and charged at a time that intake has forgotten. */
    public static boolean doubtsCharge(StoredOrder order) {
        return isBehind(order)
                && !order.state().isFinal()
                && order.state().unchargedIn != order.tx().incarnation();
    }

    /** Whether its reader had better wait a moment, for its look-up or for the steps to catch up with that. */
    static boolean mayHaveEnded(StoredOrder order) {
        return doubtsCharge(order) || isCatchingUp(order);
    }

    /**
     * Whether no answer is better than its status: it is known to have ended, or it is stuck and may have been charged. One that
     * is only moving is shown, since its owner waits for it through an outage.
     */
    static boolean withholds(StoredOrder order) {
        OrderState state = order.state();
        if (hasEndedByOneProvider(order) || order.lacksVersion()) {
            return true;
        }
        return state.status == Status.STUCK
                ? shownCharge(state) == Charge.CHARGE_UNKNOWN
                : wasConfirmed(order) || (state.isMoving() && state.foundEnding == Ending.ENDED_CANCELLED);
    }

    private static boolean hasEndedByOneProvider(StoredOrder order) {
        return isBehind(order) && order.state().foundEnding == Ending.SEEN_AT_ONE_PROVIDER;
    }

    /** Whether it is open, and its look-up has shown a capture to have been sent. */
    static boolean wasConfirmed(StoredOrder order) {
        return !order.state().isFinal() && !isBehind(order) && order.state().unverified;
    }

    /** Whether it is on its way to an ending that its look-up has shown. One that needed an operator after that may need one again. */
    private static boolean isCatchingUp(StoredOrder order) {
        OrderState state = order.state();
        return state.isMoving()
                && !state.isRenewing()
                && !isBehind(order)
                && (state.unverified
                        || (state.foundEnding != Ending.NO_ENDING
                                && state.replayAskedIn != order.tx().incarnation()));
    }

    /**
     * A step has given up before it could look the order up. An order that has ended must not get stuck, so that news waits for
     * intake's own look-up, and the step is set going again if that shows an ending. Returns whether either was done.
     */
    static boolean keepsFromSticking(StoredOrder order, OrderWork work, Step step) {
        OrderState state = order.state();
        Message news = Objects.requireNonNull(work.cause());
        if (!state.isMoving() || state.isRenewing()) {
            return false;
        }
        boolean hinted = hasEndedByOneProvider(order) || (isBehind(order) && state.mayHaveBeenRejected());
        if ((doubtsCharge(order) || hinted) && mayWait(order, news)) {
            check(order);
            order.tx().defer(news);
            return true;
        }
        if (isCatchingUp(order)) {
            order.publish(new Replayed(step, Replayed.Scope.RESUME, OptionalLong.empty()));
            return true;
        }
        return false;
    }

    /** Returns whether an operator's command must wait for the order's look-up, which is then under way. */
    public static boolean holdsUp(Verb verb, StoredOrder order) {
        if (order.state().letters.isEmpty() || !check(order)) {
            return false;
        }
        OrderState state = order.state();
        if (verb == Verb.CANCEL && !state.isFinal()) {
            // If it was stuck in its copy, only a replay can have ended it. Both providers have a trace of a rejection,
            // but only the warehouse can tell that a hold led to no booking.
            return doubtsCharge(order) || state.nextTry() == 0 || state.foundEnding != Ending.NO_ENDING;
        }
        // A replay's steps look the order up themselves.
        return state.isFinal() ? verb != Verb.REPLAY : doubtsCharge(order) || hasEndedByOneProvider(order);
    }

    /** Returns whether the order is behind, in which case it now says so and is being looked up. */
    public static boolean check(StoredOrder order) {
        if (!isBehind(order)) {
            return false;
        }
        if (!order.state().unverified || order.state().changedIn != order.tx().incarnation()) {
            order.change(state -> state.unverified = true);
        }
        // A final order that needs no operator waits only for its capture or void, whose answer settles all.
        if (!order.state().isFinal() || !order.state().letters.isEmpty()) {
            order.tx().lookUp(order.subject(), order.state().version);
        }
        return true;
    }

    /**
     * Old news may have been overtaken, as when intake failed on it after the copy and the order was cancelled. So it puts its order
     * behind again, even if that has been looked up since the restore.
     */
    public static void heed(Transaction tx, Message event) {
        if (event.isOld() && !event.subject().key().isEmpty()) {
            doubt(StoredOrder.get(tx, event.subject()));
        }
    }

    /** Has the order looked up again before it claims anything, or takes a command. */
    static void doubt(StoredOrder order) {
        if (!isBehind(order) && !order.state().isFinished()) {
            order.change(state -> state.incarnation = 0);
            checkUntilAnswered(order);
        }
    }

    /** For an order that may have just got a dead letter. A look-up may be lost, and the sweep asks again. */
    static void checkUntilAnswered(StoredOrder order) {
        if (check(order) && !order.state().letters.isEmpty()) {
            Tables.RECONCILE_SWEEP.set(
                    order.tx(),
                    Tables.RECONCILE_SWEEP.get(order.tx()).toBuilder()
                            .setAgain(true)
                            .build());
        }
    }

    static Hold shownHold(OrderState state) {
        return state.holdUntimed || (state.unverified && !state.isSettled()) ? Hold.UNKNOWN : state.hold;
    }

    static Charge shownCharge(OrderState state) {
        boolean doubted = state.isFinal() ? state.charge == Charge.FAILED : !state.isKnownUncharged();
        return state.unverified && doubted ? Charge.CHARGE_UNKNOWN : state.charge;
    }

    /** Takes the look-ups of orders with dead letters a little further. */
    public static void sweep(Transaction tx) {
        ReconcileSweep sweep = Tables.RECONCILE_SWEEP.get(tx);
        if (sweep.getIncarnation() != tx.incarnation() || (sweep.getDone() && sweep.getAgain())) {
            sweep = ReconcileSweep.newBuilder().setIncarnation(tx.incarnation()).build();
        }
        if (sweep.getDone()) {
            return;
        }
        ReconcileSweep.Builder next = sweep.toBuilder();
        List<DeadLetters.Filed> letters =
                DeadLetters.find(tx, DeadLetterFilter.getDefaultInstance(), sweep.getCursor(), LETTERS_AT_A_TIME);
        // A look-up may be lost, so the cursor waits for an order's answer. If none comes, another pass asks again.
        boolean impatient =
                sweep.getWaitingSince() != 0 && tx.elapsedMillis() - sweep.getWaitingSince() >= SWEEP_PATIENCE_MILLIS;
        boolean passing = true;
        for (DeadLetters.Filed letter : letters) {
            if (check(StoredOrder.get(tx, letter.order()))) {
                passing &= impatient;
                next.setAgain(next.getAgain() || impatient);
            }
            if (passing) {
                next.setCursor(Bytes.next(letter.key()));
            }
        }
        if (passing || !next.getCursor().equals(sweep.getCursor())) {
            next.clearWaitingSince();
        } else if (sweep.getWaitingSince() == 0) {
            next.setWaitingSince(tx.elapsedMillis());
        }
        next.setDone(passing && letters.size() < LETTERS_AT_A_TIME);
        if (!next.build().equals(Tables.RECONCILE_SWEEP.get(tx))) {
            Tables.RECONCILE_SWEEP.set(tx, next.build());
        }
    }

    /** Takes the providers' answer to a look-up that was asked for when the order had the given version. */
    public static void lookedUp(StoredOrder order, long version, Ledger shown) {
        if (version == Rejections.AFTER_A_DECLINE) {
            Rejections.lookedUpAfterDecline(order, shown);
            return;
        }
        if (version == Service.ONE_PROVIDER) {
            // A capture follows a booking. So whichever provider this is, it would show one of the two.
            if (doubtsCharge(order)
                    && !shown.wasConfirmed()
                    && shown.made(Effect.BOOKING).isEmpty()) {
                order.change(state -> {
                    state.unchargedIn = order.tx().incarnation();
                    state.foundEnding = endingHintedAt(shown);
                });
                check(order);
                voidIfUnbooked(order);
            }
            return;
        }
        // If the order has changed meanwhile, the verdicts may be older than its state.
        if (!isBehind(order) || order.state().version != version) {
            check(order);
            return;
        }
        boolean stuck = order.state().status == Status.STUCK;
        ForgottenWork forgotten = new ForgottenWork(order.state(), shown, order.providerMillis());
        Ledger ledger = stuck ? forgotten.withoutUnheardDeclines() : shown;
        Ending ending = endingIn(stuck ? forgotten.withDeclinesThatMayBeHeard() : shown);
        boolean voidIsNews = forgotten.showsVoid();
        boolean replayed = order.state().isFinal()
                ? order.state().charge != Charge.CHARGED && ledger.capture().isPresent()
                : stuck && forgotten.showsReplay();
        order.change(state -> {
            // Only a confirmed order may say what became of its capture, and this one is not confirmed here yet.
            state.unverified = !state.isFinal() && ledger.wasConfirmed();
            state.incarnation = order.tx().incarnation();
            state.unchargedIn = ledger.wasConfirmed() ? 0 : order.tx().incarnation();
            if (stuck && state.hold == Hold.NONE && ledger.hasUnreversedHold()) {
                state.hold = Hold.UNKNOWN;
            }
            state.foundEnding = ending;
            state.reconciled |= !ledger.verdicts().isEmpty();
            if (!state.isFinal() && state.step != Step.PAYMENT) {
                // The hold of an order that has been called off is as good as voided.
                state.holdExpiresAt = ledger.isCalledOff() ? Holds.GONE : ledger.holdExpiresAt();
            } else if (state.isFinal() && ledger.undone(Effect.HOLD).isPresent()) {
                state.holdExpiresAt = Holds.GONE;
            }
        });
        if (stuck && ledger.isCalledOff()) {
            Rejections.calledOff(order, ledger.isCalledOffByDecline());
        } else if (replayed) {
            Replays.retrace(order);
        } else if (stuck && voidIsNews) {
            warnOfVoid(order);
        } else {
            voidIfOwed(order);
        }
    }

    /** One provider is enough to show that no booking rests on a hold. */
    static void voidIfUnbooked(StoredOrder order) {
        if (order.state().unchargedIn == order.tx().incarnation() && order.state().foundEnding == Ending.NO_ENDING) {
            voidIfOwed(order);
        }
    }

    /** Payment voids an authorization that it gave up before its look-up only at intake's word. */
    private static void voidIfOwed(StoredOrder order) {
        OrderState state = order.state();
        if (state.status == Status.STUCK
                && state.step == Step.PAYMENT
                && state.reason == Reason.PAYMENT_UNAVAILABLE
                && state.hold != Hold.NONE
                && state.nextTry() == 0) {
            order.publish(new Replayed(Step.PAYMENT, Replayed.Scope.FOLLOW_UPS, OptionalLong.empty()));
        }
    }

    private static Ending endingHintedAt(Ledger oneProvider) {
        if (oneProvider.showsAnEnding()) {
            return Ending.SEEN_AT_ONE_PROVIDER;
        }
        if (oneProvider.hintsAtAnEnding()) {
            return Ending.STEP_REJECTED;
        }
        return oneProvider.made(Effect.HOLD).isPresent() ? Ending.SHIPMENT_BOOKED : Ending.NO_ENDING;
    }

    private static Ending endingIn(Ledger ledger) {
        if (ledger.isCalledOff()) {
            return ledger.isCalledOffByDecline() ? Ending.RENEWAL_DECLINED : Ending.ENDED_CANCELLED;
        }
        if (ledger.made(Effect.BOOKING).isPresent()) {
            return Ending.SHIPMENT_BOOKED;
        }
        if (ledger.isRejected(Effect.HOLD)) {
            return Ending.CARD_DECLINED;
        }
        return ledger.isTurnedDown() ? Ending.STEP_REJECTED : Ending.NO_ENDING;
    }

    /**
     * Sets news that would end the order aside until the order has been looked up, and parks it if that takes too long.
     *
     * @param step the one whose news it is
     */
    static void awaitLookUp(StoredOrder order, Message news, Step step) {
        if (!mayWait(order, news)) {
            Progress.parkNews(
                    order,
                    news,
                    step,
                    Reason.PROCESSING_ERROR,
                    "after a restart, the providers gave no usable answer to its look-up");
            return;
        }
        if (order.state().step.getNumber() < step.getNumber()) {
            order.change(state -> Progress.reach(order, state, step));
        }
        Attempts.stopBlaming(order, step);
        if (!check(order)) {
            // Its answer tells this node the provider's time.
            order.tx().lookUp(order.subject(), order.state().version);
        }
        order.tx().defer(news);
    }

    static boolean mayWait(StoredOrder order, Message news) {
        return news.deferredMillis(order.tx().elapsedMillis()) < Caller.LOOK_UP_PATIENCE.toMillis();
    }

    static boolean isBehind(StoredOrder order) {
        return order.state().incarnation != order.tx().incarnation()
                && !order.state().isFinished();
    }

    /** Its dead letter must not go on blaming an outage, which would have it replayed with all the others. */
    private static void warnOfVoid(StoredOrder order) {
        List<OrderRow.Letter> letters = order.state().letters;
        order.change(state -> {
            DeadLetters.removeAll(order, state);
            letters.forEach(letter -> DeadLetters.file(
                    order, state, letter.getStep(), Reason.PROCESSING_ERROR, Holds.FOUND_VOIDED, letter.getForward()));
            state.reason = Reason.PROCESSING_ERROR;
            state.warnedOfVoid = true;
        });
    }
}
