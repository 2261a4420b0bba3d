package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.stream.Stream;
import larkspur.transport.Trust;
import tools.jackson.databind.JsonNode;

/** A running simulator's controls and ledger. */
record Simulator(URI url) {
    void setFaults(String rules) throws IOException, InterruptedException {
        Api.put(url.resolve("/sim/faults"), rules);
    }

    void setSettings(String settings) throws IOException, InterruptedException {
        Api.put(url.resolve("/sim/settings"), settings);
    }

    void setStock(String sku, int units) throws IOException, InterruptedException {
        Api.put(url.resolve("/sim/stock/" + sku), "{\"units\": " + units + "}");
    }

    /** Makes it lose its {@code fences} or its {@code positions}. */
    void lose(String what) throws IOException, InterruptedException {
        HttpRequest request =
                HttpRequest.newBuilder(url.resolve("/sim/" + what)).DELETE().build();
        Storefront.body(Trust.SYSTEM.blockingClient().send(request, BodyHandlers.ofString()), 200);
    }

    /** Plays the shopper of an order whose card has met a challenge. */
    void passChallenge(JsonNode order) throws IOException, InterruptedException {
        String body = "{\"payment_reference\": %s, \"passed\": true}".formatted(order.path("payment_reference"));
        HttpRequest request = HttpRequest.newBuilder(url.resolve("/sim/challenges"))
                .POST(BodyPublishers.ofString(body))
                .build();
        Storefront.body(Trust.SYSTEM.blockingClient().send(request, BodyHandlers.ofString()), 200);
    }

    JsonNode stats() throws IOException {
        return Json.MAPPER.readTree(get("/sim/stats"));
    }

    int stock(String sku) throws IOException {
        return Json.MAPPER.readTree(get("/sim/stock/" + sku)).path("units").asInt();
    }

    /** The operations that moved money or goods for an order, in order. */
    List<String> executed(JsonNode order) throws IOException {
        return executedCalls(order)
                .map(call -> call.path("operation").asString())
                .toList();
    }

    List<Long> amountsOf(String operation, JsonNode order) throws IOException {
        return executedCalls(order)
                .filter(call -> call.path("operation").asString().equals(operation))
                .map(call -> call.at("/contents/amount").asLong())
                .toList();
    }

    private Stream<JsonNode> executedCalls(JsonNode order) throws IOException {
        return get("/sim/ledger?order=" + order.path("id").asString())
                .lines()
                .map(Json.MAPPER::readTree)
                .filter(call -> call.path("executed").asBoolean());
    }

    private String get(String path) throws IOException {
        try (var body = url.resolve(path).toURL().openStream()) {
            return new String(body.readAllBytes(), UTF_8);
        }
    }
}
