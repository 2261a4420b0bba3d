package larkspur.intake.waits;

import java.util.List;
import larkspur.events.CardKeys;
import larkspur.events.v1.Checkout;
import larkspur.events.v1.Step;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.recovery.Ledger;
import larkspur.intake.v1.PaymentWait;
import larkspur.intake.v1.Wait;
import larkspur.platform.Feature;
import larkspur.spi.RecoveryRow;
import larkspur.spi.v1.StoredRecovery;

/**
 * Decides whether a recovered order whose card was declined may still get another. A wait that times out leaves no trace at the provider, but
 * none times out early. So no history can have rejected the order while a try is left and the wait's end lies ahead.
 */
public final class RecoveredCheckouts {
    /** For the difference between two leaders' times of day. */
    private static final long CLOCK_ERROR_MILLIS = 5000;

    private RecoveredCheckouts() {}

    public static boolean mayGetAnotherCard(StoredOrder order, Ledger ledger) {
        OrderState state = order.state();
        Checkout checkout = PaymentWaits.checkoutOf(order);
        StoredRecovery recovery = RecoveryRow.read(order.tx());
        // A recovery that the data doesn't show may have rejected it, as one from a copy without its basket does.
        boolean isOnlyRecovery = recovery.getUnfinishedSince() != 0 && !recovery.getMissedARecovery();
        if (checkout == null
                || !isOnlyRecovery
                || !Feature.RECORDED_OUTCOMES.isOnAt(order.tx().clusterVersion())
                || state.isFinal()
                || state.hasBeenAuthorized()
                || ledger.hasAnyEffect()
                || ledger.hasChallengeTimedOut()
                || ledger.failedAuthorizations() >= checkout.getTries()) {
            return false;
        }
        // A wait that the lost history has opened ends later than the copy's.
        long earliestEnd = Math.max(
                earliestOpening(order, ledger) + checkout.getTimeoutMillis(),
                state.waits.getPayment().getWait().getUntil());
        return Math.max(order.tx().wallMillis(), order.providerMillis()) + CLOCK_ERROR_MILLIS < earliestEnd;
    }

    /** A wait for a card opens after the order's acceptance, the passes that let it go to payment, and its latest card. */
    private static long earliestOpening(StoredOrder order, Ledger ledger) {
        long cardAt = ledger.latestAuthorization().map(CardKeys::timeIn).orElse(0L);
        return order.state().waits.getWaitsList().stream()
                .filter(wait -> wait.getTerms().getBefore() == Step.PAYMENT && wait.getState() == Wait.State.PASSED)
                .mapToLong(wait -> wait.getEnd().getAt())
                .reduce(Math.max(order.acceptedAt(), cardAt), Math::max);
    }

    /** The replay asks the shopper for a card, so one that the provider has not seen is dropped, and costs no try. */
    public static void awaitCardAfterReplay(StoredOrder order, Ledger ledger, String reference, String declineCode) {
        List<String> tried = CardKeys.namesIn(ledger.calls());
        PaymentWait stored = order.state().waits.getPayment();
        PaymentWait.Builder payment = stored.toBuilder()
                .clearCards()
                .addAllCards(stored.getCardsList().stream()
                        .filter(card -> tried.contains(Cards.nameOf(card)))
                        .toList())
                .setAfterReplay(PaymentWaits.forAnotherCard(reference, declineCode));
        Waits.changeList(order, list -> list.setPayment(payment));
    }

    /** What an earlier recovery has decided holds no longer. */
    public static void reset(StoredOrder order) {
        PaymentWaits.forgetReplay(order);
    }
}
