package larkspur.verify.evidence;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Place;
import larkspur.simulators.v1.Call;

/**
 * Traces one customer's orders to the intents that made them. An order doesn't show its key, so one that no 202 named is
 * known by its contents, and by the card that the ledger has for it.
 */
final class Origins {
    private final List<Intent> intents;

    /** The intents' places in their list, by the digest of their contents and by their card. Filled once an order lacks a 202. */
    private final Map<Object, List<Integer>> byClue = new HashMap<>();

    private final Map<String, Origin> byOrder = new HashMap<>();
    private final Set<String> answeredKeys = new HashSet<>();

    private Origins(Collection<Intent> intents) {
        this.intents = List.copyOf(intents);
    }

    /** By order id. An order that is left out resembles no request in the history. */
    static Map<String, Origin> trace(Collection<Intent> intents, List<OrderEvidence> orders) {
        Origins origins = new Origins(intents);
        origins.takeAccepted();
        // A card names one intent, while a customer's baskets can be equal. So an order without a card must not choose
        // first.
        origins.match(orders, (order, request) -> hasCard(order, request) && isSame(order, request), true);
        origins.match(orders, Origins::isSame, true);
        origins.match(orders, Origins::isSame, false);
        // So that an unanswered request whose order came out wrong is judged as that, and not taken for a stranger's.
        origins.match(orders, (order, request) -> hasContents(order, request) || hasCard(order, request), true);
        return origins.byOrder;
    }

    private void takeAccepted() {
        for (Intent intent : intents) {
            for (Exchange accepted : intent.tries(Outcome.ACCEPTED)) {
                answeredKeys.add(intent.key());
                byOrder.putIfAbsent(
                        accepted.getOrders(0).getId(), new Origin(Origin.Kind.ACCEPTED, intent, accepted.getPlace()));
            }
        }
    }

    /** With {@code unanswered}, looks only at unanswered tries of intents that have no order yet. */
    private void match(List<OrderEvidence> orders, BiPredicate<OrderEvidence, Place> alike, boolean unanswered) {
        for (OrderEvidence order : orders) {
            if (byOrder.containsKey(order.id())) {
                continue;
            }
            for (Intent intent : resembling(order)) {
                boolean answered = answeredKeys.contains(intent.key());
                if (unanswered && answered) {
                    continue;
                }
                Origin.Kind kind =
                        unanswered ? Origin.Kind.RESOLVED : answered ? Origin.Kind.SECOND : Origin.Kind.PHANTOM;
                for (Exchange sent : unanswered ? intent.tries(Outcome.UNKNOWN) : intent.tries()) {
                    if (!byOrder.containsKey(order.id()) && alike.test(order, sent.getPlace())) {
                        byOrder.put(order.id(), new Origin(kind, intent, sent.getPlace()));
                        if (unanswered) {
                            answeredKeys.add(intent.key());
                        }
                    }
                }
            }
        }
    }

    /** Those that share its contents or its card, in order. One customer may have millions of intents. */
    private List<Intent> resembling(OrderEvidence order) {
        if (byClue.isEmpty()) {
            indexIntents();
        }
        List<Object> clues = new ArrayList<>();
        order.calls("authorize").forEach(call -> clues.add(call.getPaymentToken()));
        if (clues.isEmpty() && showsNoBasket(order)) {
            return intents;
        }
        order.sightings().stream()
                .limit(1)
                .forEach(first -> clues.add(first.order().getContentsDigest()));
        return clues.stream()
                .flatMap(clue -> byClue.getOrDefault(clue, List.of()).stream())
                .distinct()
                .sorted()
                .map(intents::get)
                .toList();
    }

    private void indexIntents() {
        for (int place = 0; place < intents.size(); place++) {
            for (Exchange sent : intents.get(place).tries()) {
                Place request = sent.getPlace();
                for (Object clue : List.of(OrderJson.digest(request.getContents()), request.getPaymentToken())) {
                    byClue.computeIfAbsent(clue, _ -> new ArrayList<>(1)).add(place);
                }
            }
        }
    }

    private static boolean showsNoBasket(OrderEvidence order) {
        return order.sightings().isEmpty()
                || order.sightings().getFirst().order().getBasketLost();
    }

    private static boolean isSame(OrderEvidence order, Place request) {
        boolean showsNoBasket = showsNoBasket(order);
        if (showsNoBasket && order.calls("authorize").isEmpty()) {
            // With no card on record, only its first call to the warehouse tells whose it is.
            Contents asked = request.getContents();
            long total = Requests.total(asked);
            return order.calls(total == 0 ? "reserve" : "check").stream()
                    .anyMatch(call -> call.getAmount() == total
                            && (call.getAmended() || Requests.units(call).equals(Requests.units(asked)))
                            && Requests.hasMetadataOf(asked, call));
        }
        return hasCard(order, request)
                ? showsNoBasket || hasContents(order, request)
                : order.calls("authorize").isEmpty() && hasContents(order, request);
    }

    private static boolean hasContents(OrderEvidence order, Place request) {
        return !order.sightings().isEmpty()
                && order.sightings().getFirst().order().getContentsDigest() == OrderJson.digest(request.getContents());
    }

    private static boolean hasCard(OrderEvidence order, Place request) {
        for (Call call : order.calls()) {
            if (call.getOperation().equals("authorize")
                    && call.getPaymentToken().equals(request.getPaymentToken())) {
                return true;
            }
        }
        return false;
    }
}
