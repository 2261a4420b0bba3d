package larkspur.intake.saga;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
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
import larkspur.events.OrderEvent.OrderCancelled;
import larkspur.events.OrderEvent.OrderConfirmed;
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
import larkspur.events.OrderEvent.ShopperNeeded;
import larkspur.events.OrderEvent.StepDelayed;
import larkspur.events.OrderEvent.StepParked;
import larkspur.events.OrderEvent.StockChecked;
import larkspur.events.OrderEvent.StockPartlyReserved;
import larkspur.events.OrderEvent.StockReserved;
import larkspur.events.OrderEvent.Undeliverable;
import larkspur.events.OrderWork;
import larkspur.events.Reactions;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.changes.Notes;
import larkspur.intake.changes.Refunds;
import larkspur.intake.changes.Shipments;
import larkspur.intake.changes.Wishes;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.letters.RefusedUndos;
import larkspur.intake.orders.Attempts;
import larkspur.intake.orders.Fact;
import larkspur.intake.orders.History;
import larkspur.intake.orders.Lifecycle;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Trouble;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.OrderRow.Letter;
import larkspur.intake.v1.Status;
import larkspur.intake.waits.Amendments;
import larkspur.intake.waits.Cards;
import larkspur.intake.waits.PaymentWaits;
import larkspur.intake.waits.Shortages;
import larkspur.intake.waits.Waits;
import larkspur.spi.Message;
import larkspur.spi.Transaction;
import larkspur.spi.UnreadableException;
import larkspur.spi.v1.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * The saga as intake sees it. Each event becomes a {@link Fact}, {@link Lifecycle} moves the order by it, and intake publishes whatever
 * the new state owes the steps.
 *
 * <pre>
 * intake                  payment                 stock                   shipping
 * OrderPlaced ──────────▶ authorize
 *                         PaymentAuthorized ────▶ reserve
 *                                                 StockReserved ────────▶ book
 * confirmed ◀──────────────────────────────────────────────────────────── ShipmentBooked
 * OrderConfirmed ───────▶ capture
 * charged ◀────────────── PaymentCaptured
 * DispatchWanted ───────────────────────────────────────────────────────▶ dispatch
 *
 * rejected ◀───────────── PaymentDeclined
 * rejected ◀───────────── void ◀───────────────── OutOfStock
 * rejected ◀───────────── void ◀───────────────── release ◀────────────── Undeliverable
 *
 * OrderCancelled ───────▶ PaymentStopped ───────▶ StockStopped ─────────▶ unbook
 *                         void ◀───────────────── release ◀────────────── ShipmentCancelled
 *
 * stuck ◀──────────────── StepParked, from any step that has spent its retry budget
 * Replayed ─────────────▶ that step goes on, after a new hold if the old one is at its end
 * </pre>
 *
 * An order may also have {@link Waits} before any step, or before its confirmation.
 */
public final class OrderSaga {
    /** An order can't end, or read stuck, without these. */
    private static final Set<Integer> DECISIVE = Events.typesOf(List.of(
            PaymentDeclined.class,
            ShopperNeeded.class,
            StockPartlyReserved.class,
            OutOfStock.class,
            Undeliverable.class,
            ShipmentBooked.class,
            StepParked.class,
            HoldRenewed.class));

    private static final Fact RESERVED = new Fact.Reserved();

    private final Reactions reactions = new Reactions();

    private final Supplier<Duration> retryBudget;

    public OrderSaga(Supplier<Duration> retryBudget, StockChecks checks) {
        this.retryBudget = retryBudget;
        reactions.on(StockChecked.class, checks::checked);
        on(
                PaymentAuthorized.class,
                (order, held) -> advance(order, new Fact.Authorized(held.holdExpiresAt(), held.reference())));
        on(PaymentWaived.class, (order, _) -> advance(order, new Fact.Reached(Step.STOCK)));
        on(StockReserved.class, (order, whole) -> reserved(order, whole.holdExpiresAt(), ""));
        on(StockPartlyReserved.class, (order, part) -> reserved(order, part.holdExpiresAt(), part.shortLines()));
        reactions.on(ShipmentBooked.class, Bookings::booked);
        reactions.on(PaymentCaptured.class, (work, _) -> captured(work));
        onInsisted(DispatchAnswered.class, Step.SHIPPING, Dispatches::answered);

        onRejection(PaymentDeclined.class, PaymentWaits::declined);
        reactions.on(ShopperNeeded.class, (work, needed) -> {
            StoredOrder order = StoredOrder.get(work.tx(), work.subject());
            if (!(PaymentWaits.awaitsLastAnswer(order) && putsOffRejection(work, order))) {
                PaymentWaits.shopperNeeded(order, needed);
            } else if (order.status() == Status.STUCK) {
                PaymentWaits.keepLastQuestion(order);
            }
        });
        onRejection(OutOfStock.class, (order, lacking) -> {
            StockChecks.noteShortLines(order, lacking.shortLines());
            checks.noteOutOfStock(order);
            advance(order, new Fact.OutOfStock());
        });
        onRejection(Undeliverable.class, (order, _) -> advance(order, new Fact.Undeliverable()));
        onFresh(HoldReleased.class, (order, release) -> {
            Cards.tried(order, release.card());
            advance(order, release.foundNone() ? new Fact.NothingHeld() : new Fact.HoldReleased());
        });

        on(Noted.class, (order, noted) -> {
            if (!noted.failed()) {
                DeadLetters.removeWarning(order, noted.atWarehouse() ? Step.SHIPPING : Step.PAYMENT);
            }
            Notes.taken(order, noted);
        });
        onInsisted(RefundAnswered.class, Step.PAYMENT, Refunds::answered);
        onInsisted(ShipmentNoted.class, Step.SHIPPING, Shipments::noted);

        reactions.on(OutageTicked.class, (work, tick) -> Attempts.tick(work.tx(), tick));
        onFresh(StepDelayed.class, (order, delay) -> {
            Attempts.noteBudget(order.tx(), retryBudget.get());
            delayed(order, delay);
        });
        onFresh(StepParked.class, OrderSaga::parked);
        reactions.on(FollowUpParked.class, OrderSaga::followUpParked);
        on(RefusalConfirmed.class, RefusedUndos::confirmed);
        on(HoldRenewed.class, Replays::renewed);
        on(DuplicateBlocked.class, Duplicates::blocked);
    }

    public Reactions reactions() {
        return reactions;
    }

    /** Applies the fact, and asks the steps for whatever the order has come to owe by it. */
    public static void advance(StoredOrder order, Fact fact) {
        int owedBefore = Lifecycle.owed(order.state());
        boolean wasMoving = order.state().isMoving() || order.state().awaitsShopper();
        Step from = order.state().hasWaits() ? Waits.lastStarted(order.state()) : Step.PAYMENT;
        order.apply(fact);
        int owed = Lifecycle.owed(order.state()) & ~owedBefore;
        if ((owed & Lifecycle.UNDOING) != 0) {
            DeadLetters.removeAll(order);
            order.tx().takeParked(order.subject().key());
        }
        // Only a cancellation can end an order while a step is at work on it.
        ask(order, owed, wasMoving && order.status() == Status.CANCELLED ? from : null);
        Waits.proceed(order);
    }

    /**
     * Publishes the events for these bits of {@link Lifecycle#owed}.
     *
     * @param stopFrom the first step to stop, or null if none is at work on the order
     */
    public static void ask(StoredOrder order, int owed, @Nullable Step stopFrom) {
        if ((owed & Lifecycle.CAPTURE) != 0) {
            order.publish(new OrderConfirmed(order.state().total, order.currency(), Amendments.forSteps(order)));
        }
        if ((owed & Lifecycle.DISPATCH) != 0) {
            Dispatches.ask(order, 0);
        }
        if ((owed & Lifecycle.UNDOING) != 0) {
            order.publish(stopFrom == null ? new OrderCancelled(false) : new OrderCancelled(true, stopFrom));
        }
    }

    /** Intake itself could not handle an event. */
    public static void parkedHere(Transaction tx, Message event, String error) {
        StoredOrder order = StoredOrder.get(tx, event.subject());
        // A cancellation is the way out for an order whose events fail.
        if (event.type() == Events.typeOf(Noted.class)
                && order.state().wishes(Decision.CANCELLED)
                && isOfCancellation(order, event)) {
            Wishes.carryOut(order);
            return;
        }
        Events.refuseToParkNote(event);
        DeadLetters.file(order, Step.DONE, Reason.PROCESSING_ERROR, error, false);
        if (isDecisive(order.state(), event.type()) && !isStale(order, event.replay())) {
            advance(order, new Fact.Stuck(Reason.PROCESSING_ERROR));
        }
    }

    /** Only an order with waits has other notes while it is open, so for the rest the event need not even be readable. */
    private static boolean isOfCancellation(StoredOrder order, Message noted) {
        return !order.state().hasWaits() || ((Noted) Events.open(noted)).decision() == Decision.CANCELLED;
    }

    /** A step that has waits before it is started by intake, which must first hear that the step before is done. */
    private static boolean isDecisive(OrderState order, int type) {
        boolean paid = type == Events.typeOf(PaymentAuthorized.class) || type == Events.typeOf(PaymentWaived.class);
        return DECISIVE.contains(type)
                || (paid && (order.awaitsRelease(Step.STOCK) || order.awaitsShopper()))
                || (type == Events.typeOf(StockReserved.class) && order.awaitsRelease(Step.SHIPPING));
    }

    /** The dead letter that an event would file, if it can be read. */
    static Optional<Letter> letterIn(StoredOrder order, Envelope envelope) {
        try {
            return switch (Events.open(new Message(order.subject(), envelope))) {
                case StepParked parked
                when !isStale(order, envelope.getReplay()) ->
                    Optional.of(Trouble.letter(parked.step(), parked.reason(), true));
                case FollowUpParked parked -> Optional.of(Trouble.letter(parked.step(), parked.reason(), false));
                default -> Optional.empty();
            };
        } catch (UnreadableException _) {
            return Optional.empty();
        }
    }

    private <E extends OrderEvent> void on(Class<E> type, BiConsumer<StoredOrder, E> handler) {
        reactions.on(type, (work, event) -> handler.accept(StoredOrder.get(work.tx(), work.subject()), event));
    }

    private <E extends OrderEvent> void onRejection(Class<E> type, BiConsumer<StoredOrder, E> handler) {
        reactions.on(type, (work, event) -> {
            StoredOrder order = StoredOrder.get(work.tx(), work.subject());
            if (!putsOffRejection(work, order)) {
                handler.accept(order, event);
            }
        });
    }

    private boolean putsOffRejection(OrderWork work, StoredOrder order) {
        return Rejections.putOff(work, order, retryBudget.get().toMillis());
    }

    /** For the answer to a call that a step makes until it has one. */
    private <E extends OrderEvent> void onInsisted(Class<E> type, Step caller, BiConsumer<StoredOrder, E> handler) {
        on(type, (order, answer) -> {
            DeadLetters.removeWarning(order, caller);
            handler.accept(order, answer);
        });
    }

    /** For an event that a replay makes stale. A void from before one, say, tells nothing of the call that the replay makes. */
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

    private static void reserved(StoredOrder order, long holdExpiresAt, String shortLines) {
        // This event may have overtaken payment's, and after a wait it is intake that tells shipping the expiry.
        if (order.state().hasWaits()
                && order.state().holdExpiresAt == 0
                && !order.state().isFinal()) {
            order.change(state -> state.holdExpiresAt = holdExpiresAt);
        }
        if (order.state().hasWaits()) {
            Shortages.reserved(order, shortLines);
        }
        advance(order, RESERVED);
    }

    /** If the event of a new hold has failed, the order still has the reference of the hold before it, which a charge must not show. */
    private static void captured(OrderWork work) {
        StoredOrder order = StoredOrder.get(work.tx(), work.subject());
        if (order.state().replays.count() > 0 && History.has(order.state(), Step.DONE, Outcome.REPLAYED)) {
            int renewed = Events.typeOf(HoldRenewed.class);
            // A yes may be in error, so nothing lasting may follow from it.
            if (work.tx().isRetrying(order.subject().key(), Set.of(renewed))) {
                work.tx().defer(Objects.requireNonNull(work.cause()));
                return;
            }
            if (work.tx().parked(order.subject().key()).stream().anyMatch(event -> event.getType() == renewed)) {
                order.change(next -> next.paymentReference = "");
            }
        }
        // The event of a refusal may have crossed the replay that sent the call again.
        DeadLetters.removeIf(
                order, letter -> letter.getStep() == Step.PAYMENT && letter.getReason() == Reason.PROVIDER_REFUSED);
        advance(order, new Fact.Captured());
    }

    private static void delayed(StoredOrder order, StepDelayed delay) {
        boolean awaited = order.state().isRenewing()
                ? delay.step() == Step.PAYMENT
                : delay.step().getNumber() >= order.state().step.getNumber();
        if (order.state().isMoving() && awaited) {
            advance(order, new Fact.Reached(delay.step()));
            Attempts.delay(order, delay);
        }
    }

    private static void parked(StoredOrder order, StepParked parked) {
        // The cancellation is on its way to that step, which then drops what it has parked.
        if (order.status() == Status.CANCELLED) {
            return;
        }
        if (parked.step() != Step.PAYMENT && parked.reason() == Reason.HOLD_EXPIRED && Replays.mayRenew(order)) {
            advance(order, new Fact.Reached(parked.step()));
            Replays.renew(order, List.of(Trouble.letter(parked.step(), parked.reason(), true)), List.of());
        } else {
            DeadLetters.file(order, parked.step(), parked.reason(), parked.error(), true);
            advance(order, new Fact.Parked(parked.step(), parked.reason(), parked.clean()));
        }
    }

    private static void followUpParked(OrderWork work, FollowUpParked parked) {
        StoredOrder order = StoredOrder.get(work.tx(), work.subject());
        if (parked.insists()) {
            DeadLetters.warn(order, parked.step(), parked.error());
            return;
        }
        if (parked.holdLapsed() && Replays.mayPayUnasked(order)) {
            Replays.payUnasked(order);
            return;
        }
        DeadLetters.file(order, parked.step(), parked.reason(), parked.error(), false);
        // A later replay may have taken the capture up again.
        if (parked.step() == Step.PAYMENT
                && work.replay() >= order.state().replays.count()
                && parked.reason() != Reason.PROCESSING_ERROR) {
            advance(order, new Fact.CaptureFailed());
        }
        // A capture needs no such question, since the order reads charging while one may be under way.
        if (parked.reason() == Reason.PROVIDER_REFUSED && order.status() != Status.CONFIRMED) {
            RefusedUndos.query(order, parked.step());
        }
    }
}
