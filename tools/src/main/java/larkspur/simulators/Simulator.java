package larkspur.simulators;

import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import larkspur.platform.Loop;
import larkspur.transport.Exchange;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpHandler;
import larkspur.transport.HttpResponse;

/**
 * A payment provider or a warehouse, with its controls. It has no socket, thread or clock of its own, so a server and a
 * deterministic simulation drive it alike.
 */
public final class Simulator implements HttpHandler {
    /** Controls under this speak for the whole provider. */
    static final String ALL = "/sim/";
    /** Those under this are one region's. */
    static final String OWN = "/sim/own/";

    static final String CLOCK = OWN + "clock";
    static final String KEPT_STOCK = "/sim/peer/stock/";
    static final String CATCH_UP = "/sim/peer/catch-up";
    static final String ROUND = "/sim/peer/round";
    private static final String STOCK = "/sim/stock/";

    private final Provider provider;
    private final Regions regions;
    private final Peers peers;
    private final CallHandler desk;
    private final SteadyClock steadyClock;
    private final Map<String, Operation> operations = new HashMap<>();
    private final Map<String, Consumer<Exchange>> routes = new HashMap<>();
    /** By the path that the SKU follows. */
    private final Map<String, BiConsumer<Exchange, String>> skuRoutes = new HashMap<>();

    /** A provider of one process. */
    public Simulator(Provider provider, Store store, Loop loop, InstantSource clock, RandomGenerator random) {
        this(provider, Regions.ALONE, List.of(), store, loop, clock, random);
    }

    /**
     * One region of a provider.
     *
     * @param clients one for each of the regions' URLs
     * @throws IllegalArgumentException if the store is another provider's or region's, or in an unknown format
     */
    Simulator(
            Provider provider,
            Regions regions,
            List<HttpClient> clients,
            Store store,
            Loop loop,
            InstantSource clock,
            RandomGenerator random) {
        this.provider = provider;
        this.regions = regions;
        peers = new Peers(provider, regions, clients);
        Books books = new Books(provider, regions, store, loop);
        Conditions conditions = new Conditions(random);
        Keys keys = new Keys(books, conditions);
        Capacity capacity = new Capacity(loop, conditions, books.stats(), regions.count());
        Stockroom stockroom = regions.own() == Regions.KEEPER
                ? new StockKeeper(books, regions)
                : new StockBranch(loop, books, peers, regions.own());
        steadyClock = new SteadyClock(clock, loop);
        routes.put(CLOCK, steadyClock::serve);
        Callers callers = new Callers(books);
        OpenCalls open = new OpenCalls();
        desk = new CallHandler(loop, steadyClock, random, books, conditions, keys, capacity, stockroom, callers, open);
        FenceRoutes fences = new FenceRoutes(
                loop,
                random,
                books,
                conditions,
                capacity,
                callers,
                new CallLists(books, open, callers),
                new Declaration(provider, books, conditions, clock, random));
        routes.put("/v1/" + Operation.ADAPTER, fences::adapter);
        routes.put("/v1/" + Operation.FENCE, fences::fence);
        routes.put("/v1/" + Operation.FENCES, fences::fences);
        routes.put("/v1/" + Operation.LEASES, fences::leases);
        routes.put("/v1/" + Operation.CALLS, fences::calls);
        for (Operation operation : provider.operations()) {
            operations.put("/v1/" + operation, operation);
            routes.put("/v1/" + operation, exchange -> probe(operation, exchange));
        }
        routes.put("/healthz", exchange -> exchange.respond(Answers.READY));
        routes.put(ALL + "regions", exchange -> Controls.get(exchange, () -> exchange.respond(Answers.json(regions))));
        addControls(
                new Controls(provider, clock, books, conditions, keys, capacity),
                new Ledgers(books),
                stockroom,
                callers);
    }

    private void addControls(Controls controls, Ledgers ledgers, Stockroom stockroom, Callers callers) {
        AllRegions all = new AllRegions(regions, peers);
        addControl("faults", controls::faults, all::conditions);
        addControl("settings", controls::settings, all::conditions);
        addControl("fences", exchange -> controls.delete(exchange, callers::loseFences), all::conditions);
        addControl("positions", exchange -> controls.delete(exchange, callers::deletePositions), all::conditions);
        addControl("stats", controls::stats, all::stats);
        addControl("ledger", ledgers::json, all::ledger);
        addControl("stock-ledger", ledgers::stock, all::wholeLedger);
        routes.put(ALL + "challenges", controls::challenge);
        routes.put(OWN + "calls", ledgers::binary);
        if (stockroom instanceof StockKeeper keeper) {
            skuRoutes.put(
                    regions.count() == 1 ? STOCK : KEPT_STOCK,
                    (exchange, sku) -> controls.stock(exchange, sku, keeper));
        }
        if (regions.count() == 1) {
            return;
        }
        skuRoutes.put(STOCK, all::stock);
        if (stockroom instanceof StockKeeper keeper) {
            routes.put(ROUND, keeper::serve);
        }
        routes.put(
                CATCH_UP,
                exchange -> stockroom.catchUp(stock -> exchange.respond(
                        stock == Stockroom.Availability.UNKNOWN
                                ? Answers.problem(
                                        502,
                                        "region_unreachable",
                                        regions.name(regions.own())
                                                + " can't agree on stock with region 0; its log says why")
                                : Answers.READY)));
    }

    private void addControl(String name, Consumer<Exchange> own, Consumer<Exchange> all) {
        routes.put(OWN + name, own);
        routes.put(ALL + name, regions.count() == 1 ? own : all);
    }

    @Override
    public void handle(Exchange exchange) {
        prepare(exchange).run();
    }

    /** Does the part of handling that needs no state, on any thread. What it returns must run on the loop. */
    Runnable prepare(Exchange exchange) {
        Operation operation = operations.get(exchange.request().path());
        if (operation == null || !exchange.request().method().equals("POST")) {
            return () -> route(exchange);
        }
        try {
            Request request = Request.read(operation, exchange.request(), regions);
            return () -> desk.receive(request, exchange);
        } catch (BadInput bad) {
            return () -> desk.turnAway(bad, exchange);
        }
    }

    /** Any thread may call it. */
    void tellTime(Exchange exchange) {
        steadyClock.serve(exchange);
    }

    private void probe(Operation operation, Exchange exchange) {
        if (isGet(exchange)) {
            desk.probe(operation, exchange);
        } else {
            exchange.respond(Answers.wrongMethod("GET, POST"));
        }
    }

    private void route(Exchange exchange) {
        String path = exchange.request().path();
        Consumer<Exchange> route = routes.get(path);
        try {
            peers.requireForUs(exchange.request());
            String skuPath = skuRoutes.keySet().stream()
                    .filter(start -> path.startsWith(start) && !path.equals(start))
                    .findAny()
                    .orElse(null);
            if (route != null) {
                route.accept(exchange);
            } else if (skuPath != null) {
                Objects.requireNonNull(skuRoutes.get(skuPath)).accept(exchange, path.substring(skuPath.length()));
            } else {
                exchange.respond(Answers.problem(
                        404,
                        "not_found",
                        "the " + provider + " simulator serves "
                                + String.join(
                                        ", ", routes.keySet().stream().sorted().toList()) + " and " + STOCK + "{sku}"));
            }
        } catch (BadInput bad) {
            exchange.respond(Answers.invalid(bad));
        }
    }

    @Override
    public HttpResponse refuse(int status, String cause) {
        return Answers.problem(status, "unreadable", cause);
    }

    static boolean isGet(Exchange exchange) {
        String method = exchange.request().method();
        return method.equals("GET") || method.equals("HEAD");
    }
}
