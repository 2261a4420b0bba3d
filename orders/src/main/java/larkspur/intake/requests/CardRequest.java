package larkspur.intake.requests;

import java.util.Optional;
import java.util.OptionalLong;
import larkspur.events.CardKeys;
import larkspur.events.PackedBasket;
import larkspur.intake.changes.Wishes;
import larkspur.intake.keys.RefusalFence;
import larkspur.intake.operator.ActionLog;
import larkspur.intake.orders.Refusals;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.PaymentWait;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Verb;
import larkspur.intake.waits.Cards;
import larkspur.intake.waits.PaymentWaits;
import larkspur.spi.Transaction;

/**
 * Gives another card for one that was declined. No note can hold a token, so a restore would lose the card until the provider has heard of
 * it. The request is therefore answered only once its authorization has an outcome.
 */
record CardRequest(Request request) implements OrderChange {
    @Override
    public OrderName order() {
        return request.getReplaceCard();
    }

    @Override
    public Optional<String> key() {
        return Optional.of(Long.toString(request.getActionKey()));
    }

    @Override
    public OptionalLong token() {
        return OrderChange.given(request.hasActionToken(), request.getActionToken());
    }

    @Override
    public Reply.Builder answer(Transaction tx) {
        return ActionLog.recording(tx, request, Verb.PASS, order(), OrderChange.onOrder(tx, order(), this::answer));
    }

    private Reply.Builder answer(StoredOrder order) {
        Optional<PaymentWait.Card> earlier =
                Cards.find(order.state(), request.getActionKey(), request.getPaymentToken());
        // A card that a restore has lost is known only by its token. If the order is asking for a card, the shopper may
        // be giving that one anew.
        if (earlier.isPresent() && (earlier.get().getKey() != 0 || !PaymentWaits.needsCard(order))) {
            return repeat(order, earlier.get());
        }
        if (!PaymentWaits.needsCard(order)) {
            return Refusals.of(Refusal.NO_CARD_NEEDED);
        }
        return RefusalFence.challenge(order.tx(), OrderChange.tryOf(request)).orElseGet(() -> {
            PaymentWaits.replaceCard(order, request.getActionKey(), request.getPaymentToken(), request.getBy());
            return Wishes.awaitNote(order);
        });
    }

    private Reply.Builder repeat(StoredOrder order, PaymentWait.Card card) {
        if (!order.state().isFinal() && card.getTokenHash() != CardKeys.hashOf(request.getPaymentToken())) {
            return Refusals.of(Refusal.KEY_REUSED);
        }
        Cards.keepForReplay(order);
        PaymentWait.Card present = Cards.find(order.state(), request.getActionKey(), request.getPaymentToken())
                .orElseThrow();
        return switch (Cards.outcomeOf(order.state(), present)) {
            case UNDECIDED -> Wishes.awaitNote(order).setRepeated(!request.getWished());
            case TRIED -> Reply.newBuilder().setOrder(order.show()).setRepeated(!request.getWished());
            case NEVER_TRIED -> Refusals.of(Refusal.NO_CARD_NEEDED);
        };
    }

    /** Only the order's row has the keys of its cards. */
    @Override
    public Optional<Reply.Builder> answerArchived(Order archived, boolean repeated) {
        boolean mayHaveCards = PackedBasket.of(archived.getBasket()).checkout() != null
                || !PackedBasket.hasLines(archived.getBasket());
        return mayHaveCards ? Optional.empty() : Optional.of(Refusals.of(Refusal.NO_CARD_NEEDED));
    }
}
