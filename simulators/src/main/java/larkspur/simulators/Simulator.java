package larkspur.simulators;

import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import larkspur.platform.Loop;
import larkspur.transport.Exchange;
import larkspur.transport.HttpHandler;
import larkspur.transport.HttpResponse;

/**
 * A payment provider or a warehouse, with its controls. It has no socket, thread or clock of its own, so a server and a
 * deterministic simulation drive it alike.
 */
public final class Simulator implements HttpHandler {
    private static final String STOCK = "/sim/stock/";

    private final Provider provider;
    private final Desk desk;
    private final Controls controls;
    private final Map<String, Operation> operations = new HashMap<>();
    private final Map<String, Consumer<Exchange>> routes = new HashMap<>();

    /** @throws IllegalArgumentException if the store is another provider's, or in an unknown format */
    public Simulator(Provider provider, Store store, Loop loop, InstantSource clock, RandomGenerator random) {
        this.provider = provider;
        Books books = new Books(provider, store, loop);
        Conditions conditions = new Conditions(random);
        Keys keys = new Keys(books, conditions);
        Capacity capacity = new Capacity(loop, conditions, books.stats());
        desk = new Desk(loop, clock, random, books, conditions, keys, capacity);
        controls = new Controls(provider, clock, books, conditions, keys, capacity);
        for (Operation operation : provider.operations()) {
            operations.put("/v1/" + operation, operation);
            routes.put("/v1/" + operation, exchange -> probe(operation, exchange));
        }
        routes.put("/sim/faults", controls::faults);
        routes.put("/sim/settings", controls::settings);
        routes.put("/sim/stats", controls::stats);
        routes.put("/sim/ledger", controls::ledger);
        routes.put("/sim/stock-ledger", exchange -> controls.stream(exchange, Store.Table.STOCK_LEDGER));
        routes.put("/healthz", exchange -> exchange.respond(Answers.READY));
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
            Request request = Request.read(operation, exchange.request());
            return () -> desk.receive(request, exchange);
        } catch (BadInput bad) {
            return () -> desk.turnAway(bad, exchange);
        }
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
            if (route != null) {
                route.accept(exchange);
            } else if (path.startsWith(STOCK) && path.length() > STOCK.length()) {
                controls.stock(exchange, path.substring(STOCK.length()));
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
