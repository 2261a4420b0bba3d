package larkspur.intake.saga;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import larkspur.events.Decision;
import larkspur.events.Events;
import larkspur.events.OrderEvent;
import larkspur.events.OrderEvent.DispatchAnswered;
import larkspur.events.OrderEvent.DuplicateBlocked;
import larkspur.events.OrderEvent.FollowUpParked;
import larkspur.events.OrderEvent.HoldReleased;
import larkspur.events.OrderEvent.HoldRenewed;
import larkspur.events.OrderEvent.Noted;
import larkspur.events.OrderEvent.OutOfStock;
import larkspur.events.OrderEvent.OutageTicked;
import larkspur.events.OrderEvent.PaymentAuthorized;
import larkspur.events.OrderEvent.PaymentCaptured;
import larkspur.events.OrderEvent.PaymentDeclined;
import larkspur.events.OrderEvent.PaymentWaived;
import larkspur.events.OrderEvent.RefundAnswered;
import larkspur.events.OrderEvent.RefusalConfirmed;
import larkspur.events.OrderEvent.ShipmentBooked;
import larkspur.events.OrderEvent.ShipmentNoted;
import larkspur.events.OrderEvent.StepDelayed;
import larkspur.events.OrderEvent.StepParked;
import larkspur.events.OrderEvent.StockChecked;
import larkspur.events.OrderEvent.StockReserved;
import larkspur.events.OrderEvent.Undeliverable;
import larkspur.events.OrderWork;
import larkspur.events.Reactions;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.changes.Refunds;
import larkspur.intake.changes.Shipments;
import larkspur.intake.changes.Wishes;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.letters.RefusedUndos;
import larkspur.intake.orders.Attempts;
import larkspur.intake.orders.History;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.OrderRow.Letter;
import larkspur.intake.v1.Status;
import larkspur.spi.Message;
import larkspur.spi.Transaction;
import larkspur.spi.UnreadableException;
import larkspur.spi.v1.Envelope;

/**
 * How the steps' news moves an order's status.
 *
 * <pre>
 * pending ──▶ confirmed | rejected
 *    │              ▲
 *    ▼              │
 *  stuck ◀──▶ replaying
 *
 * any of the three ──▶ cancelled
 * </pre>
 *
 * One step's news comes in order, but a later step's may overtake it. So the step only ever rises, a final status never
 * changes, and only payment's own news sets {@code hold} and {@code charge}.
 */
public final class Progress {
    /** An order can't end, or read stuck, without these. */
    private static final Set<Integer> DECISIVE = Events.typesOf(List.of(
            PaymentDeclined.class,
            OutOfStock.class,
            Undeliverable.class,
            ShipmentBooked.class,
            StepParked.class,
            HoldRenewed.class));

    private final Reactions reactions = new Reactions();

    public Progress(Supplier<Duration> retryBudget, StockChecks checks) {
        reactions.on(StockChecked.class, checks::checked);
        on(PaymentAuthorized.class, Progress::authorized);
        untilSettled(PaymentWaived.class, (order, _) -> order.change(state -> reach(order, state, Step.STOCK)));
        untilSettled(StockReserved.class, (order, _) -> reserved(order));
        reactions.on(ShipmentBooked.class, Bookings::booked);
        on(PaymentCaptured.class, (order, _) -> captured(order));
        on(DispatchAnswered.class, Dispatches::answered);
        on(HoldRenewed.class, Replays::renewed);
        on(RefundAnswered.class, Refunds::answered);
        on(ShipmentNoted.class, Shipments::noted);
        on(Noted.class, (order, noted) -> Wishes.noted(order, noted.decision()));
        on(DuplicateBlocked.class, Duplicates::blocked);
        on(PaymentDeclined.class, Rejections::declined);
        on(OutOfStock.class, (order, _) -> {
            checks.noteOutOfStock(order);
            Rejections.turnedDown(order, Step.STOCK, Outcome.OUT_OF_STOCK, Reason.OUT_OF_STOCK);
        });
        on(
                Undeliverable.class,
                (order, _) -> Rejections.turnedDown(order, Step.SHIPPING, Outcome.UNDELIVERABLE, Reason.UNDELIVERABLE));
        onFresh(StepDelayed.class, (order, delay) -> {
            Attempts.noteBudget(order.tx(), retryBudget.get());
            delayed(order, delay);
        });
        onFresh(StepParked.class, Progress::parked);
        reactions.on(FollowUpParked.class, Progress::followUpParked);
        on(RefusalConfirmed.class, RefusedUndos::confirmed);
        onFresh(HoldReleased.class, (order, _) -> holdReleased(order));
        reactions.on(OutageTicked.class, (work, tick) -> Attempts.tick(work.tx(), tick));
    }

    public Reactions reactions() {
        return reactions;
    }

    /** Intake itself could not handle an event. */
    public static void parkedHere(Transaction tx, Message event, String error) {
        StoredOrder order = StoredOrder.get(tx, event.subject());
        // A cancellation is the way out for an order whose events fail. An open order has no other note, so the type
        // says all.
        if (event.type() == Events.typeOf(Noted.class) && order.state().wishes(Decision.CANCELLED)) {
            Wishes.carryOut(order);
            return;
        }
        Events.refuseToParkNote(event);
        order.change(state -> {
            DeadLetters.file(order, state, Step.DONE, Reason.PROCESSING_ERROR, error, false);
            if (DECISIVE.contains(event.type()) && !isStale(order, event.replay())) {
                stick(order, state, Reason.PROCESSING_ERROR);
            }
        });
    }

    /** The dead letter that an event would file, if it can be read. */
    static Optional<Letter> letterIn(StoredOrder order, Envelope envelope) {
        try {
            return switch (Events.open(new Message(order.subject(), envelope))) {
                case StepParked parked
                when !isStale(order, envelope.getReplay()) ->
                    Optional.of(DeadLetters.letter(parked.step(), parked.reason(), true));
                case FollowUpParked parked -> Optional.of(DeadLetters.letter(parked.step(), parked.reason(), false));
                default -> Optional.empty();
            };
        } catch (UnreadableException _) {
            return Optional.empty();
        }
    }

    private <E extends OrderEvent> void on(Class<E> type, BiConsumer<StoredOrder, E> handler) {
        reactions.on(type, (work, event) -> handler.accept(StoredOrder.get(work.tx(), work.subject()), event));
    }

    /** For news that later steps can overtake. A settled order's history is complete without it. */
    private <E extends OrderEvent> void untilSettled(Class<E> type, BiConsumer<StoredOrder, E> handler) {
        on(type, (order, event) -> {
            if (!order.state().isSettled()) {
                handler.accept(order, event);
            }
        });
    }

    /** For news that a replay makes stale. A reversal from before one, say, tells nothing of the call that the replay makes. */
    private <E extends OrderEvent> void onFresh(Class<E> type, BiConsumer<StoredOrder, E> handler) {
        reactions.on(type, (work, event) -> {
            StoredOrder order = StoredOrder.get(work.tx(), work.subject());
            if (!isStale(order, work.replay())) {
                handler.accept(order, event);
            }
        });
    }

    private static boolean isStale(StoredOrder order, int replay) {
        return replay < order.state().replays.resumedIn();
    }

    private static void authorized(StoredOrder order, PaymentAuthorized authorized) {
        if (order.state().isSettled()) {
            // This news had been parked. The reference is all that later news doesn't imply.
            if (order.state().paymentReference.isEmpty()
                    && !authorized.reference().isEmpty()) {
                order.change(state -> state.paymentReference = authorized.reference());
            }
            return;
        }
        order.change(state -> {
            History.stepEnded(state, Step.PAYMENT, Outcome.AUTHORIZED, order.age());
            if (state.hold == Hold.UNKNOWN && !state.isRenewing()) {
                state.hold = Hold.HELD;
            }
            // An expiry or a reference that is known already came from a renewal, and is newer.
            if (state.holdExpiresAt == 0) {
                state.holdExpiresAt = authorized.holdExpiresAt();
            }
            if (state.paymentReference.isEmpty()) {
                state.paymentReference = authorized.reference();
            }
            reach(order, state, Step.STOCK);
        });
    }

    private static void reserved(StoredOrder order) {
        order.change(state -> {
            History.stepEnded(state, Step.STOCK, Outcome.RESERVED, order.age());
            reach(order, state, Step.SHIPPING);
        });
    }

    private static void captured(StoredOrder order) {
        order.change(state -> {
            History.add(state, Step.PAYMENT, Outcome.CAPTURED, order.age());
            // News of a refusal may have crossed the replay that sent the call again.
            DeadLetters.removeIf(
                    order,
                    state,
                    letter -> letter.getStep() == Step.PAYMENT && letter.getReason() == Reason.PROVIDER_REFUSED);
            state.charge = Charge.CHARGED;
            state.hold = Hold.HELD;
            if (state.replays.count() > 0
                    && History.has(state, Step.DONE, Outcome.REPLAYED)
                    && hasMissedRenewal(order)) {
                state.paymentReference = "";
            }
        });
        Dispatches.askIfOwed(order);
    }

    /** Whether the news of a new hold has failed, so that the order still has the reference of the hold before it. */
    private static boolean hasMissedRenewal(StoredOrder order) {
        int renewed = Events.typeOf(HoldRenewed.class);
        return order.tx().parked(order.subject().key()).stream().anyMatch(event -> event.getType() == renewed)
                || order.tx().isRetrying(order.subject().key(), Set.of(renewed));
    }

    private static void holdReleased(StoredOrder order) {
        // Payment forgets a hold whose void was dismissed, and would then say that it has none.
        if (order.state().hold != Hold.NONE && !order.state().trouble.dismissed()) {
            order.change(state -> {
                History.add(state, Step.PAYMENT, Outcome.HOLD_RELEASED, order.age());
                state.hold = Hold.NONE;
            });
        }
    }

    private static void delayed(StoredOrder order, StepDelayed delay) {
        boolean awaited = order.state().isRenewing()
                ? delay.step() == Step.PAYMENT
                : delay.step().getNumber() >= order.state().step.getNumber();
        if (order.state().isMoving() && awaited) {
            order.change(state -> {
                reach(order, state, delay.step());
                Attempts.delay(order.tx(), state, delay);
            });
        }
    }

    private static void parked(StoredOrder order, StepParked parked) {
        // The cancellation is on its way to that step, which then drops what it has parked.
        if (order.status() == Status.CANCELLED) {
            return;
        }
        if (parked.step() != Step.PAYMENT && parked.reason() == Reason.HOLD_EXPIRED && Replays.mayRenew(order)) {
            order.change(state -> reach(order, state, parked.step()));
            Replays.renew(order, List.of(DeadLetters.letter(parked.step(), parked.reason(), true)), List.of());
            return;
        }
        order.change(state -> {
            DeadLetters.file(order, state, parked.step(), parked.reason(), parked.error(), true);
            reach(order, state, parked.step());
            stick(order, state, parked.reason());
            if (!state.isRenewing() && parked.step() == state.step) {
                state.trouble = state.trouble.withParkedClean(parked.clean());
            }
            if (parked.step() == Step.PAYMENT && parked.clean()) {
                state.hold = Hold.NONE;
            }
        });
    }

    private static void followUpParked(OrderWork work, FollowUpParked parked) {
        StoredOrder order = StoredOrder.get(work.tx(), work.subject());
        if (parked.holdLapsed() && Replays.mayPayUnasked(order)) {
            Replays.payUnasked(order);
            return;
        }
        order.change(state -> {
            DeadLetters.file(order, state, parked.step(), parked.reason(), parked.error(), false);
            // A later replay may have taken the capture up again.
            if (parked.step() == Step.PAYMENT
                    && work.replay() >= state.replays.count()
                    && parked.reason() != Reason.PROCESSING_ERROR
                    && state.charge == Charge.CHARGING) {
                History.add(state, Step.PAYMENT, Outcome.CAPTURE_FAILED, order.age());
                state.charge = Charge.FAILED;
                // The usual cause is that the hold has expired.
                state.hold = Hold.UNKNOWN;
            }
        });
        // A capture needs no such question, since the order reads charging while one may be under way.
        if (parked.reason() == Reason.PROVIDER_REFUSED && order.status() != Status.CONFIRMED) {
            RefusedUndos.query(order, parked.step());
        }
    }

    public static void reach(StoredOrder order, OrderState state, Step step) {
        if (step.getNumber() > state.step.getNumber()) {
            Reason stuckFor = state.reason;
            state.step = step;
            Attempts.restart(order.tx(), state);
            if (state.status == Status.STUCK) {
                state.reason = stuckFor;
            }
        }
    }

    public static void stick(StoredOrder order, OrderState state, Reason reason) {
        if (state.isMoving()) {
            History.add(state, state.step, Outcome.STUCK, order.age());
            state.status = Status.STUCK;
            state.reason = reason;
            state.retries = state.retries.withoutNextAttempt();
            state.trouble = state.trouble.withParkedClean(false);
            state.replays = state.replays.withMayRenew(false);
        }
    }
}
