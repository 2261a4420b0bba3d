package larkspur.intake.recovery;

import static java.util.function.Predicate.not;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.events.Acceptance;
import larkspur.events.Decision;
import larkspur.events.Effect;
import larkspur.events.Holds;
import larkspur.events.OrderEvent.OrderCancelled;
import larkspur.events.OrderEvent.OrderConfirmed;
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
import larkspur.intake.feed.Sequences;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.orders.Attempts;
import larkspur.intake.orders.History;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Wish;
import larkspur.intake.saga.Dispatches;
import larkspur.intake.saga.Progress;
import larkspur.intake.saga.Rejections;
import larkspur.intake.saga.StockChecks;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.OrderRow.Letter;
import larkspur.intake.v1.RecoveryNote;
import larkspur.intake.v1.Status;
import larkspur.spi.Transaction;
import larkspur.spi.v1.Verdict;

/**
 * Brings one order's state in line with its {@link Ruling}, and tells the steps what is left to do. Undos and notes go on by themselves.
 * Anything that leads to a charge is parked, as {@link Restored} explains.
 */
final class RecoveredOrder {
    /** By step. */
    private static final List<Effect> EFFECTS = List.of(Effect.values());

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
            order.changeUnseen(state -> raiseNumbers(state, order.tx().timeline()));
            if (!isUpgrade(order.tx())) {
                Restored.markHistory(order);
                order.announceIfStuck();
            }
        }
    }

    /** Raises the order's version and its feed's numbers above any that the lost history can have shown. */
    static void raiseNumbers(OrderState state, int timeline) {
        state.version = Versions.raised(state.version, timeline);
        state.feedEvents = state.feedEvents == 0 ? 0 : Sequences.jump(state.feedEvents, timeline);
    }

    void apply(Ruling ruling) {
        // Even a settled order may have been settled by a write that the lost history dropped, and then made again
        // otherwise.
        order.changeUnseen(state -> raiseNumbers(state, order.tx().timeline()));
        order.tx().takeParked(order.subject().key());
        Acceptance.timeIn(ledger.calls()).ifPresent(order::learnAcceptedAt);
        ledger.latestAuthorization()
                .ifPresent(verdict -> order.changeUnseen(state -> state.paymentReference = verdict.getReceipt()));
        // Each hold after the first took a replay.
        order.changeUnseen(state -> state.replays =
                state.replays.atLeast(ledger.holdsMade() - 1).withoutRenewal().withMayRenew(false));
        switch (ruling) {
            case Ruling.Confirmed _ -> confirm();
            case Ruling.Cancelled _ -> cancel();
            case Ruling.Rejected(Reason reason) -> reject(reason);
            case Ruling.ToCancel _ -> awaitCancellation();
            case Ruling.StaysOpen _ -> keepOpen();
        }
        if (!upgrade) {
            Restored.markHistory(order);
            if (stored.status == Status.STUCK) {
                order.announceIfStuck();
            }
        }
        announce(ruling);
        Dispatches.recover(order, ledger);
        Refunds.recover(order, ledger.refunds());
        Shipments.recover(order, ShipmentNotes.shipmentsIn(ledger.calls()));
        if (ledger.hasNote(Decision.ERASED)) {
            ErasureNotes.recover(order);
        }
    }

    private void announce(Ruling ruling) {
        OrderState state = order.state();
        String currency = PackedBasket.currency(order.subject().body());
        order.publish(new OrderRecovered(plans.outcome(order.tx())
                .setTotal(state.total)
                .setCurrency(currency)
                .setKeyDigest(order.acceptance())
                .setPaymentToken(StockChecks.takeToken(order.tx(), order.ref()).orElse(note.getPaymentToken()))
                .setNewPaymentToken(note.getNewPaymentToken())
                .setHoldExpiresAt(holdExpiresAt())
                .setFree(state.free)
                .build()));
        // The steps have nothing left to do on these two, but a service that has been added may.
        if (state.status != stored.status && state.status == Status.CONFIRMED) {
            order.publish(new OrderConfirmed(state.total, currency));
        } else if (state.status != stored.status && state.status == Status.CANCELLED) {
            order.publish(new OrderCancelled(false));
        }
        if (order.awaitsNote()) {
            Wishes.ask(order);
        } else if (ruling instanceof Ruling.ToCancel) {
            Wishes.make(order, Decision.CANCELLED);
        }
    }

    private void confirm() {
        end(Status.CONFIRMED, Step.SHIPPING, state -> {
            History.stepEnded(state, Step.SHIPPING, Outcome.BOOKED, order.age());
            state.charge = Charge.CHARGING;
            state.trackingNumber =
                    ledger.made(Effect.BOOKING).map(Verdict::getReceipt).orElse("");
        });
        if (stored.free) {
            order.change(this::dropLettersAndWish);
            return;
        }
        boolean dismissed = stored.trouble.dismissed() || ledger.hasNote(Decision.DISMISSED);
        order.change(state -> {
            if (ledger.isCaptured() || stored.charge == Charge.CHARGED) {
                charged(state);
            } else if (dismissed || (hasCaptureFailed() && ledger.openCall().isEmpty())) {
                failCapture(state, dismissed);
            } else {
                awaitCapture(state);
            }
        });
    }

    /** An operator may have answered a failure with a new card that the restore has lost, so such an order is left out of the bulk replay. */
    private boolean hasCaptureFailed() {
        return stored.charge == Charge.FAILED
                || History.has(stored, Outcome.CAPTURE_FAILED)
                || ledger.hasLapsedCapture()
                || ledger.wasHoldReplaced();
    }

    private void awaitCapture(OrderState state) {
        // A dismissal of a capture that an earlier recovery has parked stands, and its note is asked for again.
        if (!stored.wishes(Decision.DISMISSED) || ledger.openCall().isPresent()) {
            dropLettersAndWish(state);
        }
        state.charge = Charge.CHARGING;
        showHold(state);
        plans.onLatest(Effect.HOLD, upgrade ? Action.CAPTURE : Action.PARK_CAPTURE);
        if (upgrade) {
            return;
        }
        if (ledger.openCall().isEmpty()) {
            DeadLetters.file(order, state, Step.PAYMENT, Restored.reason(order.tx()), Restored.ERROR, false);
        } else {
            // A capture that may yet execute can be neither dismissed nor given another card.
            DeadLetters.file(order, state, Step.PAYMENT, Reason.PROCESSING_ERROR, CAPTURE_IN_DOUBT, false);
        }
    }

    private void charged(OrderState state) {
        dropLettersAndWish(state);
        if (state.charge != Charge.CHARGED) {
            History.add(state, Step.PAYMENT, Outcome.CAPTURED, order.age());
        }
        state.charge = Charge.CHARGED;
        state.hold = Hold.HELD;
        state.trouble = state.trouble.withDismissed(false);
    }

    private void failCapture(OrderState state, boolean dismissed) {
        if (state.charge != Charge.FAILED) {
            History.add(state, Step.PAYMENT, Outcome.CAPTURE_FAILED, order.age());
        }
        state.charge = Charge.FAILED;
        state.hold = Hold.UNKNOWN;
        if (dismissed) {
            dropLettersAndWish(state);
            if (!state.trouble.dismissed()) {
                History.add(state, Step.PAYMENT, Outcome.DISMISSED, order.age());
            }
            state.trouble = state.trouble.withDismissed(true);
        } else {
            DeadLetters.removeIf(
                    order, state, letter -> letter.getStep() != Step.PAYMENT || stored.charge != Charge.FAILED);
            DeadLetters.file(order, state, Step.PAYMENT, Reason.PROVIDER_REFUSED, Holds.LAPSED, false);
            plans.onLatest(Effect.HOLD, Action.PARK_CAPTURE);
        }
    }

    private void cancel() {
        end(Status.CANCELLED, furthestStep(), state -> {
            History.add(state, state.step, Outcome.CANCELLED, order.age());
            state.reason = ledger.reasonOfCancellation();
        });
        undo();
    }

    private void reject(Reason reason) {
        if (reason == Reason.OUT_OF_STOCK && ledger.wasFoundSoldOut() && ledger.holdsMade() == 0) {
            end(Status.REJECTED, Step.PAYMENT, state -> Rejections.soldOutBeforeHold(order, state));
            undo();
            return;
        }
        Step step = switch (reason) {
            case UNDELIVERABLE -> Step.SHIPPING;
            case OUT_OF_STOCK -> Step.STOCK;
            default -> Step.PAYMENT;
        };
        end(Status.REJECTED, step, state -> {
            state.reason = reason;
            if (step == Step.PAYMENT) {
                History.add(state, step, Outcome.DECLINED, order.age());
                state.declineCode =
                        ledger.latestAuthorization().map(Verdict::getCode).orElse("");
            } else {
                Outcome outcome = step == Step.STOCK ? Outcome.OUT_OF_STOCK : Outcome.UNDELIVERABLE;
                History.stepEnded(state, step, outcome, order.age());
            }
        });
        undo();
    }

    /** Gives the order its final status, unless it has that already. */
    private void end(Status status, Step at, Consumer<OrderState> ending) {
        if (stored.status == status) {
            return;
        }
        if (stored.isFinal()) {
            reopen();
        }
        reach(at);
        order.change(state -> {
            dropLettersAndWish(state);
            state.status = status;
            state.reason = Reason.NO_REASON;
            ending.accept(state);
        });
    }

    /** The copy holds an ending that the cluster dropped before anybody was told of it. */
    private void reopen() {
        order.change(state -> {
            state.status = Status.PENDING;
            state.step = Step.PAYMENT;
            state.charge = Charge.UNCHARGED;
            state.hold = Hold.UNKNOWN;
            state.trackingNumber = "";
            state.declineCode = "";
            state.trouble = state.trouble.withDismissed(false);
            state.history = History.EMPTY;
            Attempts.restart(order.tx(), state);
        });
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
        order.change(state -> {
            DeadLetters.removeIf(order, state, letter -> !wished.contains(letter.getStep()));
            state.trouble = wished.isEmpty()
                    ? state.trouble.withoutWish()
                    : state.trouble.withWish(new Wish(Decision.DISMISSED, wished));
            if (ledger.isHoldReleased() && !holdIsDenied) {
                release(state);
            } else if (!state.trouble.dismissed()) {
                showHold(state);
            }
            Wishes.showDismissed(order, state, lost);
        });
    }

    private void awaitCancellation() {
        EFFECTS.forEach(plans::keep);
        reach(furthestStep());
        order.change(state -> {
            // The order may have been stuck without a hold here, and replayed in another history.
            if (state.hold == Hold.NONE && ledger.standing(Effect.HOLD).isPresent()) {
                showHold(state);
            }
            // Until the cancellation has its note, an order that has read stuck must not read pending again.
            if (!upgrade) {
                Progress.stick(order, state, Restored.reason(order.tx()));
            }
        });
    }

    private void keepOpen() {
        Step due = upgrade && stored.status == Status.STUCK ? stored.step : furthestStep();
        Effect effect = EFFECTS.get(due.getNumber());
        EFFECTS.subList(stored.free ? Step.STOCK_VALUE : Step.PAYMENT_VALUE, due.getNumber())
                .forEach(made -> plans.onLatest(made, Action.KEEP));
        reach(due);
        order.change(state -> {
            if (due != Step.PAYMENT) {
                showHold(state);
            }
            if (upgrade && stored.isMoving()) {
                DeadLetters.removeAll(order, state);
                Attempts.carryOn(order.tx(), state);
                // An order that has been failing at this step says why until its next call is answered.
                state.reason = due == stored.step ? stored.reason : Reason.NO_REASON;
                plans.call(effect);
            } else {
                park(state, due, effect);
                plans.park(effect);
            }
        });
    }

    /**
     * An order that was stuck already keeps its reason, and so stays out of the bulk replay, unless a lost replay has taken it further. It
     * can also reach the next step with no replay, if the call that it gave up in doubt had executed.
     */
    private void park(OrderState state, Step due, Effect effect) {
        DeadLetters.removeIf(order, state, letter -> letter.getStep() != due || !letter.getForward());
        boolean wasLeftStuck = stored.status == Status.STUCK && (due == stored.step || !note.getWentOn());
        Reason reason = state.trouble.letters().stream()
                .map(Letter::getReason)
                .findFirst()
                .orElse(wasLeftStuck ? stored.reason : Restored.reason(order.tx()));
        DeadLetters.file(order, state, due, reason, Restored.ERROR, true);
        Progress.stick(order, state, reason);
        state.reason = reason;
        boolean clean = ledger.openCall().isEmpty() && ledger.standing(effect).isEmpty();
        state.trouble = state.trouble.withParkedClean(clean);
        if (due == Step.PAYMENT && !clean) {
            state.hold = Hold.UNKNOWN;
        } else if (due == Step.PAYMENT || (ledger.holdsMade() > 0 && ledger.isHoldReleased())) {
            release(state);
        }
    }

    /** The furthest that any history can have shown. Each effect counts, even one that has been undone, since its answer may have come. */
    private Step furthestStep() {
        Step unreserved = ledger.holdsMade() > 0 || stored.free ? Step.STOCK : Step.PAYMENT;
        Step shown = ledger.made(Effect.RESERVATION).isPresent() ? Step.SHIPPING : unreserved;
        return stored.isFinal() || shown.getNumber() > stored.step.getNumber() ? shown : stored.step;
    }

    /** Takes the open order through the steps that it has lost. */
    private void reach(Step step) {
        order.change(state -> {
            if (step != Step.PAYMENT && !state.free && !History.has(state, Outcome.AUTHORIZED)) {
                History.stepEnded(state, Step.PAYMENT, Outcome.AUTHORIZED, order.age());
            }
            if (step == Step.SHIPPING && !History.has(state, Outcome.RESERVED)) {
                History.stepEnded(state, Step.STOCK, Outcome.RESERVED, order.age());
            }
            Progress.reach(order, state, step);
        });
    }

    private long holdExpiresAt() {
        return ledger.holdsMade() == 0
                ? stored.holdExpiresAt
                : ledger.standing(Effect.HOLD).map(Verdict::getExpiresAt).orElse(Holds.GONE);
    }

    private void showHold(OrderState state) {
        state.holdExpiresAt = holdExpiresAt();
        boolean live = ledger.standing(Effect.HOLD).isPresent()
                && !(order.knowsProviderTime() && Holds.hasExpired(state.holdExpiresAt, order.providerMillis()));
        state.hold = live ? Hold.HELD : Hold.UNKNOWN;
    }

    private void release(OrderState state) {
        if (stored.hold != Hold.NONE && state.hold != Hold.NONE && ledger.holdsMade() > 0) {
            History.add(state, Step.PAYMENT, Outcome.HOLD_RELEASED, order.age());
        }
        state.hold = Hold.NONE;
    }

    /** The providers' records have overruled any wish, or carried it out. What a dead letter had parked is tried again. */
    private void dropLettersAndWish(OrderState state) {
        DeadLetters.removeAll(order, state);
        state.trouble = state.trouble.withoutWish();
    }
}
