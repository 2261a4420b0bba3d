package larkspur.intake.orders;

import java.util.ArrayList;
import java.util.List;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.OrderAction;
import larkspur.intake.v1.Verb;

/** Keeps on an order who has asked for each of its changes. A shard's list of actions forgets, and has none of the storefront's. */
public final class Authorship {
    /** An order's other changes are bounded by their own limits. */
    private static final int LATEST_REPLAYS_KEPT = 12;

    private Authorship() {}

    /**
     * Adds an action to the order.
     *
     * @param by empty below cluster version 6, and for what the nodes do by themselves
     */
    public static void record(StoredOrder order, Verb verb, String subject, String by) {
        if (by.isEmpty()) {
            return;
        }
        List<OrderAction> actions = new ArrayList<>(order.state().actions);
        actions.add(OrderAction.newBuilder()
                .setVerb(verb)
                .setAt(order.tx().wallMillis())
                .setBy(by)
                .setSubject(subject)
                .build());
        List<OrderAction> replays =
                actions.stream().filter(each -> each.getVerb() == Verb.REPLAY).toList();
        if (replays.size() > LATEST_REPLAYS_KEPT) {
            actions.remove(replays.getFirst());
        }
        order.change(state -> state.actions = List.copyOf(actions));
    }

    /** Who has asked for what the event tells of, or empty. */
    public static String of(FeedEvent.Builder event, List<OrderAction> actions) {
        return switch (event.getKind()) {
            case ORDER_REPLAYED -> latest(actions, Verb.REPLAY, "");
            case ORDER_CANCELLED -> latest(actions, Verb.CANCEL, "");
            case REFUND_ACCEPTED, REFUND_PAID, REFUND_FAILED ->
                latest(actions, Verb.REFUND, event.getRefund().getId());
            case SHIPMENT_ADDED ->
                latest(actions, Verb.SHIP, event.getShipment().getTrackingNumber());
            default -> "";
        };
    }

    private static String latest(List<OrderAction> actions, Verb verb, String subject) {
        return actions.reversed().stream()
                .filter(action ->
                        action.getVerb() == verb && action.getSubject().equals(subject))
                .map(OrderAction::getBy)
                .findFirst()
                .orElse("");
    }
}
