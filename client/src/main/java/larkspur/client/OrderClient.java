package larkspur.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.Trust;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.MutableConfigOverride;
import tools.jackson.databind.json.JsonMapper;

/**
 * Places and follows orders for a storefront. Make one and share it among all threads. Calls block, and cost no more than
 * the calling thread while they do, so virtual threads suit them. Each throws a {@link ClientException} if the cluster finds
 * fault with it, and each but {@link #place} also if every try fails.
 */
public final class OrderClient implements AutoCloseable {
    private static final Duration POLL_GAP = Duration.ofMillis(20);

    private static final Set<String> CONTENT_FAULTS =
            Set.of("invalid_request", "too_large", "key_reused", "key_expired", "no_such_wait");

    static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .changeDefaultPropertyInclusion(inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
            .withConfigOverride(Map.class, OrderClient::absentIfEmpty)
            .withConfigOverride(List.class, OrderClient::absentIfEmpty)
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .build();

    private record Purchase(String customer, String key) {}

    private final Map<Purchase, Integer> openPlacings = new ConcurrentHashMap<>();
    private final ApiRequests requests;
    private volatile Session session;
    private boolean closed;

    private OrderClient(ApiRequests requests, Session session) {
        this.requests = requests;
        this.session = session;
    }

    /** Takes the URLs of some nodes, of which one must be up. It learns the others from that one. */
    public static OrderClient connect(List<URI> nodes, String storefrontKey) {
        return connect(nodes, storefrontKey, Trust.SYSTEM);
    }

    /** Likewise, for {@code https} URLs of a cluster that has a CA of its own: {@code Trust.of(Path.of("ca.pem"))}. */
    public static OrderClient connect(List<URI> nodes, String storefrontKey, Trust trust) {
        ApiRequests requests = new ApiRequests(storefrontKey);
        return new OrderClient(requests, new Session(loop -> Router.connect(loop, nodes, trust, requests)));
    }

    /** The key names this one purchase, and every call with it gets the same order. {@link IdempotencyKeys#next} makes one. */
    public Placement place(String customer, String key, NewOrder order) {
        HttpRequest request = requests.place(customer, key, JSON.writeValueAsBytes(order));
        Purchase purchase = new Purchase(customer, key.strip());
        Answer answer;
        boolean alone;
        openPlacings.merge(purchase, 1, Integer::sum);
        try {
            answer = call(customer, request);
        } finally {
            alone = openPlacings.compute(purchase, (_, calls) -> calls == null || calls == 1 ? null : calls - 1)
                    == null;
        }
        Problem problem = answer.problem();
        // Another call with this key may still get through, as when a shopper presses again before the first has
        // returned.
        if (problem != null && problem.refused() && alone && !answer.earlierTryInDoubt) {
            return new Placement.Refused(problem.code(), problem.retryAfter());
        }
        if (problem != null && (problem.refused() || leavesDoubt(problem, answer))) {
            return new Placement.Undecided(answer.tookNoEffect() ? problem.asNotPlaced() : problem);
        }
        HttpResponse accepted = answer.success("Can't place the order");
        return new Placement.Accepted(
                JSON.readValue(accepted.body(), Order.class),
                "true".equals(accepted.headers().get("idempotent-replayed")));
    }

    /** Cancels an order that is not confirmed or rejected yet. Once that is accepted, the card is never charged. It is safe to repeat. */
    public Change<Order> cancel(String customer, String id) {
        return change(call(customer, requests.cancel(customer, id)), Order.class, "Can't cancel the order");
    }

    /** Passes one of the order's waits, also one that has not opened yet. It is safe to repeat. */
    public Change<Order> pass(String customer, String id, String wait) {
        return pass(customer, id, wait, "");
    }

    /** Likewise, with a note that the order keeps. */
    public Change<Order> pass(String customer, String id, String wait, String note) {
        return change(call(customer, requests.pass(customer, id, wait, note)), Order.class, "Can't pass the wait");
    }

    /** Likewise, and lowers the order's quantities or changes its address. A refusal names the field, and leaves the wait as it was. */
    public Change<Order> pass(String customer, String id, String wait, Amendment amendment) {
        return change(
                call(customer, requests.pass(customer, id, wait, amendment)), Order.class, "Can't amend the order");
    }

    /** Has the provider asked what has become of a payment that waits for an action. It is only a hint, and is safe to repeat. */
    public Change<Order> wakePayment(String customer, String id) {
        return change(call(customer, requests.wakePayment(customer, id)), Order.class, "Can't wake the payment");
    }

    /** Gives another card to a payment that waits for one. The key names this one try, and the order shows how it went. */
    public Change<Order> replaceCard(String customer, String id, String key, String paymentToken) {
        return change(
                call(customer, requests.replaceCard(customer, id, key, paymentToken)),
                Order.class,
                "Can't replace the card");
    }

    /** Refunds this much of a charged order. The key names this one refund, and every call with it gets the same. */
    public Change<Refund> refund(String customer, String id, String key, long amount) {
        return refund(customer, id, key, OptionalLong.of(amount));
    }

    /** Likewise, for a refund that names its lines or its reason. */
    public Change<Refund> refund(String customer, String id, String key, NewRefund refund) {
        return change(
                call(customer, requests.refund(customer, id, key, refund)), Refund.class, "Can't refund the order");
    }

    /** Likewise, for all that has not been refunded yet. */
    public Change<Refund> refundRest(String customer, String id, String key) {
        return refund(customer, id, key, OptionalLong.empty());
    }

    /** Adds a parcel to a confirmed order. The key names this one parcel, so a repeat adds nothing. */
    public Change<Order> addShipment(String customer, String id, String key, Shipment shipment) {
        return change(
                call(customer, requests.addShipment(customer, id, key, shipment)),
                Order.class,
                "Can't add the shipment");
    }

    /** Empty if the customer certainly has no such order. */
    public Optional<Order> read(String customer, String id) {
        return orderIfAny(call(customer, requests.read(customer, id)));
    }

    /** Like {@link #read}, but an order that has not changed is not sent again, and the given one is returned. */
    public Optional<Order> refresh(Order order) {
        Answer answer = call(order.customer(), requests.reread(order.customer(), order.id(), order.version()));
        return isNotFound(answer) ? Optional.empty() : Optional.of(orderOr(order, answer));
    }

    /** Reads an order whose customer is not known. That costs the cluster more than {@link #read} does. */
    public Optional<Order> find(String id) {
        // Any node answers, and the id only spreads the requests over them.
        return orderIfAny(call(id, requests.find(id)));
    }

    /** The cursor is null for the first page, and then the {@link Page#nextCursor} of the one before. */
    public Page list(String customer, int limit, @Nullable String cursor) {
        Answer answer = call(customer, requests.list(customer, limit, cursor == null ? "" : cursor));
        return JSON.readValue(answer.success("Can't list the orders").body(), Page.class);
    }

    /**
     * A later version as soon as there is one, or the same when the time is up. It throws then if no node has answered in the last
     * 3 s. Under a time-out of less than a second, the nodes still have a second for their first answer.
     */
    public Order awaitChange(Order order, Duration timeout) {
        return awaitChange(order, new Wait(timeout));
    }

    private Order awaitChange(Order order, Wait wait) {
        // An order that no request can name must throw here, and not on the loop that all calls share.
        var _ = requests.awaitChange(order, Duration.ZERO);
        Order now = order;
        while (!wait.isOver()) {
            Session current = session();
            Answer answer = current.await(
                    wait.patience(),
                    listener -> current.router.poll(
                            order.customer(),
                            wait::nextPoll,
                            duration -> requests.awaitChange(order, duration),
                            listener));
            if (answer.problem() != null && wait.isOver()) {
                break;
            }
            now = orderOr(order, answer);
            wait.noteAnswer();
            if (now.version() > order.version()) {
                break;
            }
            // A node that is stopping ends every wait at once.
            LockSupport.parkNanos(
                    Collections.min(List.of(POLL_GAP, wait.patience())).toNanos());
        }
        return now;
    }

    /**
     * Follows the order until it is final or the time is up, and returns it as it is then.
     *
     * @param onChange gets each new version that is seen, on the calling thread. Changes in quick succession may come as one
     */
    public Order awaitFinal(Order order, Duration timeout, Consumer<Order> onChange) {
        Wait wait = new Wait(timeout);
        Order seen = order;
        while (!seen.isFinal()) {
            Order now = awaitChange(seen, wait);
            if (now.version() == seen.version()) {
                break;
            }
            seen = now;
            onChange.accept(seen);
        }
        return seen;
    }

    /** Calls that are under way end without a decision, and so do later ones. */
    @Override
    public synchronized void close() {
        closed = true;
        session.end("the client was closed");
    }

    /** The one in use. After an internal error it is a new one, which starts from the last one's map. */
    Session session() {
        Session current = session;
        return current.hasEnded() ? renewSession() : current;
    }

    private synchronized Session renewSession() {
        if (session.hasEnded() && !closed) {
            session = new Session(session.router::on);
        }
        return session;
    }

    private static void absentIfEmpty(MutableConfigOverride collections) {
        collections
                .setIncludeAsProperty(JsonInclude.Value.empty().withValueInclusion(JsonInclude.Include.NON_EMPTY))
                .setNullHandling(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY));
    }

    private static boolean isNotFound(Answer answer) {
        Problem problem = answer.problem();
        return problem != null && problem.code().equals("not_found");
    }

    private static Order orderOr(Order unchanged, Answer answer) {
        return answer.success("Can't read the order").status() == HttpResponse.NOT_MODIFIED ? unchanged : order(answer);
    }

    private Change<Refund> refund(String customer, String id, String key, OptionalLong amount) {
        return change(
                call(customer, requests.refund(customer, id, key, amount)), Refund.class, "Can't refund the order");
    }

    private static <T> Change<T> change(Answer answer, Class<T> type, String failure) {
        Problem problem = answer.problem();
        if (problem != null && !problem.undecided() && problem.status() == 409) {
            return new Change.Refused<>(problem);
        }
        if (problem != null && leavesDoubt(problem, answer)) {
            return new Change.Undecided<>(problem);
        }
        return new Change.Accepted<>(JSON.readValue(answer.success(failure).body(), type));
    }

    /** An error does not say what became of an earlier try, unless that try's content would have met it too. */
    private static boolean leavesDoubt(Problem problem, Answer answer) {
        return problem.undecided() || (answer.earlierTryInDoubt && !CONTENT_FAULTS.contains(problem.code()));
    }

    private static Optional<Order> orderIfAny(Answer answer) {
        return isNotFound(answer) ? Optional.empty() : Optional.of(order(answer));
    }

    private static Order order(Answer answer) {
        return JSON.readValue(answer.success("Can't read the order").body(), Order.class);
    }

    private Answer call(String customer, HttpRequest request) {
        Session current = session();
        return current.await(answer -> current.router.send(customer, request, Router.TIMEOUT, answer));
    }
}
