package larkspur.intake.operator;

import java.util.List;
import java.util.Optional;
import larkspur.events.CardKeys;
import larkspur.events.Steps;
import larkspur.events.v1.Step;
import larkspur.intake.changes.Wishes;
import larkspur.intake.keys.KeyedTry;
import larkspur.intake.keys.RefusalFence;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.orders.Refusals;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.saga.OperatorCommands;
import larkspur.intake.storefront.Storefront;
import larkspur.intake.v1.Action;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.DeadLetterFilter;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Verb;
import larkspur.spi.Transaction;

/** Answers a request to replay, cancel or dismiss one order, and records an operator's in the {@link ActionLog}. */
public final class OrderActions {
    private static final DeadLetterFilter PAYMENTS = DeadLetterFilter.newBuilder()
            .setService(Steps.service(Step.PAYMENT))
            .build();

    private OrderActions() {}

    public static Reply.Builder answer(Transaction tx, Verb verb, OrderName name, KeyedTry attempt) {
        Request request = attempt.request();
        Action keyed = ActionKeys.request(verb, name, request.getActionKey());
        Optional<StoredOrder> order = StoredOrder.find(tx, name);
        boolean repeated = ActionKeys.has(tx, keyed)
                || mayHaveLostItsKey(tx, keyed, order)
                || order.filter(found -> !found.hasParkedCapture()
                                && repeatsItsCard(request, found.state().waits.getReplayedCardsList()))
                        .isPresent();
        if (order.isEmpty()) {
            Reply.Builder elsewhere = Storefront.notHere(tx, name);
            // An archived order accepts a plain replay, and refuses all else.
            if (!repeated && verb == Verb.REPLAY && request.getPaymentToken().isEmpty() && elsewhere.hasLookup()) {
                ActionKeys.add(tx, keyed);
            }
            return elsewhere.setRepeated(repeated);
        }
        if (request.getWished()
                || (repeated
                        && (order.get().awaitsNote()
                                || Wishes.tookEffect(verb, order.get().show())))) {
            return outcome(verb, order.get(), request).setRepeated(repeated);
        }
        boolean changesNothing = order.get().awaitsNote()
                || (verb == Verb.REPLAY && order.get().letterCount() == 0)
                || (verb == Verb.CANCEL && order.get().status() == Status.CANCELLED);
        if (request.hasSeenLetters()
                && !DeadLetters.areAmong(order.get(), request.getSeenLetters().getNumbersList())) {
            return Refusals.of(Refusal.UNSEEN_LETTER);
        }
        if (!repeated
                && request.getActionKey() != 0
                && (request.hasSeenLetters()
                        || OperatorCommands.mayOverturnRefusal(verb, order.get(), request.getPaymentToken()))) {
            Optional<Reply.Builder> stale = RefusalFence.challenge(tx, attempt);
            if (stale.isPresent()) {
                return stale.get();
            }
        }
        Optional<Refusal> refusal =
                OperatorCommands.apply(verb, order.get(), request.getPaymentToken(), request.getBy());
        if (refusal.isPresent()) {
            // A request that waits behind a wish has done nothing yet. Like a repeat, it is then asked again as it is.
            return refuse(refusal.get(), order.get()).setRepeated(refusal.get() == Refusal.NOT_NOTED);
        }
        if (!repeated) {
            ActionKeys.add(tx, keyed);
        }
        if (!changesNothing && !request.getByStorefront()) {
            ActionLog.record(
                    tx,
                    Action.newBuilder()
                            .setVerb(verb)
                            .setOrder(name)
                            .setSequence(request.getAfterAction())
                            .setBy(request.getBy()));
        }
        return outcome(verb, order.get(), request);
    }

    /** Recovery brings a dismissal back without its key. One that finds nothing more to dismiss is taken for its repeat. */
    private static boolean mayHaveLostItsKey(Transaction tx, Action keyed, Optional<StoredOrder> order) {
        return keyed.getVerb() == Verb.DISMISS
                && keyed.getKey() != 0
                && tx.timeline() > 0
                && order.map(StoredOrder::letterCount).orElse(0) == 0;
    }

    /** Recovery brings a replay's new card back without its key too. While the capture is parked, the same card may be meant anew. */
    public static boolean repeatsItsCard(Request request, List<String> replayedCards) {
        return !replayedCards.isEmpty()
                && request.getActionKey() != 0
                && !request.getPaymentToken().isEmpty()
                && replayedCards.contains(CardKeys.nameOf(request.getPaymentToken()));
    }

    /** A request that has made its wish only waits for the note. Made again, it could dismiss a dead letter that nobody has seen. */
    public static Optional<Request> followUp(Request request, Reply reply) {
        if (reply.getRefusal() != Refusal.NOT_NOTED) {
            return Optional.empty();
        }
        Request.Builder wished = request.toBuilder().setWished(true);
        // A card's key is how its outcome is found.
        return Optional.of(
                reply.getRepeated() ? request : (request.hasReplaceCard() ? wished : wished.clearActionKey()).build());
    }

    private static Reply.Builder outcome(Verb verb, StoredOrder order, Request request) {
        return (verb == Verb.REPLAY ? awaitsNewCard(order, request) : order.awaitsNote())
                ? refuse(Refusal.NOT_NOTED, order)
                : Wishes.outcome(verb, order.show());
    }

    /**
     * Until the provider has heard of a replay with a new card, a restore can lose it without a trace, and then charges the old card. So
     * it is answered only once the charge has ended, or is parked and needs an operator.
     */
    private static boolean awaitsNewCard(StoredOrder order, Request request) {
        return !request.getPaymentToken().isEmpty()
                && order.show().getCharge() == Charge.CHARGING
                && DeadLetters.of(order, PAYMENTS).isEmpty();
    }

    private static Reply.Builder refuse(Refusal refusal, StoredOrder order) {
        if (refusal == Refusal.NOT_NOTED) {
            order.awaitChange();
        }
        return Refusals.of(refusal);
    }
}
