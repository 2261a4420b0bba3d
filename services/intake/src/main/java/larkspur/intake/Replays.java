package larkspur.intake;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import larkspur.events.Events;
import larkspur.events.Holds;
import larkspur.events.Steps;
import larkspur.events.v1.Event;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Replayed;
import larkspur.events.v1.Step;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.HistoryEntry;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.OrderRow.Letter;
import larkspur.intake.v1.OrderRowOrBuilder;
import larkspur.intake.v1.Status;
import larkspur.rules.Bytes;
import larkspur.rules.v1.Envelope;

/**
 * Takes up all that an order has parked. If it would go on to reserve, book or confirm on a hold that is running out, payment
 * first renews that, and the rest of the replay waits in the order's row.
 */
final class Replays {
    private Replays() {}

    /** @param mayRenew false if the replay only retraces one that the providers have already seen */
    static void replay(StoredOrder order, boolean mayRenew) {
        if (order.row().getLettersCount() == 0) {
            return;
        }
        boolean stuck = order.row().getStatus() == Status.STUCK;
        Map<Step, Letter> letters = new EnumMap<>(Step.class);
        order.row().getLettersList().forEach(letter -> letters.put(letter.getStep(), letter));
        List<Envelope> own = new ArrayList<>();
        if (letters.remove(Step.DONE) != null) {
            for (Envelope event : order.tx().takeParked(order.ref().key())) {
                // Handed to intake again, news that a step has parked would only call for a second replay.
                Progress.letterIn(order, event)
                        .ifPresentOrElse(
                                letter -> letters.merge(
                                        letter.getStep(), letter, (filed, _) -> filed.getForward() ? filed : letter),
                                () -> own.add(event));
            }
        }
        boolean renew = stuck && mayRenew && !isRenewing(order.row()) && needsRenewal(order, letters.values(), own);
        order.change(row -> {
            DeadLetters.removeAll(order, row);
            History.add(row, row.getStep(), HistoryEntry.Outcome.REPLAYED, order.age());
            row.clearDismissed();
            if (stuck) {
                Attempts.restart(order.tx(), row.setStatus(Status.REPLAYING).setReplays(row.getReplays() + 1));
            }
            if (renew) {
                letters.put(
                        Step.PAYMENT,
                        Letter.newBuilder()
                                .setStep(Step.PAYMENT)
                                .setForward(true)
                                .build());
                row.getOpenBuilder().addAllAfterRenewal(letters.values());
                own.forEach(event -> row.getOpenBuilder().addEventsAfterRenewal(event.toByteString()));
                letters.keySet().retainAll(Set.of(Step.PAYMENT));
                own.clear();
            }
            letters.values().forEach(letter -> showAhead(row, letter.getStep(), stuck && letter.getForward()));
        });
        own.forEach(order.tx()::redeliver);
        letters.values().forEach(letter -> announce(order, letter.getStep(), stuck && letter.getForward(), false));
    }

    static void renewed(StoredOrder order, long holdExpiresAt) {
        OrderRow.Open open = order.row().getOpen();
        if (order.isFinal()) {
            return;
        }
        order.change(row -> {
            row.setHold(Hold.HELD).setResumedIn(row.getReplays()).clearReason();
            row.getOpenBuilder()
                    .setHoldExpiresAt(holdExpiresAt)
                    .clearAfterRenewal()
                    .clearEventsAfterRenewal();
        });
        open.getEventsAfterRenewalList().forEach(event -> order.tx().redeliver(Bytes.decode(Envelope.parser(), event)));
        for (Letter letter : open.getAfterRenewalList()) {
            if (letter.getStep() != Step.PAYMENT) {
                announce(order, letter.getStep(), letter.getForward(), true);
            }
        }
    }

    static boolean isRenewing(OrderRowOrBuilder row) {
        return row.getOpen().getAfterRenewalCount() > 0;
    }

    private static boolean needsRenewal(StoredOrder order, Collection<Letter> letters, List<Envelope> own) {
        List<Letter> onHold = letters.stream()
                .filter(letter -> letter.getForward() && letter.getStep() != Step.PAYMENT)
                .toList();
        if (onHold.isEmpty() && own.stream().noneMatch(event -> Events.is(event, Event.KindCase.SHIPMENT_BOOKED))) {
            return false;
        }
        // A step's news may have overtaken payment's, which names the expiry.
        return onHold.stream().anyMatch(letter -> letter.getReason() == Reason.HOLD_EXPIRED)
                || Holds.needsRenewal(
                        Overdue.holdExpiresAt(order.row()), order.tx().wallMillis());
    }

    private static void announce(StoredOrder order, Step step, boolean resume, boolean renewed) {
        Replayed.Builder replayed = Replayed.newBuilder().setResume(resume);
        long holdExpiresAt = Overdue.holdExpiresAt(order.row());
        if (step == Step.PAYMENT) {
            replayed.setRenewHold(resume && isRenewing(order.row()));
        } else if (renewed || holdExpiresAt != 0) {
            replayed.setHoldExpiresAt(holdExpiresAt);
        }
        order.publish(Steps.replayed(step, replayed.build()));
    }

    /** What the replay may send to a provider shows before it can be sent. */
    private static void showAhead(OrderRow.Builder row, Step step, boolean resumes) {
        if (resumes) {
            row.setResumedIn(row.getReplays());
        }
        if (step == Step.PAYMENT && resumes) {
            row.setHold(Hold.UNKNOWN);
        }
        if (step == Step.PAYMENT && row.getCharge() == Charge.FAILED) {
            row.setCharge(Charge.CHARGING);
        }
    }
}
