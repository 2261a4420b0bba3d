package larkspur.api;

import static java.util.Objects.requireNonNull;
import static larkspur.api.Access.ANYONE;
import static larkspur.api.Access.EITHER_KEY;
import static larkspur.api.Access.KEY_OR_TOKEN;
import static larkspur.api.Access.OPERATOR;
import static larkspur.api.Access.STOREFRONT;
import static larkspur.api.Route.get;
import static larkspur.api.Route.post;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import larkspur.intake.storefront.PageRoom;
import larkspur.intake.v1.Verb;
import larkspur.platform.Feature;
import larkspur.platform.Loop;
import larkspur.platform.MemoryBudget;
import larkspur.platform.RequestQueue;
import larkspur.platform.RequestQueue.Purpose;
import larkspur.tracing.Tracing;
import larkspur.transport.Exchange;
import larkspur.transport.HttpHandler;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;

/** A node's HTTP API: its routes, and the way of a request to one of them. docs/api.md describes it for callers. */
public final class HttpApi implements HttpHandler {
    /** The limit to give the server. */
    public static final int MAX_BODY_BYTES = PageRoom.MOST_ORDER_BYTES;

    /** A balancer or a supervisor would take a node that doesn't answer here for dead. */
    public static final Set<String> MONITORED_PATHS = Set.of("/livez", "/healthz", "/readyz", "/metrics");

    /** An allowance for a page of a hundred dead letters, jobs or nodes, and the answers from which it is being gathered. */
    private static final int GATHERED_BYTES = 256 << 10;
    /** The same for an action on one order, which keeps nothing of what it asks the other shards. */
    private static final int ASKING_BYTES = 16 << 10;

    /** How long a request may wait for the loop. With the 3 s that it may then wait for a leader, it is answered before a try is given up. */
    private static final Duration PATIENCE_IN_QUEUE = Duration.ofSeconds(2);

    private final Cluster cluster;
    private final MemoryBudget budget;
    private final Refusals refusals;
    private final Map<Route, RequestQueue.Lane> lanesOfKeys = new HashMap<>();

    /** Anybody may send a false token through a proxy, so tokens wait apart. */
    private final Map<Route, RequestQueue.Lane> lanesOfTokens = new HashMap<>();

    private final InstantSource clock;
    private Guard guard;
    private @Nullable Tracing tracing;
    private AllowedOrigins origins = new AllowedOrigins(List.of());
    private final RandomGenerator random;
    private final RequestMetrics metrics;
    private final Router router;
    private final LateWrites lateWrites;
    private final KeyWait keyWait;
    private final Departure departure;
    private final FencingTokens tokens;
    private final Features features;

    /** The random generator draws job ids and {@code Retry-After}, so each node's must be seeded differently. */
    public HttpApi(
            Loop loop,
            Cluster cluster,
            Keys keys,
            InstantSource clock,
            RandomGenerator random,
            PrometheusMeterRegistry registry) {
        this.cluster = cluster;
        this.clock = clock;
        this.guard = new Guard(AcceptedKeys.of(keys), clock);
        this.budget = cluster.budget();
        this.random = random;
        this.refusals = new Refusals(loop, budget);
        this.metrics = new RequestMetrics(loop, registry);
        this.lateWrites = new LateWrites(loop, cluster);
        this.departure = new Departure(loop);
        this.keyWait = new KeyWait(loop, cluster);
        this.tokens = new FencingTokens();
        this.features = new Features(() -> cluster.settingsAccess().clusterVersion());
        LastCalls lastCalls = new LastCalls(loop);
        cluster.addToReports(report -> {
            metrics.report(report);
            lastCalls.report(report);
        });

        Shards shards = new Shards(loop, cluster);
        OrderEndpoints orders = new OrderEndpoints(loop, shards, tokens, cluster.adapters(), features, random);
        SearchEndpoints searches = new SearchEndpoints(loop, shards, features);
        DeadLetterEndpoints letters = new DeadLetterEndpoints(loop, shards);
        ShardEndpoints splits = new ShardEndpoints(cluster);
        ClusterEndpoints nodes = new ClusterEndpoints(loop, cluster, shards, departure);
        RecoveryEndpoints recovery = new RecoveryEndpoints(shards);
        SettingsEndpoints settings = new SettingsEndpoints(cluster);
        NodeEndpoints fleet = new NodeEndpoints(cluster);
        HttpResponse openApi = HttpResponse.of(200, "application/json", resource("openapi.json"));
        Route read = get("/v1/customers/{customer}/orders/{id}", KEY_OR_TOKEN, orders::read, "after_version", "wait");
        Route place = post("/v1/customers/{customer}/orders", STOREFRONT, orders::place);
        List<Route> routes = new ArrayList<>(List.of(
                read,
                place,
                get("/v1/customers/{customer}/orders", KEY_OR_TOKEN, orders::list, "limit", "cursor"),
                post("/v1/customers/{customer}/orders/{id}/replay", OPERATOR, orders::replay),
                post("/v1/customers/{customer}/orders/{id}/cancel", EITHER_KEY, orders::cancel),
                post("/v1/customers/{customer}/orders/{id}/refunds", EITHER_KEY, orders::refund),
                post("/v1/customers/{customer}/orders/{id}/shipments", EITHER_KEY, orders::addShipment),
                post("/v1/customers/{customer}/orders/{id}/waits/{name}/pass", EITHER_KEY, orders::pass),
                post("/v1/customers/{customer}/orders/{id}/waits/{name}/wake", EITHER_KEY, orders::wake),
                post("/v1/customers/{customer}/orders/{id}/dismiss", OPERATOR, orders::dismiss),
                post("/v1/customers/{customer}/erase", OPERATOR, new ErasureEndpoint(loop, shards)::erase),
                get("/v1/orders/{id}", EITHER_KEY, searches::find),
                get(
                        "/v1/orders",
                        OPERATOR,
                        searches::export,
                        "accepted_from",
                        "accepted_before",
                        "changed_from",
                        "changed_before",
                        "limit",
                        "cursor"),
                get("/v1/dead-letters", OPERATOR, letters::list, "service", "reason", "limit", "cursor"),
                get("/v1/dead-letters/causes", OPERATOR, letters::causes, "service", "reason"),
                get("/v1/dead-letters/{id}", OPERATOR, letters::read),
                get("/v1/actions", OPERATOR, new ActionEndpoints(shards, cluster)::list, "limit", "cursor"),
                get("/v1/cluster", OPERATOR, nodes::status, "cursor"),
                get(CallerEndpoint.PATH, OPERATOR, CallerEndpoint::read),
                get("/v1/latency", OPERATOR, new LatencyEndpoint(loop, cluster)::read),
                get("/v1/health", OPERATOR, nodes::healthReport),
                get("/v1/waits", OPERATOR, new WaitEndpoints(loop, shards, features)::list, "name", "limit", "cursor"),
                get(
                        "/v1/refunds",
                        OPERATOR,
                        new RefundEndpoints(loop, shards, cluster)::list,
                        "status",
                        "limit",
                        "cursor"),
                get("/v1/nodes", OPERATOR, fleet::list),
                post("/v1/nodes/{id}/drain", OPERATOR, fleet.acting(Topology.Action.DRAIN)),
                post("/v1/nodes/{id}/resume", OPERATOR, fleet.acting(Topology.Action.RESUME)),
                post("/v1/nodes/{id}/gone", OPERATOR, fleet.acting(Topology.Action.DECLARE_GONE)),
                post(RecoveryEndpoints.PATH, OPERATOR, recovery::start),
                get(RecoveryEndpoints.PATH, OPERATOR, recovery::read),
                get(SettingsEndpoints.PATH, OPERATOR, settings::read),
                Route.patch(SettingsEndpoints.PATH, OPERATOR, settings::change),
                get("/v1/shards", OPERATOR, splits::read),
                post("/v1/shards/split", OPERATOR, splits::split),
                get("/v1/topology", EITHER_KEY, nodes::topology),
                get("/livez", ANYONE, nodes::liveness),
                get("/healthz", ANYONE, nodes::health),
                get("/readyz", ANYONE, nodes::readiness),
                get("/metrics", ANYONE, call -> () -> call.respond(metrics.scrape())),
                get("/openapi.json", ANYONE, call -> () -> call.respond(openApi))));
        for (JobEndpoints jobs : List.of(
                new JobEndpoints(shards, random, Verb.REPLAY, "/v1/replays"),
                new JobEndpoints(shards, random, Verb.CANCEL, "/v1/cancellations"),
                new JobEndpoints(shards, random, Verb.DISMISS, "/v1/dismissals"))) {
            routes.add(post(jobs.path, OPERATOR, jobs::start, "dry_run"));
            routes.add(get(jobs.path, OPERATOR, jobs::list));
            routes.add(get(jobs.path + "/{id}", OPERATOR, jobs::read));
            routes.add(post(jobs.path + "/{id}/stop", OPERATOR, jobs::stop));
        }
        this.router = new Router(routes);
        RequestQueue queue = cluster.queue();
        Map<Route, Purpose> purposes = Map.of(read, Purpose.READS, place, Purpose.ORDERS);
        for (Route route : routes) {
            Purpose purpose = purposes.getOrDefault(route, Purpose.OTHER);
            lanesOfKeys.put(route, queue.newLane(purpose, 1, PATIENCE_IN_QUEUE));
            lanesOfTokens.put(route, queue.newLane(purpose, 1, PATIENCE_IN_QUEUE));
        }
    }

    /** Call it on the loop. */
    public void replaceKeys(AcceptedKeys keys) {
        guard = new Guard(keys, clock);
        keyWait.keysChanged();
    }

    /** Gives the sampled requests of keys and staff a span. Call it on the loop. */
    public void traceWith(Tracing spans) {
        tracing = spans;
    }

    /** Sets whose pages may read orders with a customer's token. Call it on the loop. */
    public void allowOrigins(List<String> allowed) {
        origins = new AllowedOrigins(allowed);
    }

    /** Sets whether an order without a Fencing-Token is refused. It is not at first. Call it on the loop. */
    public void requireFencingTokens(boolean required) {
        tokens.require(required);
    }

    /** Fails all later health checks, and returns for how long the port should stay open so that a load balancer sees that. */
    public Duration announceStop() {
        return departure.begin();
    }

    @Override
    public void handle(Exchange exchange) {
        handle(exchange, new Call(exchange, metrics, refusals, random));
    }

    private void handle(Exchange exchange, Call call) {
        run(exchange, call, () -> receive(exchange, call));
    }

    /** Does no more than it takes to find the request's lane, since all of that is spent on a refusal too. */
    private Runnable receive(Exchange exchange, Call call) {
        if (AllowedOrigins.isPreflight(exchange.request())) {
            HttpResponse answer = origins.answerPreflight(exchange.request(), router);
            return () -> call.respond(answer);
        }
        Route route = call.find(router);
        origins.share(call, route);
        if (route.access() == ANYONE) {
            return prepare(call, route);
        }
        // Only a connection that has shown a valid key or token may add to the queue. The server paces the others.
        boolean isChecked = !exchange.isVouchedFor();
        if (isChecked) {
            guard.check(call, route);
            exchange.vouch();
        }
        RequestQueue.Lane lane = requireNonNull((guard.hasKey(call) ? lanesOfKeys : lanesOfTokens).get(route));
        exchange.noteCrowd(lane.isCrowded());
        return () -> lane.submit(new Arrival(exchange, call, route, isChecked));
    }

    /** For a request that the guard has let through. */
    private Runnable prepare(Call call, Route route) {
        guard.checkFreshness(call, route);
        if (tracing != null && tracing.isOn() && route.access() != ANYONE && !call.isCustomers()) {
            call.trace(tracing, route);
        }
        call.readQuery(route);
        if (route.access() != STOREFRONT && !route.method().equals("GET") && features.has(Feature.NAMED_STAFF)) {
            call.recordAuthor();
        }
        if (call.waits()) {
            // Its key may be removed, its token expire, or this node lose touch, while it waits.
            call.checkBeforeAnswer(() -> {
                guard.check(call, route);
                guard.checkFreshness(call, route);
            });
        }
        if (route.access() != Access.ANYONE && !charge(call, route)) {
            return call::shed;
        }
        Runnable endpoint = route.endpoint().prepare(call);
        if (route.access() != Access.ANYONE) {
            call.refuseUnreadBody();
        }
        return route.method().equals("GET") ? endpoint : () -> lateWrites.run(call, endpoint);
    }

    /** Runs a step that only reads input, and then the work that it returns, or else answers what is wrong. */
    private void run(Exchange exchange, Call call, Supplier<Runnable> reading) {
        Runnable work;
        try {
            work = reading.get();
        } catch (Guard.InDoubt doubt) {
            work = () ->
                    keyWait.hold(call, Problem.unavailable(doubt.reason).notExecuted(), () -> handle(exchange, call));
        } catch (Problem problem) {
            work = () -> call.fail(problem);
        } catch (RuntimeException bug) {
            // Only input has been read so far. No state can be half changed, so odd input need not halt the node.
            call.noteFailure(bug);
            work = () -> call.fail(new Problem(500, "internal_error", "The node failed to read the request."));
        }
        work.run();
    }

    @Override
    public HttpResponse refuse(int status, String cause) {
        metrics.record(RequestMetrics.UNROUTED, status, metrics.nowNanos());
        return status == 503
                ? Problem.shed(Duration.ZERO, random)
                : Problem.unreadable(status, cause).toResponse(random);
    }

    /**
     * Every request with a key is charged here, before it is parsed or waits anywhere, and until it is answered. Each of an operator's
     * routes has a share of its own, so that a flood of lists can't keep a job from being stopped.
     */
    private boolean charge(Call call, Route route) {
        boolean namesCustomer = route.customerIndex() >= 0;
        if (route.access() == OPERATOR) {
            return call.tryHold(
                    budget, route.name(), call.weightBytes() + (namesCustomer ? ASKING_BYTES : GATHERED_BYTES));
        }
        return call.tryHold(budget, namesCustomer ? call.customer() : route.name(), call.weightBytes());
    }

    List<Route> routes() {
        return router.routes();
    }

    private static byte[] resource(String name) {
        try (InputStream in = HttpApi.class.getResourceAsStream(name)) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A request on its way through the node's queue. */
    private final class Arrival implements RequestQueue.Request, Supplier<Runnable> {
        private final Exchange exchange;
        private final Call call;
        private final Route route;
        private boolean isChecked;
        private int sender;

        Arrival(Exchange exchange, Call call, Route route, boolean isChecked) {
            this.exchange = exchange;
            this.call = call;
            this.route = route;
            this.isChecked = isChecked;
        }

        @Override
        public int sender() {
            // A request that names no customer is like no other.
            sender = route.customerIndex() < 0 ? random.nextInt() : call.bucket();
            return sender;
        }

        @Override
        public int bytes() {
            return call.weightBytes();
        }

        @Override
        public void beginWaiting() {
            // Its key may be removed meanwhile.
            isChecked = false;
            lateWrites.noteArrival(call);
        }

        @Override
        public boolean isGone() {
            return call.isAbandoned();
        }

        @Override
        public void serve(long waitedNanos) {
            call.addHeld(waitedNanos);
            run(exchange, call, this);
        }

        @Override
        public Runnable get() {
            if (!isChecked) {
                guard.check(call, route);
            }
            return prepare(call, route);
        }

        @Override
        public void refuse() {
            if (route.customerIndex() >= 0) {
                cluster.countRefused(sender);
            }
            call.shed();
        }
    }
}
