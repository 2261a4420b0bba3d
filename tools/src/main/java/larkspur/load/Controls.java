package larkspur.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import larkspur.client.IdempotencyKeys;
import larkspur.client.Problem;
import larkspur.client.Router;
import larkspur.load.Workload.Simulator;
import larkspur.load.history.HistoryWriter;
import larkspur.load.v1.Event;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sets up the simulators, plays a workload's timeline and takes it back, recording each act in the history. Calls block,
 * and throw a {@link LoadException} if they are refused or unanswered.
 */
final class Controls {
    private static final Headers JSON = Headers.of("content-type", "application/json");

    private final Client control;
    private final Router router;
    private final Target target;
    private final Workload workload;
    private final RunClock clock;
    private final HistoryWriter history;
    private final Set<Simulator> faulted = EnumSet.noneOf(Simulator.class);
    private final Map<Simulator, ObjectNode> defaults = new EnumMap<>(Simulator.class);

    Controls(Client control, Router router, Target target, Workload workload, RunClock clock, HistoryWriter history) {
        this.control = control;
        this.router = router;
        this.target = target;
        this.workload = workload;
        this.clock = clock;
        this.history = history;
    }

    void prepare(Visits visits, Schedule schedule) throws IOException {
        for (Workload.Step step : workload.timeline()) {
            if (step.action() instanceof Workload.Replay(JsonNode filter)) {
                requireKnown(filter);
            }
        }
        for (Simulator provider : Simulator.values()) {
            putSettings(provider, object().set("latency_ms", workload.latencyMs()));
        }
        for (String sku : visits.sellingOut()) {
            JsonNode units = object().put("units", visits.saleUnits(schedule.orders() / 2));
            put(
                    Simulator.WAREHOUSE,
                    "/sim/stock/" + sku,
                    Event.newBuilder().setKind(Event.Kind.STOCK).setSubject(sku),
                    units);
        }
    }

    /** What must be taken back is noted first, since a request without an answer may still have had its effect. */
    void play(Workload.Action action) throws IOException {
        switch (action) {
            case Workload.SetRate(double rate) -> note(Event.Kind.RATE, Double.toString(rate));
            case Workload.SetFaults(Simulator provider, JsonNode rules) -> {
                faulted.add(provider);
                putFaults(provider, rules);
                if (rules.isEmpty()) {
                    faulted.remove(provider);
                }
            }
            case Workload.SetSettings(Simulator provider, JsonNode settings) -> {
                ObjectNode undo = defaults.computeIfAbsent(provider, _ -> object());
                settings.propertyNames()
                        .forEach(name -> undo.set(name, name.equals("latency_ms") ? workload.latencyMs() : null));
                putSettings(provider, settings);
            }
            case Workload.Replay(JsonNode filter) -> replay(filter);
        }
    }

    /** Faults that somebody else set stay, unless the timeline replaced them. */
    void clearFaults(Simulator provider) throws IOException {
        if (faulted.remove(provider)) {
            putFaults(provider, JsonNodeFactory.instance.arrayNode());
        }
    }

    void resetSettings(Simulator provider) throws IOException {
        ObjectNode undo = defaults.remove(provider);
        if (undo != null) {
            putSettings(provider, undo);
        }
    }

    void note(Event.Kind kind, String body) throws IOException {
        long now = clock.micros();
        history.add(Event.newBuilder()
                .setKind(kind)
                .setBody(body)
                .setSentMicros(now)
                .setAnsweredMicros(now)
                .build());
    }

    private void putFaults(Simulator provider, JsonNode rules) throws IOException {
        put(provider, "/sim/faults", Event.newBuilder().setKind(Event.Kind.FAULTS), rules);
    }

    private void putSettings(Simulator provider, JsonNode settings) throws IOException {
        put(provider, "/sim/settings", Event.newBuilder().setKind(Event.Kind.SETTINGS), settings);
    }

    private void put(Simulator provider, String path, Event.Builder event, JsonNode body) throws IOException {
        String url = (provider == Simulator.PAYMENT ? target.paymentUrl() : target.warehouseUrl()).toString();
        HttpClient.Result result = send(url, "PUT", path, JSON, event.setProvider(provider.word()), body);
        if (Client.status(result) / 100 != 2) {
            throw new LoadException("The %s simulator at %s did not take PUT %s %s: %s"
                    .formatted(provider.word(), url, path, body, Problem.of(result)));
        }
    }

    /** Only the cluster knows the names, and a list takes the same ones as a replay. */
    private void requireKnown(JsonNode filter) {
        String query = filter.propertyStream()
                .map(field -> "&" + field.getKey() + "="
                        + URLEncoder.encode(field.getValue().asString("?"), UTF_8))
                .collect(Collectors.joining());
        HttpRequest list = HttpRequest.get("/v1/dead-letters?limit=1" + query, Requests.bearer(target.operatorKey()));
        HttpClient.Result result = control.await(router.topology().nodes().getFirst(), list);
        if (Client.status(result) == 400) {
            throw new LoadException("The timeline's replay " + filter + " is wrong: " + Problem.of(result));
        }
    }

    private void replay(JsonNode filter) throws IOException {
        Headers headers = Requests.bearer(target.operatorKey())
                .with("content-type", "application/json")
                .with("idempotency-key", IdempotencyKeys.next());
        List<String> failures = new ArrayList<>();
        for (String node : router.topology().nodes()) {
            HttpClient.Result result = send(
                    node, "POST", "/v1/replays", headers, Event.newBuilder().setKind(Event.Kind.REPLAY), filter);
            if (Client.status(result) == 202) {
                return;
            }
            failures.add(node + ": " + Problem.of(result));
        }
        throw new LoadException("No node took POST /v1/replays " + filter + ":\n  " + String.join("\n  ", failures));
    }

    private HttpClient.Result send(
            String url, String method, String path, Headers headers, Event.Builder event, JsonNode body)
            throws IOException {
        event.setBody(body.toString()).setSentMicros(clock.micros());
        HttpClient.Result result = control.await(
                url, HttpRequest.of(method, path, headers, event.getBody().getBytes(UTF_8)));
        history.add(event.setAnsweredMicros(clock.micros())
                .setHttpStatus(Client.status(result))
                .build());
        return result;
    }

    private static ObjectNode object() {
        return JsonNodeFactory.instance.objectNode();
    }
}
