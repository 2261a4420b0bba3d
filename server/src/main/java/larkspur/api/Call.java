package larkspur.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import larkspur.events.JsonBuffer;
import larkspur.platform.Buckets;
import larkspur.platform.MemoryBudget;
import larkspur.tracing.RunningSpan;
import larkspur.tracing.Tracing;
import larkspur.transport.Exchange;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** One request as an endpoint sees it: its input, and the ways to answer it. */
final class Call {
    private static final String JSON = "application/json";
    /** An allowance for the stream, the exchange and the callbacks of one request. */
    private static final int OBJECTS_BYTES = 768;

    private final Exchange exchange;
    private final RequestMetrics metrics;
    private final Refusals refusals;
    private final RandomGenerator random;
    private final long startNanos;
    private String metricName = RequestMetrics.UNROUTED;
    private int customerIndex;
    private int idIndex;
    private Segments path = Segments.NONE;
    private Query query = Query.NONE;
    private boolean abandoned;
    private boolean waits;
    private @Nullable String leader;
    private @Nullable Headers added;
    private boolean operators;
    private boolean bodyRead;
    private boolean secretHolders;
    private boolean customers;
    private String author = "";
    private @Nullable RunningSpan span;
    private StaffTokens.@Nullable Member member;
    private long heldNanos;
    private Duration pauseBefore = Duration.ZERO;
    private @Nullable Runnable lastCheck;
    private @Nullable String customer;
    private @Nullable MemoryBudget budget;
    private int holderHash;
    private int heldBytes;
    private boolean answered;

    Call(Exchange exchange, RequestMetrics metrics, Refusals refusals, RandomGenerator random) {
        this.refusals = refusals;
        this.exchange = exchange;
        this.metrics = metrics;
        this.random = random;
        this.startNanos = metrics.nowNanos();
    }

    Route find(Router router) {
        path = new Segments(exchange.request().path());
        Route route = router.find(exchange.request().method(), path);
        customerIndex = route.customerIndex();
        idIndex = route.idIndex();
        metricName = route.name();
        return route;
    }

    /** Probes and scrapers add parameters of their own, so the open routes ignore theirs. */
    void readQuery(Route route) {
        if (route.access() != Access.ANYONE) {
            query = Query.parse(exchange.request().query(), route.parameters());
        }
        waits = !query.text("wait").isEmpty();
        if (waits) {
            metricName = route.waitingName();
        }
    }

    /** Whether it has asked to wait for a change. */
    boolean waits() {
        return waits;
    }

    /** The check runs just before the answer goes out. A {@link Problem} that it throws is sent in its place. */
    void checkBeforeAnswer(Runnable check) {
        lastCheck = check;
    }

    private boolean failsLastCheck() {
        Runnable check = lastCheck;
        if (check == null) {
            return false;
        }
        lastCheck = null;
        try {
            check.run();
            return false;
        } catch (Problem refusal) {
            fail(refusal);
        } catch (Guard.InDoubt doubt) {
            fail(Problem.unavailable(doubt.reason));
        }
        return true;
    }

    /** Has {@link #isAbandoned} tell of a hang-up from now on. */
    void watchCaller() {
        exchange.onAbandoned(() -> abandoned = true);
    }

    /** Runs the task on a hang-up, in place of what {@link #watchCaller} does. */
    void onHangUp(Runnable task) {
        exchange.onAbandoned(task);
    }

    void markAsOperators() {
        operators = true;
    }

    /** Whether it came with the operator's key, or from a member of staff. */
    boolean isOperators() {
        return operators;
    }

    void markAsStaffs(StaffTokens.Member who) {
        member = who;
        operators = true;
    }

    Optional<StaffTokens.Member> member() {
        return Optional.ofNullable(member);
    }

    /** False for a member of staff who may only change orders. A change's answer would otherwise show them any order. */
    boolean mayReadOrders() {
        return member == null || Scopes.allow(member, Scopes.READ);
    }

    void markAsCustomers() {
        customers = true;
    }

    /** Whether it came with a customer's token. */
    boolean isCustomers() {
        return customers;
    }

    /** Has the records name its sender. It throws a {@link Problem} for a bad name. */
    void recordAuthor() {
        author = sender();
    }

    /** Who the records name for it, or empty. */
    String author() {
        return author;
    }

    /** Who has sent it, as {@link Authors} spells that. */
    String sender() {
        if (member != null) {
            return Authors.ofStaff(member.name());
        }
        return Authors.ofKey(
                secretHolders ? Authors.CLUSTER_SECRET : operators ? Authors.OPERATOR : Authors.STOREFRONT, headers());
    }

    void markAsSecretHolders() {
        secretHolders = true;
    }

    /** Whether it came with the key that is derived from the cluster's secret. */
    boolean isSecretHolders() {
        return secretHolders;
    }

    /** Gives it a span, if its caller has sampled it. The span has the route's template, since a path names a customer. */
    void trace(Tracing tracing, Route route) {
        span = tracing.begin(route.name(), true, Traceparent.withState(Traceparent.read(headers()), headers()));
        if (span != null) {
            span.with("http.request.method", route.method())
                    .with("http.route", route.name().substring(route.method().length() + 1));
        }
    }

    /** That of its own span, or else its caller's, or empty. */
    String traceparent() {
        return span == null ? Traceparent.read(headers()) : span.context();
    }

    private void end(int status) {
        answered = true;
        if (budget != null) {
            budget.release(holderHash, heldBytes);
            budget = null;
        }
        metrics.record(metricName, status, startNanos);
        if (span != null) {
            span.end(status, status >= 500);
        }
    }

    boolean isAbandoned() {
        return abandoned;
    }

    /** How long it has waited for the loop, and for its key to be checked. */
    long heldNanos() {
        return heldNanos;
    }

    void addHeld(long nanos) {
        heldNanos += nanos;
    }

    /** How long it may have lain in its socket, if it had to wait afterwards. */
    Duration pauseBefore() {
        return pauseBefore;
    }

    void notePauseBefore(Duration pause) {
        pauseBefore = pause;
    }

    Headers headers() {
        return exchange.request().headers();
    }

    /** What the request holds until it is answered. Its text is there as it came, as it was gathered, and as a question. */
    int weightBytes() {
        HttpRequest request = exchange.request();
        return OBJECTS_BYTES
                + request.headers().weightBytes()
                + 3 * (request.path().length() + request.query().length() + request.body().length);
    }

    /** Holds memory for as long as the request is unanswered, or returns false. Call it once. */
    boolean tryHold(MemoryBudget from, String holder, int bytes) {
        boolean held = waits ? from.tryHoldForLong(holder, bytes) : from.tryHold(holder, bytes);
        if (held) {
            budget = from;
            holderHash = holder.hashCode();
            heldBytes = bytes;
        }
        return held;
    }

    Query query() {
        return query;
    }

    String customer() {
        if (customer == null) {
            customer = Customers.check(path.get(customerIndex));
        }
        return customer;
    }

    /** For a route that names a customer. Unlike {@link #customer}, it takes any name. */
    int bucket() {
        return Buckets.of(path.get(customerIndex));
    }

    /** The name of a wait, which comes two segments after its order's id. */
    String waitName() {
        return WaitsInput.normalized(path.get(idIndex + 2));
    }

    String id() {
        return path.get(idIndex);
    }

    /** An empty object says nothing, so it needs no content type. */
    boolean hasFields() {
        return !new String(exchange.request().body(), UTF_8).matches("\\s*+(\\{\\s*+}\\s*+)?");
    }

    /** For a request that is turned away before its body is parsed. */
    void skipBody() {
        bodyRead = true;
    }

    /** A field that nobody has read may be one that narrows the request, such as a dry run or a list of lines. */
    void refuseUnreadBody() {
        if (!bodyRead && exchange.request().body().length > 0 && hasFields()) {
            throw Problem.invalid("body", "must be empty, since this request takes no fields");
        }
    }

    /** A body with no content type is taken for JSON. A charset is ignored, as RFC 8259 says. */
    JsonInput json() {
        bodyRead = true;
        String type = headers().get("content-type");
        if (type != null && !type.equals(JSON) && !type.split(";", 2)[0].trim().equalsIgnoreCase(JSON)) {
            throw unsupported("Content-Type", JSON, type);
        }
        String encoding = headers().get("content-encoding");
        if (encoding != null && !encoding.equalsIgnoreCase("identity")) {
            throw unsupported("Content-Encoding", "left out", encoding);
        }
        return new JsonInput(exchange.request().body());
    }

    void ok(Consumer<JsonGenerator> fields) {
        answerWith(() -> respond(Json.response(200, fields)));
    }

    /** Runs what writes the answer. That changes no state, so a stored value that it can't write costs only this request. */
    void answerWith(Runnable writing) {
        try {
            writing.run();
        } catch (RuntimeException bug) {
            if (answered) {
                throw bug;
            }
            noteFailure(bug);
            // A 500 promises that nothing has changed.
            fail(
                    Set.of("GET", "HEAD").contains(exchange.request().method())
                            ? new Problem(500, "internal_error", "The node failed to write its answer.")
                            : Problem.unavailable(
                                    "The node failed to write its answer, but the request may have taken effect."));
        }
    }

    void noteFailure(RuntimeException bug) {
        metrics.failures.note(metricName, bug);
    }

    void fail(Problem problem) {
        respond(problem.toResponse(random));
    }

    /** Has a successful answer name the node to which the caller had better send this customer's requests. */
    void nameLeader(int node) {
        leader = Integer.toString(node);
    }

    /** Whatever the answer is, it gets these headers too. */
    void addToAnswer(Headers headers) {
        added = headers;
    }

    /** Only for a request of which nothing has been done. */
    void shed() {
        shed(refusals.spell());
    }

    /** The same, where it is known for how long its kind has been turned away. */
    void shed(Duration overloadedFor) {
        refusals.send(exchange, endWith(Problem.shed(overloadedFor, random)), startNanos);
    }

    void respond(HttpResponse response) {
        if (!failsLastCheck()) {
            exchange.respond(endWith(response));
        }
    }

    private HttpResponse endWith(HttpResponse response) {
        end(response.status());
        return added == null
                ? response
                : new HttpResponse(response.status(), response.headers().with(added), response.body());
    }

    void respond(int status, Headers headers, JsonBuffer body) {
        if (failsLastCheck()) {
            return;
        }
        end(status);
        Headers named = leader == null ? headers : headers.with("larkspur-leader", leader);
        exchange.respond(status, added == null ? named : named.with(added), body.array(), body.size());
    }

    private static Problem unsupported(String header, String expected, String given) {
        return new Problem(
                        415,
                        "unsupported_media_type",
                        header + " must be " + expected + ", not " + Problem.echo(given) + ".")
                .in(header);
    }
}
