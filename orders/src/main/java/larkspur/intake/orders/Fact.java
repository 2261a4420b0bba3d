package larkspur.intake.orders;

import java.util.List;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.Status;

/**
 * Something that has happened to an order. A live order learns it from a step's event or an operator's command, and a recovered one from
 * the providers' records. {@link Lifecycle} says what each does. Times are milliseconds since 1970, and an expiry of 0 means never.
 */
public sealed interface Fact {
    // The way forward.

    record Authorized(long holdExpiresAt, String reference) implements Fact {}

    /** The payment begins or ends a wait for its shopper. The reference is that of a payment which may yet hold, or "". */
    record ShopperAwaited(String reference) implements Fact {}

    record Reserved() implements Fact {}

    /** It has been booked, and must wait before its confirmation. */
    record Booked(String trackingNumber) implements Fact {}

    /** The step has spoken of the order, so the steps before it are done. */
    record Reached(Step step) implements Fact {}

    record Captured() implements Fact {}

    record Dispatched(String trackingNumber) implements Fact {}

    /** The warehouse has named the lines that it lacks. The rejection follows at once. */
    record FoundShort(String lines) implements Fact {}

    // The endings.

    /** A fact that makes an open order final. */
    sealed interface Ending extends Fact {
        default Status status() {
            return Status.REJECTED;
        }
    }

    record Confirmed(String trackingNumber, boolean awaitsDispatch) implements Ending {
        @Override
        public Status status() {
            return Status.CONFIRMED;
        }
    }

    record Declined(String reference, String code) implements Ending {}

    /** A check has found the goods lacking before the card got a hold. */
    record SoldOut() implements Ending {}

    record OutOfStock() implements Ending {}

    record Undeliverable() implements Ending {}

    /** Only a cancellation that nobody asked for has a reason. */
    record Cancelled(Reason reason) implements Ending {
        @Override
        public Status status() {
            return Status.CANCELLED;
        }
    }

    /** A restored copy holds an ending that the cluster dropped before anybody was told of it. */
    record Reopened() implements Fact {}

    // Trouble, and the ways out of it.

    record Stuck(Reason reason) implements Fact {}

    /** The step has given up its forward call. It is clean if that call certainly has no effect, now or later. */
    record Parked(Step step, Reason reason, boolean clean) implements Fact {}

    /**
     * The order's parked work is taken up.
     *
     * @param mayRenew the replay may still replace a hold that turns out to be at its end
     * @param atPayment some of that work is payment's
     */
    record Replayed(boolean mayRenew, boolean atPayment) implements Fact {}

    /** The step is about to make its forward call again. */
    record Resumed(Step step) implements Fact {}

    record CaptureFailed() implements Fact {}

    /** A capture that has failed is about to be tried again, or may yet execute. */
    record CaptureResumed() implements Fact {}

    /** An operator has given up the refused calls of these steps. */
    record Dismissed(List<Step> steps) implements Fact {}

    // The hold.

    record RenewalBegan(Renewal renewal) implements Fact {}

    record HoldRenewed(long holdExpiresAt, String reference) implements Fact {}

    record HoldReleased() implements Fact {}

    /** Payment has nothing to void, and will make no hold unasked. */
    record NothingHeld() implements Fact {}

    /** The clock or the provider's records show how the hold stands. */
    record HoldFound(Hold hold, long holdExpiresAt) implements Fact {}
}
