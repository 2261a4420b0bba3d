package larkspur.simulation;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import larkspur.client.ApiRequests;
import larkspur.client.FencingTokens;
import larkspur.load.Requests;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Read;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Buckets;
import larkspur.testkit.Simulation;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.Urls;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends each request to a node at random, and records the history that the checks read. */
final class Clients {
    private static final Headers STOREFRONT = Requests.bearer(Fleet.STOREFRONT_KEY);
    private static final Headers OPERATOR = Requests.bearer(Fleet.OPERATOR_KEY);

    /** Longer than a node holds a request. */
    private static final Duration PATIENT = Duration.ofSeconds(10);

    /** Anything else, such as a 400 or a 500, is a bug whatever has failed. */
    private static final Set<Integer> EXPECTED_STATUSES = Set.of(200, 202, 404, 409, 422, 503);

    private static final String TWIN = "twin ";

    private record Address(Fleet fleet, int node) {}

    private final Story story;
    private final Cues cues;
    private final Dice dice;
    private final Fleet fleet;
    private final int shards;
    private final FencingTokens tokens = new FencingTokens();
    private final Challenges challenges = new Challenges();
    private final Function<Address, HttpClient> dial;
    private final Map<Address, HttpClient> connections = new HashMap<>();
    private final List<Exchange> history = new ArrayList<>();
    private final List<Exchange> dismissals = new ArrayList<>();
    private final Map<String, SeenOrder> latest = new LinkedHashMap<>();
    private Fleet twin;
    private double twinsShare;

    Clients(Simulation simulation, Story story, Wire wire, Cues cues, Fleet fleet, int shards) {
        this.shards = shards;
        this.story = story;
        this.cues = cues;
        this.dice = new Dice(simulation.newRandom());
        this.fleet = fleet;
        this.twin = fleet;
        this.dial = to -> wire.connect(simulation.loop(), () -> to.fleet.server(to.node));
    }

    static Exchange.Builder reading(SeenOrder order) {
        return Exchange.newBuilder()
                .setCustomer(order.getCustomer())
                .setRead(Read.newBuilder().setOrderId(order.getId()));
    }

    static Exchange.Builder refunding(SeenOrder order, String key, long amount) {
        Exchange.Builder request = reading(order);
        request.getReadBuilder().getRefundBuilder().setKey(key).setAmount(amount);
        return request;
    }

    static Exchange.Builder shipping(SeenOrder order, String key) {
        Exchange.Builder request = reading(order);
        request.getReadBuilder()
                .getShipmentBuilder()
                .setKey(key)
                .getParcelBuilder()
                .setCarrier("Post \"é\"")
                .setTrackingNumber("JD-" + key);
        return request;
    }

    static Exchange.Builder passing(SeenOrder order, String wait) {
        Exchange.Builder request = reading(order);
        request.getReadBuilder().setPass(wait);
        return request;
    }

    static Exchange.Builder erasing(String customer) {
        return Exchange.newBuilder().setCustomer(customer).setErase(true);
    }

    static boolean askedTheTwin(Exchange exchange) {
        return exchange.getNode().startsWith(TWIN);
    }

    /** This share of the requests goes to the twin from now on. */
    void shareWith(Fleet other, double share) {
        twin = other;
        twinsShare = share;
    }

    List<Exchange> history() {
        return history;
    }

    /** Each order that any answer has shown, as the last one did. */
    List<SeenOrder> orders() {
        return List.copyOf(latest.values());
    }

    /** Places, reads or lists. */
    void shop(Exchange.Builder asked, Consumer<Exchange> then) {
        record(
                asked,
                Requests.toHttp(asked, new ApiRequests(asked.hasErase() ? Fleet.OPERATOR_KEY : Fleet.STOREFRONT_KEY)),
                then);
    }

    void awaitChange(SeenOrder order, Duration wait, Consumer<Exchange> then) {
        String query = "?after_version=" + order.getVersion() + "&wait=" + wait.toMillis() + "ms";
        record(reading(order), HttpRequest.get(pathOf(order) + query, STOREFRONT), then);
    }

    /** Replays, cancels or dismisses an order. The answer shows it, and so counts as a read. */
    void intervene(String verb, SeenOrder order) {
        intervene(verb, order, _ -> {});
    }

    void intervene(String verb, SeenOrder order, Consumer<Exchange> then) {
        intervene(verb, order, OPERATOR, then);
    }

    /** Under a key, so that it can be sent again if its answer doesn't come. */
    void intervene(String verb, SeenOrder order, String key, Consumer<Exchange> then) {
        intervene(verb, order, OPERATOR.with("idempotency-key", key), then);
    }

    /** Cancels an order with the storefront's key. */
    void cancel(SeenOrder order, Consumer<Exchange> then) {
        intervene("cancel", order, STOREFRONT, then);
    }

    private void intervene(String verb, SeenOrder order, Headers headers, Consumer<Exchange> then) {
        story.tell(
                story.micros(),
                () -> (headers.equals(OPERATOR) ? "an operator" : "a shopper") + " asks to " + verb + " "
                        + order.getId());
        Exchange.Builder request = reading(order);
        if (verb.equals("cancel")) {
            request.getReadBuilder().setCancel(true);
        }
        record(request, HttpRequest.post(pathOf(order) + "/" + verb, headers, new byte[0]), answered -> {
            if (answered.getHttpStatus() != 0) {
                story.count(verb + " answered " + answered.getHttpStatus() + " " + answered.getProblem(), 1);
            }
            if (verb.equals("dismiss") && answered.getHttpStatus() == 202) {
                dismissals.add(answered);
            }
            then.accept(answered);
        });
    }

    /** Those that were answered 202. */
    List<Exchange> dismissals() {
        return dismissals;
    }

    /** Any other request of an operator's. The callback gets null unless it succeeded. */
    void operate(String method, String target, String json, Consumer<@Nullable JsonNode> then) {
        operate(anyAddress(), method, target, json, OPERATOR, then);
    }

    /** For a request whose answer binds only the cluster that gave it. The callback also learns whether that was a twin. */
    void post(String target, String json, BiConsumer<@Nullable JsonNode, Boolean> then) {
        Address to = anyAddress();
        operate(to, "POST", target, json, OPERATOR, answer -> then.accept(answer, !to.fleet.equals(fleet)));
    }

    /** Under a key, so that it starts one job however often it is sent. */
    void startJob(String target, String json, String key, Consumer<@Nullable JsonNode> then) {
        operate(anyAddress(), "POST", target, json, OPERATOR.with("idempotency-key", key), then);
    }

    private void operate(
            Address to, String method, String target, String json, Headers headers, Consumer<@Nullable JsonNode> then) {
        send(
                to,
                HttpRequest.of(method, target, headers, json.getBytes(StandardCharsets.UTF_8)),
                result -> then.accept(
                        result instanceof HttpResponse response && response.status() / 100 == 2
                                ? JsonMapper.shared().readTree(response.body())
                                : null));
    }

    boolean hasHadATwin() {
        return !twin.equals(fleet);
    }

    private Address anyAddress() {
        Fleet cluster = twinsShare > 0 && dice.chance(twinsShare) ? twin : fleet;
        return new Address(cluster, dice.pick(cluster.inService()));
    }

    private void record(Exchange.Builder asked, HttpRequest request, Consumer<Exchange> then) {
        Address to = anyAddress();
        boolean own = to.fleet.equals(fleet);
        Exchange.Builder exchange =
                asked.clone().setNode((own ? "" : TWIN) + "node " + to.node).setSentMicros(story.micros());
        // Until its answer comes it is on record as unanswered, since it may have had its effect.
        int place = history.size();
        history.add(exchange.build());
        int shard = Buckets.shardOf(Buckets.of(asked.getCustomer()), shards);
        Consumer<HttpClient.Result> answered = result -> {
            Requests.addAnswer(result, exchange.setAnsweredMicros(story.micros()));
            for (SeenOrder.Builder order : exchange.getOrdersBuilderList()) {
                latest.put(
                        order.getId(),
                        order.setAcceptedMicros(Fleet.trueMicros(order.getAcceptedMicros()))
                                .build());
            }
            if (own && exchange.hasPlace() && exchange.getHttpStatus() == 202) {
                cues.happened(Cues.Moment.ACCEPTED_AN_ORDER, to.node);
            }
            history.set(place, exchange.build());
            then.accept(history.get(place));
        };
        sendFenced(to, shard, request, !callsWithoutToken(asked.getCustomer()), answered);
    }

    /** A quarter of the customers shop at a storefront that speaks plain HTTP, and sends a token only when it is told to. */
    private static boolean callsWithoutToken(String customer) {
        return Math.floorMod(customer.hashCode(), 4) == 0;
    }

    /** As the Java client does. */
    private void sendFenced(
            Address to, int shard, HttpRequest request, boolean withToken, Consumer<HttpClient.Result> then) {
        send(to, withToken ? tokens.addTo(request, shard) : request, result -> {
            if (tokens.renewFrom(result, shard)) {
                sendFenced(to, shard, request, true, then);
            } else {
                then.accept(result);
            }
        });
    }

    private void send(Address to, HttpRequest request, Consumer<HttpClient.Result> then) {
        Duration timeout = dice.chance(0.1) ? dice.millis(1, 1000) : PATIENT;
        Consumer<HttpClient.Result> judge = challenges.watch(request, to.fleet.leaders()::termsBegun);
        connections.computeIfAbsent(to, dial).send(request, timeout, result -> {
            judge.accept(result);
            if (result instanceof HttpResponse response && !EXPECTED_STATUSES.contains(response.status())) {
                throw new AssertionError(request.target() + " was answered " + response.text());
            }
            then.accept(result);
        });
    }

    static String pathOf(SeenOrder order) {
        return "/v1/customers/" + Urls.segment(order.getCustomer()) + "/orders/" + order.getId();
    }
}
