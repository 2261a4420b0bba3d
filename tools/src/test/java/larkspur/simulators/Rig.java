package larkspur.simulators;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import larkspur.testkit.Simulation;
import larkspur.transport.Exchange;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import tools.jackson.databind.JsonNode;

/** A simulator on a made-up clock. JSON is written with single quotes. */
final class Rig {
    static final Instant START = Instant.parse("2027-01-05T09:30:00Z");

    final Simulation simulation;
    /** Of each later request. */
    Headers headers = Headers.NONE;

    private final Provider provider;
    private final Store store;
    private Simulator simulator;

    Rig(Provider provider) {
        this(provider, new MemoryStore(), 1);
    }

    Rig(Provider provider, Store store, long seed) {
        this.provider = provider;
        this.store = store;
        this.simulation = new Simulation(seed);
        restart();
    }

    void restart() {
        simulator = new Simulator(
                provider,
                store,
                simulation.loop(),
                () -> START.plusNanos(simulation.loop().nanoTime()),
                simulation.newRandom());
    }

    void pass(double seconds) {
        simulation.runFor(Micros.seconds(seconds));
    }

    /** Returns when all that takes no time has happened. */
    Sent send(String method, String target, String key, String body) {
        Headers all = key == null ? headers : headers.with("idempotency-key", key);
        Sent sent = new Sent(
                HttpRequest.of(method, target, all, body.replace('\'', '"').getBytes(UTF_8)));
        simulator.handle(sent);
        simulation.runFor(Duration.ZERO);
        return sent;
    }

    Sent get(String target) {
        return send("GET", target, null, "");
    }

    void put(String target, String body) {
        Sent sent = send("PUT", target, null, body);
        assertThat(sent.status()).as(sent.response.text()).isEqualTo(200);
    }

    void faults(String rules) {
        put("/sim/faults", "[" + rules + "]");
    }

    void settings(String fields) {
        put("/sim/settings", "{" + fields + "}");
    }

    Sent call(String operation, String order, String key, String rest) {
        return send(
                "POST", "/v1/" + operation, key, "{'order':'" + order + "'" + (rest.isEmpty() ? "" : ",") + rest + "}");
    }

    Sent authorize(String key) {
        return authorize("o1", key, "tok_1");
    }

    Sent authorize(String order, String key, String token) {
        return call(
                "authorize",
                order,
                key,
                "'customer':'c1','amount':3998,'currency':'USD','payment_token':'" + token + "','skus':['TEAPOT-1']");
    }

    Sent capture(String key, String of) {
        return call("capture", "o1", key, "'customer':'c1','of':'" + of + "','amount':3998,'currency':'USD'");
    }

    Sent undo(String operation, String key, String of) {
        return call(operation, "o1", key, "'customer':'c1','of':'" + of + "'");
    }

    Sent lookup() {
        return call("lookup", "o1", null, "");
    }

    Sent close(String key) {
        return call("lookup", "o1", null, "'close':'" + key + "'");
    }

    List<JsonNode> ledger() {
        return get("/sim/ledger").lines();
    }

    /** One field of every ledger line. */
    List<String> column(String field) {
        return ledger().stream()
                .map(line -> line.path(field).toString().replace("\"", ""))
                .toList();
    }

    long executed(String operation) {
        return ledger().stream()
                .filter(line -> line.get("operation").asString().equals(operation)
                        && line.get("executed").asBoolean())
                .count();
    }

    static JsonNode json(String text) {
        return Json.MAPPER.readTree(text.replace('\'', '"'));
    }

    /** The caller's end of a request. */
    static final class Sent implements Exchange {
        private final HttpRequest request;
        private Runnable onAbandoned = () -> {};
        Runnable onAnswer = () -> {};
        HttpResponse response;
        boolean connectionClosed;

        Sent(HttpRequest request) {
            this.request = request;
        }

        void giveUp() {
            onAbandoned.run();
        }

        /** Null while there is no answer. */
        Integer status() {
            return response == null ? null : response.status();
        }

        JsonNode body() {
            return Json.MAPPER.readTree(response.body());
        }

        String result() {
            return body().get("result").asString();
        }

        String detail() {
            return body().get("detail").asString();
        }

        boolean replayed() {
            return "true".equals(response.headers().get("idempotent-replayed"));
        }

        List<String> verdicts() {
            return body().get("verdicts")
                    .valueStream()
                    .map(verdict -> verdict.get("key").asString() + " "
                            + verdict.get("result").asString())
                    .toList();
        }

        List<JsonNode> lines() {
            return response.text().lines().map(Json.MAPPER::readTree).toList();
        }

        @Override
        public HttpRequest request() {
            return request;
        }

        @Override
        public void respond(HttpResponse answer) {
            assertThat(response).as("an earlier answer").isNull();
            response = answer;
            onAnswer.run();
        }

        @Override
        public void stream(int status, Headers headers, Iterator<byte[]> chunks) {
            ByteArrayOutputStream body = new ByteArrayOutputStream();
            chunks.forEachRemaining(body::writeBytes);
            respond(new HttpResponse(status, headers, body.toByteArray()));
        }

        @Override
        public void onAbandoned(Runnable task) {
            onAbandoned = task;
        }

        @Override
        public void closeConnection() {
            connectionClosed = true;
        }
    }
}
