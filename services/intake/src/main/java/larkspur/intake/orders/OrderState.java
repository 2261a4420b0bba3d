package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import java.util.List;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.backlog.Backlogs.Tally;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.OrderRow.Ending;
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

    /** The sum of the basket's lines. */
    long total;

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

    /** An operator has given up what was still owed on it. */
    boolean dismissed;

    /** Until it is finished: the store's incarnation in which it was last known not to be behind the providers. */
    int incarnation;

    /** Readers have been told that its hold and its charge are unknown. */
    boolean unverified;

    /** Until it is finished: the store's incarnation in which it last changed. */
    int changedIn;

    /** It has changed since a cold start, but its version could not leap, since no provider had told the time. */
    boolean owesLeap;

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

    /** The store's incarnation in which a look-up has shown that no capture had been made. Only intake can start one after that. */
    int unchargedIn;

    /** The providers had done something for it that a cold start may have made the steps forget. */
    boolean reconciled;

    /** What its latest look-up says of an ending that intake doesn't know. */
    Ending foundEnding = Ending.NO_ENDING;

    /** Its own step parked it, and had no call that may have taken effect. */
    boolean parkedClean;

    /** The count in the first forward key that could have had no effect then, or 0 if that is unknown. */
    int parkedBeforeTry;

    /** Instead, if an outage kept the step from looking it up: the count in the first forward key that the step had not sent. */
    int unsentFromTry;

    /** The store's incarnation in which an operator asked for its latest replay, or 0 if that was only retraced. */
    int replayAskedIn;

    /** An operator's replay is under way, and has neither made nor renewed a hold yet. */
    boolean mayRenew;

    /** Its dead letter says, or said until this replay, that it may have been cancelled. */
    boolean warnedOfVoid;

    boolean isFinal() {
        return status == Status.CONFIRMED || status == Status.REJECTED || status == Status.CANCELLED;
    }

    boolean isMoving() {
        return status == Status.PENDING || status == Status.REPLAYING;
    }

    /** An order has changed in this incarnation before it is shown or takes a command. */
    boolean isKnownUncharged() {
        return unchargedIn == changedIn;
    }

    /** Its money is where it will stay. It may still get a dead letter, but readers see nothing of that. */
    boolean isSettled() {
        return isFinal() && (status == Status.CONFIRMED ? charge == Charge.CHARGED : hold == Hold.NONE);
    }

    /** A restore may have forgotten that its customer was told so. */
    boolean mayHaveBeenRejected() {
        return foundEnding == Ending.CARD_DECLINED
                || foundEnding == Ending.STEP_REJECTED
                || foundEnding == Ending.RENEWAL_DECLINED;
    }

    /** The {@link #parkedBeforeTry} of its step or its renewal. Only one of them can have parked it. */
    int nextTry() {
        return renewal == null ? parkedBeforeTry : renewal.parkedBeforeTry();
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
        return tally() == Tally.FINISHED && letters.isEmpty() && holdExpiresAt == 0 && !owesLeap;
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
        unchargedIn = 0;
        reconciled = false;
        foundEnding = Ending.NO_ENDING;
        parkedClean = false;
        parkedBeforeTry = 0;
        unsentFromTry = 0;
        replayAskedIn = 0;
        mayRenew = false;
        warnedOfVoid = false;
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
