package larkspur.intake.operator;

import java.util.Optional;
import larkspur.intake.orders.Interventions;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Storefront;
import larkspur.intake.v1.Action;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Verb;
import larkspur.rules.Transaction;

/** Answers an operator's request to replay, cancel or dismiss one order, and records it in the {@link ActionLog}. */
public final class OrderActions {

    private OrderActions() {}

    public static Reply.Builder answer(Transaction tx, Verb verb, OrderName name, Request request) {
        Optional<StoredOrder> order = StoredOrder.find(tx, name);
        if (order.isEmpty()) {
            return Storefront.notHere(tx, name);
        }
        Action.Builder action = Action.newBuilder()
                .setVerb(verb)
                .setOrder(name)
                .setKey(request.getActionKey())
                .setSequence(request.getAfterAction());
        if (ActionLog.has(tx, action)) {
            return Reply.newBuilder().setOrder(order.get().show()).setRepeated(true);
        }
        boolean changesNothing = verb == Verb.REPLAY && order.get().letterCount() == 0;
        Optional<Refusal> refusal = Interventions.apply(verb, order.get());
        if (refusal.isPresent()) {
            return Storefront.refuse(refusal.get());
        }
        if (!changesNothing) {
            ActionLog.record(tx, action);
        }
        return Reply.newBuilder().setOrder(order.get().show());
    }
}
