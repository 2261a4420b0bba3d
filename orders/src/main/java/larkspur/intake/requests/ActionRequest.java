package larkspur.intake.requests;

import java.util.Optional;
import java.util.OptionalLong;
import larkspur.intake.changes.Wishes;
import larkspur.intake.operator.OrderActions;
import larkspur.intake.orders.Refusals;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Verb;
import larkspur.spi.Transaction;

/** Replays, cancels or dismisses an order. */
record ActionRequest(Request request, Verb verb, OrderName order) implements OrderChange {
    @Override
    public Optional<String> key() {
        return request.getActionKey() == 0 ? Optional.empty() : Optional.of(Long.toString(request.getActionKey()));
    }

    @Override
    public OptionalLong token() {
        return OrderChange.given(request.hasActionToken(), request.getActionToken());
    }

    @Override
    public Reply.Builder answer(Transaction tx) {
        return OrderActions.answer(tx, verb, order, OrderChange.tryOf(request));
    }

    @Override
    public Optional<Reply.Builder> answerArchived(Order archived, boolean repeated) {
        if (repeated || OrderActions.repeatsItsCard(request, archived.getReplayedCardsList())) {
            return Optional.of(Wishes.outcome(verb, archived).setRepeated(true));
        }
        if (!request.getPaymentToken().isEmpty()) {
            return Optional.of(Refusals.of(Refusal.CAPTURE_NOT_FAILED));
        }
        return Optional.of(
                verb == Verb.DISMISS ? Refusals.of(Refusal.NOT_DISMISSIBLE) : Wishes.outcome(verb, archived));
    }

    /** A cancellation's refusal is final, so a stray copy of one does nothing. */
    @Override
    public boolean isWrite() {
        return verb != Verb.CANCEL;
    }

    @Override
    public boolean isRepeatable() {
        return verb == Verb.CANCEL || request.getActionKey() != 0;
    }
}
