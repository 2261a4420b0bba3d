package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import java.util.List;
import larkspur.events.Decision;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Refund;
import larkspur.events.v1.Step;
import larkspur.intake.backlog.Backlogs.Tally;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.OrderRow.Letter;
import larkspur.intake.v1.Status;
import org.jspecify.annotations.Nullable;

/**
 * All that intake knows of an order, but for its name and basket. Arrays and lists are replaced and never changed, so a shallow
 * copy is a whole one. Times are milliseconds since 1970, with 0 for none.
 */
final class OrderState implements Cloneable {
    long version;
    Status status = Status.PENDING;
    Step step = Step.PAYMENT;
    Reason reason = Reason.NO_REASON;
    Hold hold = Hold.UNKNOWN;
    Charge charge = Charge.UNCHARGED;
    String trackingNumber = "";

    /** The sum of the basket's lines and adjustments. */
    long total;

    /** It makes no call to payment, so it never has a hold or a charge. */
    boolean free;

    /** These two are as the payment provider gave them, or empty. */
    String paymentReference = "";

    String declineCode = "";

    /** See {@link History}. */
    long[] history = History.EMPTY;

    /** Names its idempotency key within its bucket. */
    ByteString keyDigest = ByteString.EMPTY;

    /** How far its stamp was ahead of the time of day, which it is only after the clock has been set back. */
    long stampAheadMillis;

    /** How many events it has had in the feed. An order that was accepted while the feed was off never has any. */
    int feedEvents;

    /** Once it is final, only for as long as it waits for its capture or void. */
    long holdExpiresAt;

    int replays;

    /** The last replay that set a step moving again. News of trouble from before it is stale. */
    int resumedIn;

    List<Letter> letters = List.of();

    /** See {@link Refunds}. */
    List<Refund> refunds = List.of();

    /** An operator has given up what was still owed on it. */
    boolean dismissed;

    @Nullable
    Wish wish;

    /** The fields of its row that a later release has added, as an encoded row. They are written back as they came. */
    ByteString laterFields = ByteString.EMPTY;

    /** Readers have been told that its hold is unknown, since no provider had told the time. */
    boolean holdUntimed;

    // The rest matters only until it is final.

    /** The time spent failing in this step and replay, as of the readings of the outage clock that follow. */
    long failingMillis;

    long outageMillis;
    long outageUnnoticedMillis;
    long outageChanges;

    /** The time at which {@link #failingMillis} was true. */
    long countedAt;

    long nextAttemptAt;

    /** On the store's elapsed time, or 0 unless a call of its own has failed in this step. */
    long failingSince;

    /** The readings above are of payment's outage clock, whatever its step. */
    boolean countsOnPayment;

    @Nullable
    Renewal renewal;

    /** Its own step parked it, and had no call that may have taken effect. */
    boolean parkedClean;

    /** An operator's replay is under way, and has neither made nor renewed a hold yet. */
    boolean mayRenew;

    boolean isFinal() {
        return status == Status.CONFIRMED || status == Status.REJECTED || status == Status.CANCELLED;
    }

    boolean isMoving() {
        return status == Status.PENDING || status == Status.REPLAYING;
    }

    /** Its money is where it will stay. It may still get a dead letter, but readers see nothing of that. */
    boolean isSettled() {
        return isFinal() && ((status == Status.CONFIRMED && !free) ? charge == Charge.CHARGED : hold == Hold.NONE);
    }

    boolean wishes(Decision decision) {
        return wish != null && wish.decision() == decision;
    }

    /** Whether the steps' news may still decide how it ends. A wish to cancel is never withdrawn, so it has decided that already. */
    boolean isUndecided() {
        return !isFinal() && !wishes(Decision.CANCELLED);
    }

    boolean isRenewing() {
        return renewal != null;
    }

    /** Whether it shows a hold that no capture has taken. */
    boolean hasHoldThatMayLapse() {
        return hold == Hold.HELD && charge != Charge.CHARGED;
    }

    /** It is final, nothing is owed on it, and no operator is needed. */
    boolean isFinished() {
        return tally() == Tally.FINISHED
                && letters.isEmpty()
                && holdExpiresAt == 0
                && wish == null
                && refunds.stream().noneMatch(Refunds::isOpen);
    }

    Tally tally() {
        return switch (status) {
            case PENDING -> Tally.PENDING;
            case REPLAYING -> Tally.REPLAYING;
            case STUCK ->
                switch (step) {
                    case PAYMENT -> Tally.STUCK_AT_PAYMENT;
                    case STOCK -> Tally.STUCK_AT_STOCK;
                    case SHIPPING, DONE, UNRECOGNIZED -> Tally.STUCK_AT_SHIPPING;
                };
            case CONFIRMED -> finishing(charge == Charge.CHARGING);
            case REJECTED, CANCELLED, UNRECOGNIZED -> finishing(hold != Hold.NONE);
        };
    }

    /** What waits for an operator, or was dismissed by one, is not on its way. */
    private Tally finishing(boolean owed) {
        return owed && letters.isEmpty() && !dismissed ? Tally.FINISHING : Tally.FINISHED;
    }

    /** Drops what only an open order has. */
    void close() {
        step = Step.DONE;
        failingMillis = 0;
        outageMillis = 0;
        outageUnnoticedMillis = 0;
        outageChanges = 0;
        countedAt = 0;
        nextAttemptAt = 0;
        failingSince = 0;
        countsOnPayment = false;
        renewal = null;
        parkedClean = false;
        mayRenew = false;
        if (!hasHoldThatMayLapse()) {
            holdExpiresAt = 0;
        }
    }

    @Override
    public OrderState clone() {
        try {
            return (OrderState) super.clone();
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }
}
