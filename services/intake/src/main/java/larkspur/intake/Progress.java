package larkspur.intake;

import static larkspur.events.v1.Event.KindCase.FOLLOW_UP_PARKED;
import static larkspur.events.v1.Event.KindCase.FOUND_CALLED_OFF;
import static larkspur.events.v1.Event.KindCase.HOLD_RELEASED;
import static larkspur.events.v1.Event.KindCase.HOLD_RENEWED;
import static larkspur.events.v1.Event.KindCase.OUTAGE_TICKED;
import static larkspur.events.v1.Event.KindCase.OUT_OF_STOCK;
import static larkspur.events.v1.Event.KindCase.PAYMENT_AUTHORIZED;
import static larkspur.events.v1.Event.KindCase.PAYMENT_CAPTURED;
import static larkspur.events.v1.Event.KindCase.PAYMENT_DECLINED;
import static larkspur.events.v1.Event.KindCase.SHIPMENT_BOOKED;
import static larkspur.events.v1.Event.KindCase.STEP_DELAYED;
import static larkspur.events.v1.Event.KindCase.STEP_PARKED;
import static larkspur.events.v1.Event.KindCase.STOCK_RESERVED;
import static larkspur.events.v1.Event.KindCase.UNDELIVERABLE;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import larkspur.events.Events;
import larkspur.events.OrderRef;
import larkspur.events.PackedBasket;
import larkspur.events.Reactions;
import larkspur.events.v1.Event;
import larkspur.events.v1.Event.KindCase;
import larkspur.events.v1.OrderConfirmed;
import larkspur.events.v1.Parked;
import larkspur.events.v1.PaymentAuthorized;
import larkspur.events.v1.Reason;
import larkspur.events.v1.ShipmentBooked;
import larkspur.events.v1.Step;
import larkspur.events.v1.StepDelayed;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.Status;
import larkspur.rules.Notice;
import larkspur.rules.Transaction;
import larkspur.rules.UnreadableException;
import larkspur.rules.v1.Envelope;

/**
 * How the steps' news moves an order's status.
 *
 * <pre>
 * pending ──▶ confirmed | rejected
 *    │              ▲
 *    ▼              │
 *  stuck ◀──▶ replaying
 *    └──▶ cancelled
 * </pre>
 *
 * One step's news comes in order, but a later step's may overtake it. So the step only ever rises, a final status never
 * changes, and only payment's own news sets {@code hold} and {@code charge}.
 */
final class Progress {
    /** An order can't end, or read stuck, without these. */
    private static final Set<Integer> DECISIVE = Events.types(Set.of(
            PAYMENT_DECLINED,
            OUT_OF_STOCK,
            UNDELIVERABLE,
            SHIPMENT_BOOKED,
            STEP_PARKED,
            HOLD_RENEWED,
            FOUND_CALLED_OFF));

    private final Reactions reactions = new Reactions();

    Progress() {
        on(PAYMENT_AUTHORIZED, (order, event) -> authorized(order, event.getPaymentAuthorized()));
        on(STOCK_RESERVED, (order, _) -> reserved(order));
        on(SHIPMENT_BOOKED, (order, event) -> confirm(order, event.getShipmentBooked()));
        on(PAYMENT_CAPTURED, (order, _) -> captured(order));
        on(
                HOLD_RENEWED,
                (order, event) -> Replays.renewed(order, event.getHoldRenewed().getHoldExpiresAt()));
        on(
                FOUND_CALLED_OFF,
                (order, event) -> calledOff(order, event.getFoundCalledOff().getDeclined()));
        on(PAYMENT_DECLINED, (order, _) -> declined(order));
        on(OUT_OF_STOCK, (order, _) -> reject(order, Step.STOCK, Outcome.OUT_OF_STOCK, Reason.OUT_OF_STOCK));
        on(UNDELIVERABLE, (order, _) -> reject(order, Step.SHIPPING, Outcome.UNDELIVERABLE, Reason.UNDELIVERABLE));
        onFresh(STEP_DELAYED, (order, event) -> delayed(order, event.getStepDelayed()));
        onFresh(STEP_PARKED, (order, event) -> parked(order, event.getStepParked()));
        on(FOLLOW_UP_PARKED, (order, event) -> followUpParked(order, event.getFollowUpParked()));
        onFresh(HOLD_RELEASED, (order, _) -> holdReleased(order));
        reactions.on(OUTAGE_TICKED, (work, event) -> Attempts.tick(work.tx(), event.getOutageTicked()));
    }

    Reactions reactions() {
        return reactions;
    }

    /** Intake itself could not handle an event. */
    static void parkedHere(Transaction tx, Envelope event, String error) {
        StoredOrder order = StoredOrder.get(tx, new OrderRef(event.getSubject()));
        order.change(row -> {
            DeadLetters.file(order, row, Step.DONE, Reason.PROCESSING_ERROR, error, false);
            if (DECISIVE.contains(event.getType()) && !isStale(order, event.getReplay())) {
                stick(order, row, Reason.PROCESSING_ERROR);
            }
        });
    }

    /** The dead letter that an event would file, if it can be read. */
    static Optional<OrderRow.Letter> letterIn(StoredOrder order, Envelope envelope) {
        boolean forward = Events.is(envelope, STEP_PARKED) && !isStale(order, envelope.getReplay());
        if (!forward && !Events.is(envelope, FOLLOW_UP_PARKED)) {
            return Optional.empty();
        }
        try {
            Event event = Events.open(new Notice(envelope));
            Parked parked = forward ? event.getStepParked() : event.getFollowUpParked();
            return Optional.of(OrderRow.Letter.newBuilder()
                    .setStep(parked.getStep())
                    .setReason(parked.getReason())
                    .setForward(forward)
                    .build());
        } catch (UnreadableException _) {
            return Optional.empty();
        }
    }

    private void on(KindCase kind, BiConsumer<StoredOrder, Event> handler) {
        reactions.on(kind, (work, event) -> handler.accept(StoredOrder.get(work), event));
    }

    /** For news that a replay makes stale. A reversal from before one, say, tells nothing of the call that the replay makes. */
    private void onFresh(KindCase kind, BiConsumer<StoredOrder, Event> handler) {
        reactions.on(kind, (work, event) -> {
            StoredOrder order = StoredOrder.get(work);
            if (!isStale(order, work.replay())) {
                handler.accept(order, event);
            }
        });
    }

    private static boolean isStale(StoredOrder order, int replay) {
        return replay < order.row().getResumedIn();
    }

    private static void authorized(StoredOrder order, PaymentAuthorized authorized) {
        order.change(row -> {
            History.stepEnded(row, Step.PAYMENT, Outcome.AUTHORIZED, order.age());
            if (row.getHold() == Hold.UNKNOWN) {
                row.setHold(Hold.HELD);
            }
            // An expiry that is known already came from a renewal or a look-up, and is newer.
            long known = Overdue.holdExpiresAt(row);
            long expiresAt = known == 0 ? authorized.getHoldExpiresAt() : known;
            if (row.hasOpen()) {
                row.getOpenBuilder().setHoldExpiresAt(expiresAt);
            } else {
                row.setOwedHoldExpiresAt(expiresAt);
            }
            reach(order, row, Step.STOCK);
        });
    }

    private static void reserved(StoredOrder order) {
        order.change(row -> {
            History.stepEnded(row, Step.STOCK, Outcome.RESERVED, order.age());
            reach(order, row, Step.SHIPPING);
        });
    }

    private static void confirm(StoredOrder order, ShipmentBooked booked) {
        if (order.isFinal()) {
            return;
        }
        order.change(row -> {
            History.stepEnded(row, Step.SHIPPING, Outcome.BOOKED, order.age());
            row.setStatus(Status.CONFIRMED)
                    .clearReason()
                    .setCharge(Charge.CHARGING)
                    .setTrackingNumber(booked.getTrackingNumber());
        });
        ByteString basket = order.row().getBasket();
        order.publish(Event.newBuilder()
                .setOrderConfirmed(OrderConfirmed.newBuilder()
                        .setTotal(PackedBasket.total(basket))
                        .setCurrency(new PackedBasket().read(basket).currency())));
    }

    private static void captured(StoredOrder order) {
        order.change(row -> {
            History.add(row, Step.PAYMENT, Outcome.CAPTURED, order.age());
            row.setCharge(Charge.CHARGED).setHold(Hold.HELD);
        });
    }

    private static void declined(StoredOrder order) {
        if (Replays.isRenewing(order.row())) {
            renewalDeclined(order);
        } else {
            reject(order, Step.PAYMENT, Outcome.DECLINED, Reason.PAYMENT_DECLINED);
        }
    }

    /** Unlike a first decline, this one leaves goods to be released and perhaps a booking to be undone. */
    private static void renewalDeclined(StoredOrder order) {
        Interventions.callOff(order, row -> {
            History.add(row, Step.PAYMENT, Outcome.DECLINED, order.age());
            row.setStatus(Status.REJECTED).setReason(Reason.PAYMENT_DECLINED).setHold(Hold.NONE);
        });
    }

    /** The providers show that the order has ended. */
    static void calledOff(StoredOrder order, boolean renewalDeclined) {
        if (order.isFinal()) {
            return;
        }
        order.change(row -> row.getOpenBuilder().setReconciled(true));
        if (renewalDeclined) {
            renewalDeclined(order);
        } else {
            Interventions.cancel(order);
        }
    }

    private static void reject(StoredOrder order, Step step, Outcome outcome, Reason reason) {
        if (order.isFinal()) {
            return;
        }
        order.change(row -> {
            History.stepEnded(row, step, outcome, order.age());
            row.setStatus(Status.REJECTED).setReason(reason);
            if (step == Step.PAYMENT) {
                row.setHold(Hold.NONE);
            }
        });
    }

    private static void holdReleased(StoredOrder order) {
        if (order.row().getHold() != Hold.NONE) {
            order.change(row -> {
                History.add(row, Step.PAYMENT, Outcome.HOLD_RELEASED, order.age());
                row.setHold(Hold.NONE);
            });
        }
    }

    private static void delayed(StoredOrder order, StepDelayed delay) {
        if (Attempts.isMoving(order.row())
                && delay.getStepValue() >= order.row().getStepValue()) {
            order.change(row -> {
                reach(order, row, delay.getStep());
                Attempts.delay(order.tx(), row, delay);
            });
        }
    }

    private static void parked(StoredOrder order, Parked parked) {
        order.change(row -> {
            DeadLetters.file(order, row, parked.getStep(), parked.getReason(), parked.getError(), true);
            reach(order, row, parked.getStep());
            stick(order, row, parked.getReason());
            if (row.hasOpen()) {
                row.getOpenBuilder().setParkedClean(parked.getClean());
            }
            if (parked.getStep() == Step.PAYMENT && parked.getClean()) {
                row.setHold(Hold.NONE);
            }
        });
        Reconciler.check(order);
    }

    private static void followUpParked(StoredOrder order, Parked parked) {
        order.change(row -> {
            DeadLetters.file(order, row, parked.getStep(), parked.getReason(), parked.getError(), false);
            if (parked.getStep() == Step.PAYMENT
                    && parked.getReason() == Reason.PROVIDER_REFUSED
                    && row.getCharge() == Charge.CHARGING) {
                History.add(row, Step.PAYMENT, Outcome.CAPTURE_FAILED, order.age());
                // The usual cause is that the hold has expired.
                row.setCharge(Charge.FAILED).setHold(Hold.UNKNOWN);
            }
        });
    }

    private static void reach(StoredOrder order, OrderRow.Builder row, Step step) {
        if (step.getNumber() > row.getStepValue()) {
            Reason stuckFor = row.getReason();
            Attempts.restart(order.tx(), row.setStep(step));
            if (row.getStatus() == Status.STUCK) {
                row.setReason(stuckFor);
            }
        }
    }

    private static void stick(StoredOrder order, OrderRow.Builder row, Reason reason) {
        if (Attempts.isMoving(row)) {
            History.add(row, row.getStep(), Outcome.STUCK, order.age());
            row.setStatus(Status.STUCK)
                    .setReason(reason)
                    .setOpen(row.getOpen().toBuilder().clearNextAttemptAt().clearParkedClean());
        }
    }
}
