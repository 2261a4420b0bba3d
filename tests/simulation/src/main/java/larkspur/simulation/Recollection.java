package larkspur.simulation;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import larkspur.intake.keys.ClientKeys;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Place;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.Requests;

/**
 * The evidence for {@code verify}, which knows only one history. It keeps the current answers, and the whole ledger of every order
 * that a provider has heard of. {@link AcrossRestores} judges the other answers.
 */
final class Recollection {
    static final long NO_BASKET =
            OrderJson.digest(Contents.newBuilder().setCurrency("USD").build());
    private static final Set<String> FORWARD = Set.of("check", "authorize", "reserve", "book", "capture", "dispatch");

    private final Forks forks;
    private final List<Call> calls;
    private final List<Exchange> answers;
    /** By order, the request that made it. */
    private final Map<String, Exchange> requests = new HashMap<>();

    private final Set<String> returned;
    private final Set<String> leftOut = new HashSet<>();

    private Recollection(Forks forks, List<Exchange> history, List<Exchange> audit, List<Call> calls) {
        this.forks = forks;
        this.answers = Stream.concat(history.stream(), audit.stream()).toList();
        this.calls = calls;
        traceRequests();
        this.returned = returnedWithoutABasket();
        leftOut.addAll(lostUnheard());
        leftOut.addAll(displaced(audit));
    }

    static Evidence of(Forks forks, List<Exchange> history, List<Exchange> audit, List<Call> calls) {
        if (forks.all().isEmpty()) {
            return new Evidence(history, audit, calls);
        }
        var recollection = new Recollection(forks, history, audit, calls);
        return new Evidence(
                history.stream().map(recollection::recalled).toList(),
                audit.stream().map(recollection::recalled).toList(),
                calls.stream().filter(recollection::binds).toList());
    }

    /** The run as it stood when the fork with this index ended its history. */
    static Evidence before(int index, Forks forks, List<Exchange> history, List<Call> calls) {
        long micros = forks.all().get(index).startMicros();
        return of(
                forks.before(index),
                history.stream()
                        .filter(exchange -> exchange.getSentMicros() < micros)
                        .map(exchange -> exchange.getAnsweredMicros() < micros ? exchange : unanswered(exchange))
                        .toList(),
                List.of(),
                calls.stream().filter(call -> call.getReceivedMicros() < micros).toList());
    }

    static boolean hasNoBasket(SeenOrder order) {
        return order.getContentsDigest() == NO_BASKET;
    }

    /** No two baskets, cards or maps of metadata are alike. */
    private void traceRequests() {
        Map<Object, Exchange> placings = new HashMap<>();
        answers.stream().filter(Exchange::hasPlace).forEach(placing -> {
            placings.putIfAbsent(OrderJson.digest(placing.getPlace().getContents()), placing);
            placings.putIfAbsent(placing.getPlace().getPaymentToken(), placing);
            placings.putIfAbsent(Map.copyOf(placing.getPlace().getContents().getMetadataMap()), placing);
            placings.putIfAbsent(
                    List.of(
                            keyDigestOf(placing),
                            Requests.total(placing.getPlace().getContents())),
                    placing);
        });
        placings.remove("");
        placings.remove(Map.of());
        shown(answers.stream())
                .forEach(
                        order -> requests.computeIfAbsent(order.getId(), _ -> placings.get(order.getContentsDigest())));
        calls.forEach(call -> requests.computeIfAbsent(call.getOrder(), _ -> placings.get(call.getPaymentToken())));
        calls.forEach(call ->
                requests.computeIfAbsent(call.getOrder(), _ -> placings.get(Map.copyOf(call.getMetadataMap()))));
        // A check or a note may be all that is known of an order whose 202 was lost. Each names its key and its total.
        calls.forEach(call -> requests.computeIfAbsent(
                call.getOrder(), _ -> placings.get(List.of(call.getClientKeyDigest(), call.getAmount()))));
    }

    static String keyDigestOf(Exchange placing) {
        return HexFormat.of()
                .formatHex(ClientKeys.digestOf(
                                placing.getCustomer(), placing.getPlace().getKey())
                        .toByteArray());
    }

    /** Only an order that the copy lacks may have lost its basket. The copy has all that a provider had been asked about by then. */
    private Set<String> returnedWithoutABasket() {
        Set<String> orders = ids(shown(answers.stream()).filter(Recollection::hasNoBasket));
        orders.removeAll(ids(shown(answers.stream().filter(answer -> !forks.isForgotten(answer)))
                .filter(order -> !hasNoBasket(order))));
        long copyMicros = forks.all().stream().mapToLong(Fork::copyMicros).min().orElseThrow();
        calls.stream()
                .filter(call -> call.getReceivedMicros() < copyMicros)
                .forEach(call -> orders.remove(call.getOrder()));
        orders.retainAll(requests.keySet());
        return orders;
    }

    /** A restore loses an order that is neither in the copy nor known to a provider. */
    private Set<String> lostUnheard() {
        Set<String> orders = calls.stream().map(Call::getOrder).collect(toSet());
        orders.removeAll(ids(shown(answers.stream().filter(forks::isCurrent))));
        orders.removeAll(heardOrders());
        return orders;
    }

    /**
     * Each history can make an order of one key. Recovery gives the key to one of them, and calls the others off. Those must never
     * have had an effect that a fence could stop, and once one history is left, no answer to the key may name them.
     */
    private Set<String> displaced(List<Exchange> audit) {
        Set<String> kept = ids(shown(answers.stream()
                .filter(answer -> answer.hasPlace() && forks.isCurrent(answer) && !forks.isUnknownToATwin(answer))));
        kept.addAll(ids(shown(audit.stream())
                .filter(order -> !Set.of("cancelled", "rejected").contains(order.getStatus()))));
        calls.stream()
                .filter(call -> call.getExecuted() && FORWARD.contains(call.getOperation()))
                .map(Call::getOrder)
                .distinct()
                .filter(order -> !(hasRivalAtTheOtherProvider(order) && hasOnlyUndoneItsFirstStep(order)))
                .forEach(kept::add);
        Set<String> known = ids(shown(answers.stream().filter(forks::isCurrent)));
        known.addAll(heardOrders());
        return known.stream()
                .filter(requests::containsKey)
                .sorted(Comparator.comparing((String order) -> !kept.contains(order))
                        .thenComparing(order -> order))
                .collect(groupingBy(this::keyOf))
                .values()
                .stream()
                .flatMap(ofOneKey -> ofOneKey.stream().skip(1))
                .filter(order -> !kept.contains(order))
                .collect(toSet());
    }

    /**
     * A free order begins at the warehouse, and any other at payment. So if a key was sent with both kinds of content, neither provider has heard
     * of the rival, and each takes one history's first step. A booking needs both fences.
     */
    private boolean hasRivalAtTheOtherProvider(String order) {
        return requests.containsKey(order)
                && forks.mayHavePassed(keyOf(order).getFirst())
                && requests.keySet().stream()
                        .anyMatch(other -> keyOf(other).equals(keyOf(order)) && isFree(other) != isFree(order));
    }

    private boolean hasOnlyUndoneItsFirstStep(String order) {
        return calls.stream()
                .filter(call -> call.getOrder().equals(order) && call.getExecuted())
                .map(Call::getResult)
                .toList()
                .equals(isFree(order) ? List.of("reserved", "released") : List.of("authorized", "voided"));
    }

    private boolean isFree(String order) {
        return Requests.total(requests.getOrDefault(order, Exchange.getDefaultInstance())
                        .getPlace()
                        .getContents())
                == 0;
    }

    /** The closing of a key and a void are stored too, but alone they show only that the order's call never arrived. */
    private Set<String> heardOrders() {
        return calls.stream()
                .filter(call -> Providers.wasHeard(call)
                        && (FORWARD.contains(call.getOperation())
                                || !call.getReason().isEmpty()))
                .map(Call::getOrder)
                .collect(toSet());
    }

    private List<String> keyOf(String order) {
        Exchange request = requests.getOrDefault(order, Exchange.getDefaultInstance());
        return List.of(request.getCustomer(), request.getPlace().getKey());
    }

    /** A request whose answer doesn't count may still have made an order. */
    private Exchange recalled(Exchange exchange) {
        if (!forks.isCurrent(exchange)) {
            return unanswered(exchange);
        }
        Exchange.Builder recalled = exchange.toBuilder().clearOrders();
        for (SeenOrder order : exchange.getOrdersList()) {
            Exchange request = requests.get(order.getId());
            if (leftOut.contains(order.getId())) {
                continue;
            }
            if (request == null || !returned.contains(order.getId())) {
                recalled.addOrders(order);
                continue;
            }
            Place first = request.getPlace();
            recalled.addOrders(order.toBuilder().setContentsDigest(OrderJson.digest(first.getContents())));
            // With no basket to compare, the key returns its order whatever is sent under it.
            if (exchange.hasPlace()) {
                recalled.getPlaceBuilder().setContents(first.getContents()).setPaymentToken(first.getPaymentToken());
            }
        }
        return recalled.build();
    }

    /** No history can know of a call that another sent and a provider turned away. Only after {@code restore} must a capture be inferred. */
    private boolean binds(Call call) {
        List<Fork> hiding = switch (call.getOperation()) {
            case "capture" -> readsUnchargedAfter(call) ? forks.unannounced() : List.of();
            case "authorize" -> forks.all();
            default -> List.of();
        };
        boolean unknowable = !Providers.wasHeard(call)
                && hiding.stream().anyMatch(fork -> fork.mayHaveSent(call.getReceivedMicros()));
        return !unknowable && !leftOut.contains(call.getOrder());
    }

    private boolean readsUnchargedAfter(Call call) {
        return !Providers.wasHeard(call)
                && shown(answers.stream()
                                .filter(answer ->
                                        answer.getSentMicros() > call.getReceivedMicros() && forks.isCurrent(answer)))
                        .anyMatch(order -> order.getId().equals(call.getOrder())
                                && order.getCharge().equals("uncharged"));
    }

    private static Stream<SeenOrder> shown(Stream<Exchange> answers) {
        return answers.flatMap(answer -> answer.getOrdersList().stream());
    }

    private static Set<String> ids(Stream<SeenOrder> orders) {
        return orders.map(SeenOrder::getId).collect(toSet());
    }

    static Exchange unanswered(Exchange exchange) {
        return exchange.toBuilder()
                .clearHttpStatus()
                .clearProblem()
                .clearReplayed()
                .clearOrders()
                .clearNextCursor()
                .build();
    }
}
