package larkspur.intake.recovery;

import larkspur.events.Decision;
import larkspur.events.Effect;
import larkspur.events.v1.Reason;
import larkspur.intake.v1.Status;

/** What becomes of an order in a recovery. */
public sealed interface Ruling {
    record Confirmed() implements Ruling {}

    /** It is cancelled, and undone. */
    record Cancelled() implements Ruling {}

    /** It is rejected, and undone. */
    record Rejected(Reason reason) implements Ruling {}

    /** It can't go on. It is cancelled once a provider has a note of that. */
    record ToCancel() implements Ruling {}

    /** It stays open at the step after its last effect. */
    record StaysOpen() implements Ruling {}

    /**
     * What the shard has of the order. One that it had lost is pending.
     *
     * @param canGoOn it has its basket, and nobody has asked to cancel it
     * @param keyContested a listed order has the same idempotency key
     */
    record Stored(Status status, Reason reason, boolean charged, boolean canGoOn, boolean keyContested) {}

    /** The first row that matches wins, even over the stored status, since a copy can hold a write that the cluster then dropped. */
    static Ruling of(Stored order, Ledger ledger) {
        if (ledger.wasCaptureAsked() || order.charged) {
            return new Confirmed();
        }
        // Releases before notes told the customer first.
        if (ledger.hasNote(Decision.CANCELLED) || order.status == Status.CANCELLED) {
            return new Cancelled();
        }
        if (ledger.isRefused(Effect.HOLD)) {
            return new Rejected(Reason.PAYMENT_DECLINED);
        }
        if (ledger.isRefused(Effect.RESERVATION) || ledger.wasFoundSoldOut()) {
            return new Rejected(Reason.OUT_OF_STOCK);
        }
        if (ledger.isRefused(Effect.BOOKING)) {
            return new Rejected(Reason.UNDELIVERABLE);
        }
        // The only trace of a cancellation by release 0.1.0 or 0.2.0.
        if (ledger.wasUndoneAtWarehouse() && order.status != Status.REJECTED) {
            return new Cancelled();
        }
        if (ledger.standing(Effect.BOOKING).isPresent() || order.status == Status.CONFIRMED) {
            return new Confirmed();
        }
        if (order.status == Status.REJECTED) {
            return new Rejected(order.reason);
        }
        // Only a finished order can be erased, and the providers have deleted the calls that say how this one ended.
        if (ledger.hasNote(Decision.ERASED)) {
            return new Cancelled();
        }
        boolean keyTaken = order.keyContested && !ledger.hasAnyEffect();
        return order.canGoOn && !keyTaken ? new StaysOpen() : new ToCancel();
    }
}
