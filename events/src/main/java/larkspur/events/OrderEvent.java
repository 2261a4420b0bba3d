package larkspur.events;

import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.rules.Message;
import larkspur.rules.Subject;
import larkspur.rules.v1.OutageClock;

/**
 * What the services tell each other about an order. The order's name and basket go with each event's {@link Subject}. Times are
 * milliseconds since 1970, and an expiry of 0 means never.
 */
public sealed interface OrderEvent extends Message.Payload {
    // From intake.
    record OrderPlaced(long total, String currency, String paymentToken, ByteString keyDigest) implements OrderEvent {}

    record OrderConfirmed(long total, String currency) implements OrderEvent {}

    /** An operator has cancelled it, or its card was declined in a replay. */
    record OrderCancelled(boolean declined) implements OrderEvent {}

    /** An operator has replayed what this step parked. The expiry is that of the order's hold, if intake knows it. */
    record Replayed(Step step, Scope scope, OptionalLong holdExpiresAt) implements OrderEvent {
        /** What the step is to do. */
        public enum Scope {
            /** Send again the captures and undos that were refused. */
            FOLLOW_UPS,
            /** Also resume the order, which was stuck. */
            RESUME,
            /** Resume it with a new hold. */
            RENEW_HOLD,
            /** The same, but no operator has asked: the providers show that hold already, and a restore has forgotten it. */
            RETRACE_RENEWAL,
            /** Forget the captures and undos that were refused. */
            DISMISS
        }

        public boolean resumes() {
            return scope == Scope.RESUME || renews();
        }

        public boolean renews() {
            return scope == Scope.RENEW_HOLD || scope == Scope.RETRACE_RENEWAL;
        }

        @Override
        public int type() {
            return Steps.replayedKind(step).getNumber();
        }
    }

    // From payment.
    record PaymentAuthorized(long holdExpiresAt) implements OrderEvent {}

    /** It is {@code neverHeld} if payment's provider has shown, since the last cold start, that the order had no hold. */
    record PaymentDeclined(boolean neverHeld) implements OrderEvent {}

    record PaymentCaptured() implements OrderEvent {}

    /** The order has no hold, and no call made so far can give it one. */
    record HoldReleased() implements OrderEvent {}

    /** A replay has replaced the order's hold. */
    record HoldRenewed(long holdExpiresAt) implements OrderEvent {}

    // From stock.
    record StockReserved(long holdExpiresAt) implements OrderEvent {}

    record OutOfStock() implements OrderEvent {}

    // From shipping.
    record ShipmentBooked(String trackingNumber, long holdExpiresAt) implements OrderEvent {}

    record Undeliverable() implements OrderEvent {}

    /** A cancelled order has no booking, and never will. */
    record ShipmentCancelled(boolean declined) implements OrderEvent {}

    // From any step.
    /** It is {@code atPayment} if a step of the warehouse's could not look the order up at payment's provider. */
    record StepDelayed(Step step, long failingMillis, long nextAttemptAt, boolean atPayment) implements OrderEvent {}

    /**
     * The order waits for an operator. It is clean if the step's forward call certainly has no effect, now or later. If its
     * message is marked to be reconciled, that is so only unless the providers are ahead of the step.
     *
     * @param nextTry the count in the first forward key that can have had no effect, or 0 if that is unknown
     * @param holdVoided the step can't go on because a look-up has shown the order's hold to be voided
     */
    record StepParked(Step step, Reason reason, String error, boolean clean, int nextTry, boolean holdVoided)
            implements OrderEvent {}

    /** A capture, an undo or the event that asks for one needs an operator. */
    record FollowUpParked(Step step, Reason reason, String error) implements OrderEvent {}

    /** The providers show that the order was cancelled, or its renewal declined, at a time that the stores have forgotten. */
    record FoundCalledOff(boolean declined) implements OrderEvent {}

    /** About no one order. */
    record OutageTicked(Step step, OutageClock clock) implements OrderEvent {}

    @Override
    default int type() {
        return Events.typeOf(getClass());
    }

    @Override
    default ByteString encode(Subject subject) {
        return EventFormat.encode(this, subject.body()).toByteString();
    }
}
