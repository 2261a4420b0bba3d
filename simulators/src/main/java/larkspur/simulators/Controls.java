package larkspur.simulators;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.net.URLDecoder;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import larkspur.simulators.Store.Row;
import larkspur.simulators.Store.Table;
import larkspur.transport.Exchange;
import larkspur.transport.Headers;
import larkspur.transport.HttpResponse;
import tools.jackson.databind.JsonNode;

/** Everything under /sim/, which no fault touches. A request is checked whole before it changes anything. */
final class Controls {
    private static final String JSON_LINES = "application/jsonl";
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

    void stock(Exchange exchange, String encodedSku) {
        String sku = decode(encodedSku.replace("+", "%2B"));
        putOrGet(exchange, body -> setStock(sku, body), () -> Collections.singletonMap("units", books.freeUnits(sku)));
    }

    void stats(Exchange exchange) {
        get(exchange, () -> answer(exchange, Answers.json(books.stats())));
    }

    void ledger(Exchange exchange) {
        String query = exchange.request().query();
        if (query.isEmpty() || query.equals("order=")) {
            stream(exchange, Table.LEDGER);
        } else if (query.startsWith("order=") && !query.contains("&")) {
            String order = decode(query.substring("order=".length()));
            get(
                    exchange,
                    () -> answer(
                            exchange,
                            HttpResponse.of(
                                    200,
                                    JSON_LINES,
                                    join(books.linesOf(order).stream().map(Json::bytes)))));
        } else {
            throw new BadInput("the ledger takes one parameter, order");
        }
    }

    void stream(Exchange exchange, Table ledger) {
        long last = books.nextSeq() - 1;
        get(
                exchange,
                () -> books.afterWritten(() -> exchange.stream(
                        200,
                        Headers.of("content-type", JSON_LINES),
                        books.chunksOf(ledger, last)
                                .map(rows -> join(rows.stream().map(Row::value)))
                                .iterator())));
    }

    private void setStock(String sku, JsonNode body) {
        Fields given = new Fields(body, "the stock", List.of("units"));
        Double units = given.optionalNumber("units", 0, MOST_UNITS);
        if (!given.mentions("units") || (units != null && units % 1 != 0)) {
            throw given.wrong("units", "a whole number, or null for unlimited");
        }
        books.setStock(sku, units == null ? null : units.longValue(), clock.instant());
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

    private static void get(Exchange exchange, Runnable get) {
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

    private static byte[] join(Stream<byte[]> lines) {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        lines.forEach(line -> {
            text.writeBytes(line);
            text.write('\n');
        });
        return text.toByteArray();
    }

    private static String decode(String text) {
        try {
            return URLDecoder.decode(text, UTF_8);
        } catch (IllegalArgumentException malformed) {
            throw new BadInput("a % in the URL must be followed by two hex digits; write a percent sign as %25");
        }
    }
}
