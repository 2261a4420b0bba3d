package larkspur.simulators;

import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import larkspur.transport.Exchange;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** This region's faults, settings, stock and stats. No fault touches them. A request is checked whole before it changes anything. */
final class Controls {

    private static final double MOST_UNITS = 1e15;

    private final Provider provider;
    private final InstantSource clock;
    private final Books books;
    private final Conditions conditions;
    private final Keys keys;
    private final Capacity capacity;

    Controls(Provider provider, InstantSource clock, Books books, Conditions conditions, Keys keys, Capacity capacity) {
        this.provider = provider;
        this.clock = clock;
        this.books = books;
        this.conditions = conditions;
        this.keys = keys;
        this.capacity = capacity;
    }

    void faults(Exchange exchange) {
        putOrGet(exchange, body -> conditions.rules = FaultRule.parseAll(body, provider), () -> conditions.rules);
    }

    void settings(Exchange exchange) {
        putOrGet(
                exchange,
                body -> {
                    Settings changed = conditions.settings.with(body);
                    keys.forgetOld(clock.instant());
                    conditions.settings = changed;
                    capacity.settingsChanged();
                },
                () -> conditions.settings);
    }

    void stock(Exchange exchange, String encodedSku, StockKeeper keeper) {
        String sku = Query.decode(encodedSku.replace("+", "%2B"));
        putOrGet(
                exchange,
                body -> setStock(keeper, sku, body),
                () -> Collections.singletonMap("units", books.freeUnits(sku)));
    }

    /** Plays the shopper whom a payment waits for. */
    void challenge(Exchange exchange) {
        if (!exchange.request().method().equals("POST")) {
            exchange.respond(Answers.wrongMethod("POST"));
            return;
        }
        record Answer(
                @Nullable String paymentReference, @Nullable Boolean passed) {}
        Answer given = Json.parse(exchange.request().body(), Answer.class);
        if (given.paymentReference == null || given.passed == null) {
            throw new BadInput("the answer to a challenge needs payment_reference, and passed as true or false");
        }
        answer(
                exchange,
                new Challenges(books, keys).answer(given.paymentReference, given.passed)
                        ? Answers.READY
                        : Answers.problem(404, "not_found", "this region has no open challenge of that payment"));
    }

    void stats(Exchange exchange) {
        get(exchange, () -> answer(exchange, Answers.json(books.stats())));
    }

    /** Makes the provider lose something. */
    void delete(Exchange exchange, Runnable loss) {
        if (exchange.request().method().equals("DELETE")) {
            loss.run();
            answer(exchange, Answers.READY);
        } else {
            exchange.respond(Answers.wrongMethod("DELETE"));
        }
    }

    private void setStock(StockKeeper keeper, String sku, JsonNode body) {
        Fields given = new Fields(body, "the stock", List.of("units"));
        Double units = given.optionalNumber("units", 0, MOST_UNITS);
        if (!given.mentions("units") || (units != null && units % 1 != 0)) {
            throw given.wrong("units", "a whole number, or null for unlimited");
        }
        keeper.set(sku, units == null ? null : units.longValue(), clock.instant());
    }

    private void putOrGet(Exchange exchange, Consumer<JsonNode> put, Supplier<Object> get) {
        if (exchange.request().method().equals("PUT")) {
            put.accept(Json.parse(exchange.request().body(), JsonNode.class));
        } else if (!Simulator.isGet(exchange)) {
            exchange.respond(Answers.wrongMethod("GET, PUT"));
            return;
        }
        answer(exchange, Answers.json(get.get()));
    }

    static void get(Exchange exchange, Runnable get) {
        if (Simulator.isGet(exchange)) {
            get.run();
        } else {
            exchange.respond(Answers.wrongMethod("GET"));
        }
    }

    /** Shows nothing that a crash could take back. */
    private void answer(Exchange exchange, HttpResponse response) {
        books.afterWritten(() -> exchange.respond(response));
    }
}
