package larkspur.intake.recovery;

import java.util.Optional;
import larkspur.events.Decision;
import larkspur.events.Effect;
import larkspur.events.v1.Reason;
import larkspur.intake.orders.Fact;
import larkspur.intake.orders.Fact.Ending;
import larkspur.intake.orders.OrderState;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.RecoveryNote;
import larkspur.intake.v1.Status;
import larkspur.spi.v1.Verdict;

/** Reads from the providers' records how an order has ended. */
final class Ruling {
    private Ruling() {}

    /**
     * The first row that matches wins, even over the stored status, since a copy can hold a write that the cluster then dropped.
     *
     * @param stored what the shard has of the order. One that it had lost is pending
     * @return nothing if the order is open, or keeps a rejection that the providers no longer show
     */
    static Optional<Ending> endingOf(OrderState stored, Ledger ledger) {
        if (ledger.wasCaptureAsked() || stored.charge == Charge.CHARGED) {
            return Optional.of(confirmation(ledger));
        }
        // Releases before notes told the customer first.
        if (ledger.hasNote(Decision.CANCELLED) || stored.status == Status.CANCELLED) {
            return Optional.of(new Fact.Cancelled(ledger.reasonOfCancellation()));
        }
        if (ledger.decline().isPresent() && canBeEndedByDecline(stored, ledger)) {
            return ledger.decline().map(decline -> new Fact.Declined(decline.getReceipt(), decline.getCode()));
        }
        if (ledger.wasFoundSoldOut()) {
            return Optional.of(new Fact.SoldOut());
        }
        if (ledger.isOutOfStock()) {
            return Optional.of(new Fact.OutOfStock());
        }
        if (ledger.isUndeliverable()) {
            return Optional.of(new Fact.Undeliverable());
        }
        // The only trace of a cancellation by release 0.1.0 or 0.2.0.
        if (ledger.wasUndoneAtWarehouse() && stored.status != Status.REJECTED) {
            return Optional.of(new Fact.Cancelled(Reason.NO_REASON));
        }
        if ((ledger.isBookedAndPassed() && knowsItsTotal(stored, ledger)) || stored.status == Status.CONFIRMED) {
            return Optional.of(confirmation(ledger));
        }
        // Only a finished order can be erased, and the providers have deleted the calls that say how this one ended.
        if (ledger.hasNote(Decision.ERASED) && stored.status != Status.REJECTED) {
            return Optional.of(new Fact.Cancelled(Reason.NO_REASON));
        }
        return Optional.empty();
    }

    /** An open order is cancelled unless it has its basket and its total, nobody has asked to cancel it, and no other order has a better right to its key. */
    static boolean canGoOn(OrderState stored, boolean hasBasket, RecoveryNote note, Ledger ledger) {
        return hasBasket
                && knowsItsTotal(stored, ledger)
                && !note.getWasArchived()
                && !stored.wishes(Decision.CANCELLED)
                && (!note.getKeyContested() || ledger.hasAnyEffect());
    }

    private static boolean canBeEndedByDecline(OrderState stored, Ledger ledger) {
        // A confirmed order's replay may be declined too, and a restored adapter finds that decline but not the failed
        // capture.
        if (stored.status == Status.CONFIRMED) {
            return !stored.hasCaptureFailed() && ledger.wasHoldVoidedUnconfirmed();
        }
        // An adapter that has lost the order's hold may still show a card that was declined before it.
        return ledger.holdsMade() > 0 || !stored.hasBeenAuthorized();
    }

    /** An order whose amendment is lost would be charged for the goods that it has dropped, unless its hold shows the lower total. */
    private static boolean knowsItsTotal(OrderState stored, Ledger ledger) {
        return !ledger.showsUnknownAmendment(stored) || ledger.lowestTotal().orElse(stored.total) < stored.total;
    }

    private static Ending confirmation(Ledger ledger) {
        return new Fact.Confirmed(
                ledger.made(Effect.BOOKING).map(Verdict::getReceipt).orElse(""), ledger.bookingAwaitedDispatch());
    }
}
