package larkspur.simulators;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.function.Consumer;
import larkspur.transport.Exchange;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Lets any region's controls speak for the whole provider, by passing each request on to the regions' own. */
final class AllRegions {
    private static final byte[] NO_BODY = {};

    private final Regions regions;
    private final Peers peers;

    AllRegions(Regions regions, Peers peers) {
        this.regions = regions;
        this.peers = peers;
    }

    /** Faults, settings or a loss, which are the same in every region. */
    void conditions(Exchange exchange) {
        passOn(exchange, answers -> {
            boolean alike = answers.stream().map(HttpResponse::text).distinct().count() == 1;
            exchange.respond(
                    alike || !Simulator.isGet(exchange)
                            ? Answers.json(
                                    Json.MAPPER.readTree(answers.getFirst().body()))
                            : Answers.problem(
                                    409,
                                    "regions_differ",
                                    "the regions differ; ask each for " + own(exchange.request())));
        });
    }

    void stats(Exchange exchange) {
        passOn(exchange, answers -> {
            ObjectNode sums = Json.MAPPER.createObjectNode();
            answers.forEach(answer -> add(Json.MAPPER.readTree(answer.body()), sums));
            exchange.respond(Answers.json(sums));
        });
    }

    void ledger(Exchange exchange) {
        LedgerQuery query = LedgerQuery.parse(exchange.request().query());
        if (query.order() == null) {
            wholeLedger(exchange);
        } else if (query.customer() != null) {
            forward(regions.of(query.customer()), own(exchange.request()), exchange, exchange::respond);
        } else {
            passOn(exchange, answers -> {
                ByteArrayOutputStream lines = new ByteArrayOutputStream();
                answers.forEach(answer -> lines.writeBytes(answer.body()));
                exchange.respond(HttpResponse.of(200, Ledgers.JSON_LINES, lines.toByteArray()));
            });
        }
    }

    void wholeLedger(Exchange exchange) {
        exchange.respond(Answers.invalid(
                "each region has its own ledger; ask each of " + regions.urls() + " for " + own(exchange.request())));
    }

    /** A count includes all that regions had taken or given back, and a setting is in force in all once it is answered. */
    void stock(Exchange exchange, String encodedSku) {
        Consumer<Consumer<HttpResponse>> askKeeper =
                then -> forward(Regions.KEEPER, Simulator.KEPT_STOCK + encodedSku, exchange, then);
        if (Simulator.isGet(exchange)) {
            catchUp(exchange, () -> askKeeper.accept(exchange::respond));
        } else {
            askKeeper.accept(answer ->
                    ifAllAgree(exchange, List.of(answer), _ -> catchUp(exchange, () -> exchange.respond(answer))));
        }
    }

    private void catchUp(Exchange exchange, Runnable then) {
        peers.askAll("POST", Simulator.CATCH_UP, NO_BODY, answers -> ifAllAgree(exchange, answers, _ -> then.run()));
    }

    private void forward(int region, String target, Exchange exchange, Consumer<HttpResponse> then) {
        peers.ask(region, method(exchange), target, exchange.request().body(), answer -> then.accept(relayed(answer)));
    }

    private void passOn(Exchange exchange, Consumer<List<HttpResponse>> then) {
        HttpRequest request = exchange.request();
        peers.askAll(method(exchange), own(request), request.body(), answers -> ifAllAgree(exchange, answers, then));
    }

    private static void ifAllAgree(Exchange exchange, List<HttpResponse> answers, Consumer<List<HttpResponse>> then) {
        answers.stream()
                .filter(answer -> answer.status() != 200)
                .findFirst()
                .ifPresentOrElse(refusal -> exchange.respond(relayed(refusal)), () -> then.accept(answers));
    }

    /** Without the length and date, which this server adds again. */
    private static HttpResponse relayed(HttpResponse answer) {
        return HttpResponse.of(answer.status(), String.valueOf(answer.headers().get("content-type")), answer.body());
    }

    private static String method(Exchange exchange) {
        return Simulator.isGet(exchange) ? "GET" : exchange.request().method();
    }

    private static String own(HttpRequest request) {
        return Simulator.OWN + request.target().substring(Simulator.ALL.length());
    }

    private static void add(JsonNode counts, ObjectNode sums) {
        counts.forEachEntry((name, count) -> {
            if (count.isObject()) {
                add(count, sums.withObjectProperty(name));
            } else {
                sums.put(name, sums.path(name).asLong(0) + count.asLong());
            }
        });
    }
}
