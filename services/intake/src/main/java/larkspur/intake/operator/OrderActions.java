package larkspur.intake.operator;

import java.util.List;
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
        Action keyed = ActionKeys.request(verb, name, request.getActionKey());
        boolean repeated = ActionKeys.has(tx, keyed);
        Optional<StoredOrder> order = StoredOrder.find(tx, name);
        if (order.isEmpty()) {
            Reply.Builder elsewhere = Storefront.notHere(tx, name);
            // An archived order accepts a replay, and refuses the other two.
            if (!repeated && verb == Verb.REPLAY && elsewhere.hasLookup()) {
                ActionKeys.add(tx, keyed);
            }
            return elsewhere.setRepeated(repeated);
        }
        if (repeated) {
            return Storefront.vetted(
                    Reply.newBuilder().setOrder(order.get().show()).setRepeated(true), List.of(order.get()));
        }
        if (order.get().lacksVersion()) {
            return Storefront.refuse(Refusal.NOT_RECONCILED);
        }
        boolean changesNothing = verb == Verb.REPLAY && order.get().letterCount() == 0;
        Optional<Refusal> refusal = Interventions.apply(verb, order.get(), tx.incarnation());
        if (refusal.isPresent()) {
            return Storefront.refuse(refusal.get());
        }
        ActionKeys.add(tx, keyed);
        if (!changesNothing) {
            ActionLog.record(
                    tx, Action.newBuilder().setVerb(verb).setOrder(name).setSequence(request.getAfterAction()));
        }
        return Reply.newBuilder().setOrder(order.get().show());
    }
}
