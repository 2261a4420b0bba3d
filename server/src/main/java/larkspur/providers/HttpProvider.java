package larkspur.providers;

import com.google.protobuf.ByteString;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.api.Times;
import larkspur.engine.calls.Provider;
import larkspur.engine.fence.Origin;
import larkspur.engine.fence.Region;
import larkspur.events.CallRequest;
import larkspur.events.JsonBuffer;
import larkspur.events.Operation;
import larkspur.events.OrderRef;
import larkspur.platform.Buckets;
import larkspur.platform.Loop;
import larkspur.platform.Releases;
import larkspur.platform.Ticker;
import larkspur.spi.Call;
import larkspur.spi.Subject;
import larkspur.spi.TraceContext;
import larkspur.spi.v1.Verdict;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;

/** The payment provider or the warehouse, over the API of docs/providers.md. Whatever is not certain is in doubt. */
public final class HttpProvider implements Provider {
    private static final Headers JSON = Headers.of("content-type", "application/json");

    private static final int MOST_DOUBLINGS = 3;

    private static final String LOOK_UP = "/v1/lookup";
    private static final Map<Operation, String> PATHS = new EnumMap<>(
            Stream.of(Operation.values()).collect(Collectors.toMap(Function.identity(), each -> "/v1/" + each.word())));

    /** The last time that RFC 3339 can spell in UTC. */
    private static final long LATEST_MILLIS =
            Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();

    private final List<HttpClient> regions;
    private final int serving;
    private Duration timeout;
    private final IntSupplier clusterVersion;
    private final CallBodies bodies;
    private final Verdicts verdicts = new Verdicts();
    private final AnswerReader refusals = new AnswerReader();
    private final OrderTraits traits = new OrderTraits();
    private final Times times = new Times();

    private final List<HttpClient> pinged;
    private final List<Region> all;
    private final List<Region> own;
    private final Map<Integer, HttpProvider> singleRegions = new HashMap<>();
    private final Map<String, Headers> callers = new HashMap<>();
    private Origin lastOrigin = new Origin("", "");
    private Headers lastHeaders = JSON;

    /** By region, or empty if every call goes by itself. */
    private List<CallBatcher> batchers = List.of();

    public HttpProvider(String name, List<HttpClient> regions, Duration timeout) {
        this(
                name,
                regions,
                regions.size(),
                IntStream.range(0, regions.size()).boxed().toList(),
                timeout,
                Releases.CURRENT::getNewestVersion);
    }

    /**
     * The provider's regions share out the buckets as shards do, so a node calls only those of the shards that it leads.
     *
     * @param name the provider's, as it stands in the names of callers
     * @param serving how many of the regions, from the first, have customers. The rest are former ones
     * @param used the regions of the customers that this one is used for. A ping names no customer, and passes if any of them does
     */
    public HttpProvider(
            String name,
            List<HttpClient> regions,
            int serving,
            List<Integer> used,
            Duration timeout,
            IntSupplier clusterVersion) {
        this.clusterVersion = clusterVersion;
        this.bodies = new CallBodies(new JsonBuffer(), clusterVersion);
        this.regions = List.copyOf(regions);
        this.serving = serving;
        this.pinged = used.stream().map(regions::get).toList();
        this.timeout = timeout;
        this.all = IntStream.range(0, regions.size())
                .mapToObj(number -> new Region(
                        name, number, number < serving, new HttpWitness(regions.get(number), () -> this.timeout)))
                .toList();
        this.own = used.stream().map(all::get).toList();
    }

    @Override
    public List<Region> regions() {
        return own;
    }

    @Override
    public List<Region> allRegions() {
        return all;
    }

    @Override
    public Provider at(Region region) {
        return singleRegions.computeIfAbsent(
                region.number(),
                number -> new HttpProvider(
                        region.provider(), List.of(regions.get(number)), 1, List.of(0), timeout, clusterVersion));
    }

    @Override
    public long stampOf(Subject order) {
        return new OrderRef(order.key()).stamp();
    }

    Duration timeout() {
        return timeout;
    }

    void setTimeout(Duration timeout) {
        this.timeout = timeout;
        singleRegions.values().forEach(single -> single.setTimeout(timeout));
    }

    /** From now on the calls that follow one commit leave together, to each region that takes batches. */
    void sendBatches(Loop loop, Ticker ticker) {
        batchers = regions.stream()
                .map(region -> new CallBatcher(this, region, loop, ticker, clusterVersion))
                .toList();
    }

    @Override
    public void send(Subject order, Call call, Origin origin, Consumer<Answer> callback) {
        Duration patience = patienceFor(call);
        if (batchers.isEmpty() || !batchers.get(regionOf(order)).add(order, call, origin, patience, callback)) {
            sendAlone(order, call, origin, patience, callback);
        }
    }

    void sendAlone(Subject order, Call call, Origin origin, Duration patience, Consumer<Answer> callback) {
        byte[] id = new OrderRef(order.key()).idAscii();
        String path = pathOf(call);
        Headers headers = traced(
                order, headersOf(origin).with("idempotency-key", KeySpeller.spell(call.key(), id, Operation.of(call))));
        long lastMillis = executeBefore(call);
        if (lastMillis != 0) {
            headers = headers.with("execute-before", times.ascii(lastMillis));
        }
        if (CallRequest.in(call).isAmended()) {
            headers = headers.with(CheckedAdapter.AMENDED, "true");
        }
        HttpRequest request = new HttpRequest("POST", path, "", headers, bodies.of(order, id, call));
        regions.get(regionOf(order))
                .send(request, patience, result -> callback.accept(answerTo(path, order, call, result)));
    }

    static String pathOf(Call call) {
        return Objects.requireNonNull(PATHS.get(Operation.of(call)));
    }

    /** However slow the call is, the goods must not move once the hold has ended. Zero if it has no such end. */
    static long executeBefore(Call call) {
        return Math.min(CallRequest.in(call).holdExpiresAt(), LATEST_MILLIS);
    }

    Answer answerTo(String path, Subject order, Call call, HttpClient.Result result) {
        return result instanceof HttpResponse response
                ? answerToCall(path, order, call, response)
                : unanswered(path, result);
    }

    @Override
    public void close(Subject order, Call call, Origin origin, Consumer<Answer> callback) {
        String key = keyOf(order, call);
        lookUp(order, key, headersOf(origin), listed -> verdicts.find(listed, key), callback);
    }

    @Override
    public void lookUp(Subject order, Consumer<Answer> callback) {
        lookUp(order, "", JSON, verdicts::list, callback);
    }

    @Override
    public void closeAndLookUp(Subject order, String key, Origin origin, Consumer<Answer> callback) {
        lookUp(order, key, headersOf(origin), verdicts::list, callback);
    }

    @Override
    public void ping(Call.Operation operation, Consumer<Boolean> callback) {
        List<Boolean> answers = new ArrayList<>();
        for (HttpClient region : pinged) {
            region.send(HttpRequest.get("/v1/" + operation.word(), HttpWitness.UNCACHED), timeout, result -> {
                boolean passed = result instanceof HttpResponse response && response.status() == 200;
                boolean settled = answers.contains(true);
                answers.add(passed);
                if (!settled && (passed || answers.size() == pinged.size())) {
                    callback.accept(passed);
                }
            });
        }
    }

    @Override
    public int[] traitsOf(Subject order, Call call) {
        int[] own = traits.of(order, call);
        // Where one gate serves several regions, one of them may be in trouble by itself.
        return pinged.size() == 1
                ? own
                : IntStream.concat(IntStream.of(own), IntStream.of(Integer.MIN_VALUE + regionOf(order)))
                        .distinct()
                        .toArray();
    }

    /** A group sends many requests after each commit, all from one origin, so their headers are encoded once. */
    private Headers headersOf(Origin origin) {
        if (!origin.equals(lastOrigin)) {
            lastOrigin = origin;
            lastHeaders = JSON.with(sharedHeadersOf(origin));
        }
        return lastHeaders;
    }

    Headers sharedHeadersOf(Origin origin) {
        Headers headers = callers.computeIfAbsent(origin.caller(), caller -> Headers.of("caller", caller))
                .with("position", origin.position());
        return origin.answered().isEmpty() ? headers : headers.with("answered", origin.answered());
    }

    private void lookUp(
            Subject order, String close, Headers headers, Function<Listed, Answer> reader, Consumer<Answer> callback) {
        new LookUp(order, close, traced(order, headers), reader, callback).ask("");
    }

    /** Reads all pages of one look-up. Renewals and replays have no limit, so an order's calls may not fit into one answer. */
    private final class LookUp {
        private final Subject order;
        private final String close;
        private final Headers headers;
        private final Function<Listed, Answer> reader;
        private final Consumer<Answer> callback;
        private final List<Verdict> decided = new ArrayList<>();
        private final List<Verdict> unanswered = new ArrayList<>();
        private final Set<String> cursors = new HashSet<>();

        LookUp(
                Subject order,
                String close,
                Headers headers,
                Function<Listed, Answer> reader,
                Consumer<Answer> callback) {
            this.order = order;
            this.close = close;
            this.headers = headers;
            this.reader = reader;
            this.callback = callback;
        }

        void ask(String cursor) {
            byte[] body = bodies.lookUp(order, new OrderRef(order.key()).idAscii(), close, cursor);
            regions.get(regionOf(order)).send(HttpRequest.post(LOOK_UP, headers, body), timeout, result -> {
                switch (result) {
                    case HttpResponse response when response.status() == 200 -> take(verdicts.page(response.body()));
                    case HttpResponse response -> callback.accept(refusedLookUp(response));
                    default -> callback.accept(unansweredLookUp(result));
                }
            });
        }

        private void take(Verdicts.Page page) {
            if (!(page.answer() instanceof Listed listed)) {
                callback.accept(page.answer());
                return;
            }
            // A call can get its verdict between two pages.
            Set<String> keys = listed.verdicts().stream().map(Verdict::getKey).collect(Collectors.toSet());
            unanswered.removeIf(call -> keys.contains(call.getKey()));
            decided.addAll(listed.verdicts());
            unanswered.addAll(listed.unanswered());
            if (page.nextCursor().isEmpty()) {
                callback.accept(reader.apply(new Listed(decided, unanswered)));
            } else if (cursors.add(page.nextCursor())) {
                ask(page.nextCursor());
            } else {
                callback.accept(new Unusable(LOOK_UP + ": the answer's next_cursor leads to an earlier page"));
            }
        }
    }

    /**
     * A provider that is always later than the time-out and the back-off has each key closed before its call executes. So once keys
     * have been closed, each replay waits twice as long as the one before.
     */
    private Duration patienceFor(Call call) {
        int doublings = Math.clamp(Math.min(call.replay(), call.key().tries() - 1), 0, MOST_DOUBLINGS);
        return doublings == 0 ? timeout : timeout.multipliedBy(1L << doublings);
    }

    /** A look-up never shrinks, so one that is too large is this order's trouble, and no outage. */
    private static Answer unansweredLookUp(HttpClient.Result failure) {
        return failure instanceof HttpClient.InDoubt doubt && doubt.wasTooLarge()
                ? new Unusable(LOOK_UP + ": " + doubt.cause())
                : unanswered(LOOK_UP, failure);
    }

    private static Answer unanswered(String path, HttpClient.Result failure) {
        return failure instanceof HttpClient.NotSent(String cause)
                ? new Refused(path + " was not sent: " + cause)
                : new InDoubt(path + " was not answered: " + ((HttpClient.InDoubt) failure).cause());
    }

    private static String keyOf(Subject order, Call call) {
        return call.key().text(new OrderRef(order.key()).id(), call.operation());
    }

    @Override
    public int regionOf(Subject order) {
        return regionOf(order.key(), serving);
    }

    /** With one region the order's key need not be fetched from memory. */
    static int regionOf(ByteString order, int regions) {
        return regions == 1 ? 0 : Buckets.shardOf(new OrderRef(order).bucket(), regions);
    }

    private static Headers traced(Subject order, Headers headers) {
        String context = order.traceparent();
        if (context.isEmpty()) {
            return headers;
        }
        Headers traced = headers.with("traceparent", TraceContext.parentIn(context));
        String state = TraceContext.stateIn(context);
        return state.isEmpty() ? traced : traced.with("tracestate", state);
    }

    /** A proxy can give any status after it has passed the call on, so only the body can show that nothing executed. */
    private Answer answerToCall(String path, Subject order, Call call, HttpResponse response) {
        if (response.status() == 200) {
            Answer answer = verdicts.read(response.body());
            long holdExpiresAt =
                    answer instanceof Blocked ? CallRequest.in(call).holdExpiresAt() : 0;
            return holdExpiresAt != 0 ? new Blocked(isDatedFrom(holdExpiresAt, response)) : answer;
        }
        boolean inDoubt = !verdicts.keyNotExecuted(response.body()).equals(keyOf(order, call));
        String error = describe(path, response);
        return switch (response.status()) {
            case 202 -> new Pending(inDoubt);
            case 400 -> new Invalid(error + (inDoubt ? "" : codeIn(response, call)), inDoubt);
            case 409 -> inDoubt ? new InDoubt(error) : new Unusable(error);
            case 412 -> fenced(path, response, inDoubt);
            case 429 -> new Throttled(inDoubt);
            case 503 -> inDoubt ? new InDoubt(error) : new Refused(error);
            // A 422 shows that the key has been used, and a 500 may hide an effect.
            default -> new InDoubt(error);
        };
    }

    private String codeIn(HttpResponse refusal, Call call) {
        String token = CallRequest.in(call).paymentToken();
        return verdicts.codeOfRefusal(refusal.body())
                .filter(code -> token.isEmpty() || !code.contains(token))
                .map(code -> " with the code " + code)
                .orElse("");
    }

    private static boolean isDatedFrom(long millis, HttpResponse response) {
        String date = response.headers().get("date");
        try {
            return date != null
                    && DateTimeFormatter.RFC_1123_DATE_TIME
                                    .parse(date, Instant::from)
                                    .getEpochSecond()
                            >= millis / 1000;
        } catch (DateTimeException _) {
            return false;
        }
    }

    /** A look-up that is turned down says nothing of the call that it is about. */
    private Answer refusedLookUp(HttpResponse response) {
        return switch (response.status()) {
            case 202 -> new Pending(true);
            case 412 -> fenced(LOOK_UP, response, false);
            case 429 -> new Throttled(false);
            // A refused key is no fault of this order, which therefore waits as in an outage.
            case 401 -> new InDoubt(describe(LOOK_UP, response));
            default ->
                response.status() / 100 == 4
                        ? new Unusable(describe(LOOK_UP, response))
                        : new InDoubt(describe(LOOK_UP, response));
        };
    }

    private Answer fenced(String path, HttpResponse response, boolean inDoubt) {
        return refusals.read(
                response.body(),
                in -> new Fenced(HttpWitness.refusal(in).current(), inDoubt),
                error -> new InDoubt(describe(path, response) + ", but " + error));
    }

    /** Leaves the body out: a provider may quote the payment token. */
    static String describe(String path, HttpResponse response) {
        return path + " was answered " + response.status()
                + (response.status() == 401
                        ? ". The adapter refuses this node's --payment-key or --warehouse-key"
                        : "");
    }
}
