package larkspur.intake.recovery;

import static java.util.function.Predicate.not;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import larkspur.events.Acceptance;
import larkspur.events.CardKeys;
import larkspur.events.Decision;
import larkspur.events.Effect;
import larkspur.events.Holds;
import larkspur.events.OrderEvent.OrderRecovered;
import larkspur.events.PackedBasket;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.events.v1.StepPlan.Action;
import larkspur.intake.changes.ErasureNotes;
import larkspur.intake.changes.Refunds;
import larkspur.intake.changes.ShipmentNotes;
import larkspur.intake.changes.Shipments;
import larkspur.intake.changes.Wishes;
import larkspur.intake.feed.Partitioning;
import larkspur.intake.feed.Sequences;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.orders.Attempts;
import larkspur.intake.orders.Fact;
import larkspur.intake.orders.History;
import larkspur.intake.orders.Lifecycle;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Versions;
import larkspur.intake.orders.Wish;
import larkspur.intake.saga.OrderSaga;
import larkspur.intake.saga.StockChecks;
import larkspur.intake.storefront.Claims;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.OrderRow.Letter;
import larkspur.intake.v1.RecoveryNote;
import larkspur.intake.v1.Status;
import larkspur.intake.waits.Amendments;
import larkspur.intake.waits.Cards;
import larkspur.intake.waits.RecoveredCheckouts;
import larkspur.intake.waits.RecoveredWaits;
import larkspur.intake.waits.Waits;
import larkspur.platform.Feature;
import larkspur.spi.Transaction;
import larkspur.spi.v1.Verdict;

/**
 * Recovers one order. It turns the providers' records into the {@link Fact}s that the order has missed, and then tells the steps what
 * the resulting state still needs. Undos and notes go on by themselves. Anything that leads to a charge is parked, as {@link Restored}
 * explains.
 */
final class RecoveredOrder {
    private static final String CAPTURE_IN_DOUBT = "capture has no known outcome, and the adapter's log may say why";

    private final StoredOrder order;
    private final Ledger ledger;
    private final RecoveryNote note;
    private final OrderState stored;
    private final StepPlans plans;
    private final boolean upgrade;

    RecoveredOrder(StoredOrder order, Ledger ledger, RecoveryNote note) {
        this.order = order;
        this.ledger = ledger;
        this.note = note;
        this.stored = order.state().clone();
        this.plans = new StepPlans(ledger);
        this.upgrade = isUpgrade(order.tx());
    }

    /** Whether the shard only takes over the open orders of a release before fences. That loses no history, so they go on. */
    private static boolean isUpgrade(Transaction tx) {
        return Versions.range(tx) == 0;
    }

    /** For an order that waits for an operator, and that the providers have heard nothing new of. It may have been replayed all the same. */
    static void keepParked(StoredOrder order) {
        if (!order.state().isSettled()) {
            raiseNumbers(order);
            if (!isUpgrade(order.tx())) {
                Restored.markHistory(order);
                order.announceIfStuck();
            }
        }
    }

    /** For a waiting order that the providers have heard nothing new of, and that may have read stuck all the same. */
    static void parkWaiting(StoredOrder order) {
        raiseNumbers(order);
        Reason reason = Restored.reason(order.tx());
        DeadLetters.file(order, Step.DONE, reason, Restored.ERROR, false);
        order.apply(new Fact.Stuck(reason));
        Restored.markHistory(order);
    }

    /** Raises the order's version and its feed's numbers above any that the lost history can have shown. */
    static void raiseNumbers(StoredOrder order) {
        int timeline = order.tx().timeline();
        order.change(state -> {
            state.version = Versions.raised(state.version, timeline);
            state.feedEvents = state.feedEvents == 0 ? 0 : Sequences.jump(state.feedEvents, timeline);
        });
    }

    /** Returns whether the order must be cancelled, and nobody had asked for that yet. */
    boolean recover() {
        // Even a settled order may have been settled by a write that the lost history dropped, and then made again
        // otherwise.
        raiseNumbers(order);
        order.tx().takeParked(order.subject().key());
        Acceptance.timeIn(ledger.calls()).ifPresent(order::learnAcceptedAt);
        order.change(state -> {
            state.paymentReference = paymentReference();
            // Each hold after the first took a replay.
            state.replays = state.replays
                    .atLeast(ledger.holdsMade() - 1)
                    .withoutRenewal()
                    .withMayRenew(false);
        });

        Cards.recover(order, ledger.cardsTried());
        RecoveredCheckouts.reset(order);
        if (!stored.isFinal()) {
            RecoveredWaits.takePasses(order, ledger);
        }
        Ruling.endingOf(stored, ledger)
                .filter(ending -> ending.status() != stored.status)
                .ifPresent(this::endUnlessShopperMayGoOn);
        boolean toCancel = !order.state().isFinal()
                && !(Ruling.canGoOn(
                                stored, PackedBasket.hasLines(order.subject().body()), note, ledger)
                        && RecoveredWaits.canGoOn(order, ledger));
        if (order.status() == Status.CONFIRMED) {
            recoverCapture();
            keepReplayedCards();
        } else if (order.state().isFinal()) {
            undo();
        } else if (toCancel) {
            awaitCancellation();
        } else {
            keepOpen();
        }
        if (!upgrade && (toCancel || !hasOnlyWaited())) {
            Restored.markHistory(order);
            if (stored.status == Status.STUCK) {
                order.announceIfStuck();
            }
        }
        if (order.status() == Status.CONFIRMED) {
            recoverDispatch();
        }
        if (order.state().isFinal()) {
            ledger.made(Effect.BOOKING).ifPresent(booking -> Claims.recover(order, booking.getMemo()));
        }
        announce();
        RecoveredWaits.resume(order);

        boolean unasked = toCancel && !order.awaitsNote();
        if (unasked) {
            Wishes.make(order, new Wish(Decision.CANCELLED, List.of(), Restored.reasonToCancel(order.tx())));
        } else if (order.awaitsNote()) {
            Wishes.ask(order);
        }
        Refunds.recover(order, ledger.refunds());
        Shipments.recover(order, ShipmentNotes.shipmentsIn(ledger.calls()));
        if (ledger.hasNote(Decision.ERASED)) {
            ErasureNotes.recover(order);
        }
        return unasked;
    }

    /** Another card may have followed the latest authorization that has a verdict. Its hold's reference must then not be taken for an older one. */
    private String paymentReference() {
        return ledger.latestAuthorization()
                .map(latest -> Effect.HOLD.isMadeIn(latest) || !CardKeys.wasFollowed(latest, ledger.calls())
                        ? latest.getReceipt()
                        : stored.hasBeenAuthorized() || stored.isFinal() ? stored.paymentReference : "")
                .orElse(stored.paymentReference);
    }

    private void endUnlessShopperMayGoOn(Fact.Ending ending) {
        if (ending instanceof Fact.Declined(String reference, String code)
                && RecoveredCheckouts.mayGetAnotherCard(order, ledger)) {
            RecoveredCheckouts.awaitCardAfterReplay(order, ledger, reference, code);
        } else {
            end(ending);
        }
    }

    private void end(Fact.Ending ending) {
        if (stored.isFinal()) {
            order.apply(new Fact.Reopened());
            RecoveredWaits.takePasses(order, ledger);
        }
        dropLettersAndWish();
        reach(furthestStep());
        if (ending instanceof Fact.SoldOut || ending instanceof Fact.OutOfStock) {
            StockChecks.noteShortLines(order, ledger.shortLines());
        }
        order.applyUndated(ending);
    }

    /** The furthest that any history can have shown. Each effect counts, even one that has been undone, since its answer may have come. */
    private Step furthestStep() {
        boolean waived = stored.free && !Waits.holdsBack(order.state(), Step.PAYMENT);
        Step unreserved = ledger.holdsMade() > 0 || waived ? Step.STOCK : Step.PAYMENT;
        Step shown = ledger.made(Effect.RESERVATION).isPresent() ? Step.SHIPPING : unreserved;
        return stored.isFinal() || shown.getNumber() > stored.step.getNumber() ? shown : stored.step;
    }

    /** Takes the open order through the steps that it has missed. */
    private void reach(Step step) {
        if (step != Step.PAYMENT && !stored.free && !History.has(order.state(), Outcome.AUTHORIZED)) {
            order.applyUndated(new Fact.Authorized(holdExpiresAt(), order.state().paymentReference));
        }
        if (step == Step.SHIPPING && !History.has(order.state(), Outcome.RESERVED)) {
            order.applyUndated(new Fact.Reserved());
        }
        order.apply(new Fact.Reached(step));
    }

    private void recoverCapture() {
        if (stored.free || ledger.isPaid() || stored.charge == Charge.CHARGED) {
            dropLettersAndWish();
            order.applyUndated(new Fact.Captured());
        } else if (stored.trouble.dismissed() || ledger.hasNote(Decision.DISMISSED)) {
            dropLettersAndWish();
            order.applyUndated(new Fact.CaptureFailed());
            order.applyUndated(
                    new Fact.Dismissed(order.state().trouble.dismissed() ? List.of() : List.of(Step.PAYMENT)));
        } else if (hasCaptureFailed() && ledger.openCalls().isEmpty()) {
            order.applyUndated(new Fact.CaptureFailed());
            DeadLetters.removeIf(order, letter -> letter.getStep() != Step.PAYMENT || stored.charge != Charge.FAILED);
            parkCapture(Reason.PROVIDER_REFUSED, Holds.LAPSED);
        } else {
            awaitCapture();
        }
    }

    /** The keys of those replays may be lost, so their repeats are known by their cards. */
    private void keepReplayedCards() {
        List<String> cards = ledger.replayedCards();
        if (!cards.isEmpty()
                && !stored.erased
                && Feature.RECORDED_OUTCOMES.isOnAt(order.tx().clusterVersion())) {
            order.change(state -> state.waits = state.waits.toBuilder()
                    .clearReplayedCards()
                    .addAllReplayedCards(cards)
                    .build());
        }
    }

    /** An operator may have answered a failure with a new card that the restore has lost, so such an order is left out of the bulk replay. */
    private boolean hasCaptureFailed() {
        return stored.hasCaptureFailed() || ledger.hasLapsedCapture() || ledger.wasHoldReplaced();
    }

    private void awaitCapture() {
        // A dismissal of a capture that an earlier recovery has parked stands, and its note is asked for again.
        if (!stored.wishes(Decision.DISMISSED) || !ledger.openCalls().isEmpty()) {
            dropLettersAndWish();
        }
        order.apply(new Fact.CaptureResumed());
        findHold(false);
        if (upgrade) {
            plans.onLatest(Effect.HOLD, Action.CAPTURE);
        } else if (ledger.openCalls().isEmpty()) {
            reasonLeftStuck().ifPresent(reason -> DeadLetters.fileCaptureOfStuckOrder(order, reason, Restored.ERROR));
            parkCapture(Restored.reason(order.tx()), Restored.ERROR);
        } else {
            // A capture that may yet execute can be neither dismissed nor given another card.
            parkCapture(Reason.PROCESSING_ERROR, CAPTURE_IN_DOUBT);
        }
    }

    /**
     * A stuck order is confirmed if a lost replay could have done that without a call. Unless a call shows such a replay, its letter keeps
     * its reason, and so stays out of the bulk replay.
     */
    private Optional<Reason> reasonLeftStuck() {
        if (stored.status == Status.STUCK) {
            return Optional.of(stored.reason).filter(_ -> !note.getWentOn() && !ledger.wasCaptureAsked());
        }
        return stored.trouble.letters().stream()
                .filter(letter -> letter.getOfStuckOrder() && !ledger.wasCaptureAsked())
                .map(Letter::getReason)
                .findFirst();
    }

    /** A letter that payment has already stays. */
    private void parkCapture(Reason reason, String error) {
        DeadLetters.file(order, Step.PAYMENT, reason, error, false);
        plans.onLatest(Effect.HOLD, Action.PARK_CAPTURE);
    }

    private void recoverDispatch() {
        boolean givenUp = ledger.dismissedSteps().contains(Step.SHIPPING);
        if (givenUp && !History.has(order.state(), Step.SHIPPING, Outcome.DISMISSED)) {
            order.applyUndated(new Fact.Dismissed(List.of(Step.SHIPPING)));
        }
        // The order was booked before it was confirmed, so the warehouse's adapter has lost any booking that it doesn't
        // show.
        boolean bookingIsLost = stored.status != Status.CONFIRMED
                && ledger.made(Effect.BOOKING).isEmpty()
                && Feature.DISPATCH.isOnAt(order.tx().clusterVersion());
        if (!givenUp && ledger.dispatch().isEmpty() && (ledger.bookingAwaitedDispatch() || bookingIsLost)) {
            order.change(state -> state.awaitsDispatch = true);
        }
        ledger.dispatch().ifPresent(verdict -> order.apply(new Fact.Dispatched(verdict.getReceipt())));
    }

    /** Money and goods are released only once no booking exists, so while one stands the earlier steps wait for shipping's word. */
    private void undo() {
        OrderState ended = order.state();
        Wish wish = ended.trouble.wish();
        List<Step> shown = Stream.of(Step.PAYMENT, Step.STOCK, Step.SHIPPING)
                .filter(step -> History.has(ended, step, Outcome.DISMISSED)
                        || (step == Step.PAYMENT && ended.trouble.dismissed()))
                .toList();
        List<Step> lost =
                ledger.dismissedSteps().stream().filter(not(shown::contains)).toList();
        // A dismissal that has no note yet stands too, and its note is asked for again.
        List<Step> wished = wish == null
                ? List.of()
                : wish.steps().stream().filter(not(lost::contains)).toList();
        Stream.of(shown, lost, wished).forEach(plans::dismiss);
        // An adapter that was restored denies a hold that stands, and finds it only when it is asked for the void.
        boolean holdIsDenied =
                ledger.holdsMade() == 0 && stored.hold != Hold.NONE && History.has(stored, Outcome.AUTHORIZED);
        if (holdIsDenied) {
            plans.assumeMade(Effect.HOLD);
        }
        plans.undoAtWarehouse();
        plans.undoAfterBooking(Effect.HOLD);

        DeadLetters.removeIf(order, letter -> !wished.contains(letter.getStep()));
        order.change(state -> state.trouble = wished.isEmpty()
                ? state.trouble.withoutWish()
                : state.trouble.withWish(new Wish(Decision.DISMISSED, wished)));
        boolean released = ledger.isHoldReleased() && !holdIsDenied;
        if (released || !ended.trouble.dismissed()) {
            findHold(released);
        }
        order.applyUndated(new Fact.Dismissed(lost));
    }

    private void awaitCancellation() {
        Stream.of(Effect.values()).forEach(plans::keep);
        reachOpen(furthestStep());
        // Until the cancellation has its note, an order that has read stuck must not read pending again.
        if (!upgrade) {
            order.apply(new Fact.Stuck(Restored.reason(order.tx())));
        }
    }

    private void keepOpen() {
        Step due = upgrade && stored.status == Status.STUCK ? stored.step : furthestStep();
        Stream.of(Effect.values())
                .limit(due.getNumber())
                .filter(made -> made != Effect.HOLD || !stored.free)
                .forEach(made -> plans.onLatest(made, Action.KEEP));
        reachOpen(due);
        RecoveredWaits.findPlace(order, ledger);
        if (order.state().isHeldBack()) {
            keepWaiting();
        } else if (upgrade && stored.isMoving()) {
            DeadLetters.removeAll(order);
            // An order that has been failing at this step says why until its next call is answered.
            Attempts.begin(order, due == stored.step ? stored.reason : Reason.NO_REASON);
            plans.call(Effect.of(due));
        } else {
            park(due);
        }
    }

    private boolean hasOnlyWaited() {
        return !note.getMayHaveBeenParked() && RecoveredWaits.hasOnlyWaited(stored, order.state(), ledger);
    }

    /** The step that waits has not begun, so the letter is intake's own. The waits run on while the order is parked. */
    private void keepWaiting() {
        if (order.state().gate() == Step.DONE) {
            plans.onLatest(Effect.BOOKING, Action.KEEP);
        }
        DeadLetters.removeAll(order);
        if (!hasOnlyWaited()) {
            boolean wasLeftStuck = stored.status == Status.STUCK && !note.getWentOn();
            Reason reason = wasLeftStuck ? stored.reason : Restored.reason(order.tx());
            DeadLetters.file(order, Step.DONE, reason, Restored.ERROR, false);
            order.change(state -> state.reason = reason);
            order.apply(new Fact.Stuck(reason));
        }
    }

    private void reachOpen(Step step) {
        reach(step);
        if (step != Step.PAYMENT || ledger.openChallenge().isPresent()) {
            findHold(ledger.holdsMade() > 0 && ledger.isHoldReleased());
        }
    }

    /**
     * An order that was stuck already keeps its reason, and so stays out of the bulk replay, unless a lost replay has taken it further. It
     * can also reach the next step with no replay, if the call that it gave up in doubt had executed.
     */
    private void park(Step due) {
        DeadLetters.removeIf(order, letter -> letter.getStep() != due || !letter.getForward());
        boolean wasLeftStuck = stored.status == Status.STUCK && (due == stored.step || !note.getWentOn());
        Reason reason = order.state().trouble.letters().stream()
                .map(Letter::getReason)
                .findFirst()
                .orElse(wasLeftStuck ? stored.reason : Restored.reason(order.tx()));
        boolean clean =
                ledger.openCalls().isEmpty() && ledger.live(Effect.of(due)).isEmpty();
        DeadLetters.file(order, due, reason, Restored.ERROR, true);
        order.change(state -> state.reason = reason);
        if (due == Step.PAYMENT && clean && ledger.holdsMade() > 0) {
            order.applyUndated(new Fact.HoldReleased());
        }
        order.apply(new Fact.Parked(due, reason, clean));
        if (due == Step.PAYMENT && !clean) {
            order.apply(new Fact.HoldFound(Hold.UNKNOWN, stored.holdExpiresAt));
        }
        plans.park(Effect.of(due));
    }

    private void findHold(boolean released) {
        if (released && stored.hold != Hold.NONE && ledger.holdsMade() > 0) {
            order.applyUndated(new Fact.HoldReleased());
        }
        boolean live = ledger.standing(Effect.HOLD).isPresent()
                && !(order.knowsProviderTime() && Holds.hasExpired(holdExpiresAt(), order.providerMillis()));
        order.apply(new Fact.HoldFound(released ? Hold.NONE : live ? Hold.HELD : Hold.UNKNOWN, holdExpiresAt()));
    }

    private long holdExpiresAt() {
        return ledger.holdsMade() == 0
                ? stored.holdExpiresAt
                : ledger.standing(Effect.HOLD).map(Verdict::getExpiresAt).orElse(Holds.GONE);
    }

    /** The providers' records have overruled any wish, or carried it out. What a dead letter had parked is tried again. */
    private void dropLettersAndWish() {
        DeadLetters.removeAll(order);
        order.change(state -> state.trouble = state.trouble.withoutWish());
    }

    /** Payment needs the token that a wait had kept from it, unless the order still waits there. */
    private String paymentToken() {
        boolean wasWithheld = !stored.waits.getPaymentToken().isEmpty();
        boolean isWithheld = order.state().isHeldBack() && order.state().gate() == Step.PAYMENT;
        return wasWithheld && !isWithheld ? stored.waits.getPaymentToken() : note.getPaymentToken();
    }

    private void announce() {
        OrderState state = order.state();
        order.publish(new OrderRecovered(plans.outcome(order.tx())
                .setTotal(state.total)
                .setCurrency(order.currency())
                .setKeyDigest(Partitioning.acceptanceOf(order))
                .setPaymentToken(StockChecks.takeToken(order.tx(), order.ref()).orElse(paymentToken()))
                .setNewPaymentToken(note.getNewPaymentToken())
                .setHoldExpiresAt(holdExpiresAt())
                .setFree(state.free)
                .setAmended(Amendments.forSteps(order))
                .addAllNewCards(CardKeys.namesIn(ledger.calls()))
                .build()));
        // Recovery has dropped any dispatch, so one that is owed begins anew. The plans leave the steps nothing to do
        // on a new ending, but a service that has been added may act on it.
        boolean isNews = state.status != stored.status && state.status != Status.REJECTED;
        OrderSaga.ask(order, Lifecycle.owed(state) & (isNews ? ~0 : Lifecycle.DISPATCH), null);
    }
}
