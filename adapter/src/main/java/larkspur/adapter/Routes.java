package larkspur.adapter;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The API of docs/providers.md. A request blocks its thread until it has been answered. */
final class Routes {
    private static final Logger LOG = LoggerFactory.getLogger(Routes.class);

    private interface Route {
        HttpResponse answer(HttpRequest request) throws ProviderFailure;
    }

    private final Map<String, Route> routes = new HashMap<>();
    private final Backend backend;
    private final Health checks;
    private final FenceTable fences;
    private final CallTable calls;
    private final LookUpPadding padding;
    private final KeyTable keys;
    private final KeyProtocol protocol;

    Routes(Backend backend, Database database) {
        this.backend = backend;
        fences = new FenceTable(database);
        calls = new CallTable(database);
        padding = new LookUpPadding(database);
        keys = new KeyTable(database);
        Map<Operation, Action> actions = KeptJobs.addTo(backend.actions(), database);
        protocol = new KeyProtocol(keys, actions, InstantSource.system());
        checks = new Health(backend, database);
        Route health = _ -> {
            checks.check();
            return Answers.json(200, Map.of("status", "ok"));
        };
        for (Operation operation : actions.keySet()) {
            routes.put("POST /v1/" + operation.word(), request -> call(operation, request));
            routes.put("GET /v1/" + operation.word(), health);
        }
        routes.put("POST /v1/lookup", this::lookUp);
        routes.put("GET /v1/lookup", health);
        routes.put("GET /v1/adapter", _ -> Answers.json(200, new Declaration(database).of(actions.keySet(), backend)));
        routes.put("POST /v1/fence", this::install);
        LeaseTable leases = new LeaseTable(database);
        routes.put(
                "POST /v1/leases",
                request -> Answers.json(
                        200, leases.renew(positionsIn(request)).put("adapter_id", new Declaration(database).id())));
        routes.put(
                "GET /v1/fences",
                request -> Answers.json(
                        200,
                        Map.of(
                                "adapter_id",
                                new Declaration(database).id(),
                                "fences",
                                fences.list(parameter(request, "prefix")))));
        routes.put("GET /v1/calls", this::listCalls);
        ReturnedRefunds returned = new ReturnedRefunds(backend, database);
        routes.put(
                "GET /v1/returned-refunds",
                request -> Answers.json(
                        200,
                        returned.after(
                                parameter(request, "cursor"), request.headers().get("stored-only") != null)));
    }

    HttpResponse answer(HttpRequest request) {
        String name = request.method() + " " + request.path();
        Route route = routes.get(name);
        try {
            return route == null
                    ? Answers.error(
                            404,
                            "this adapter serves "
                                    + routes.keySet().stream().sorted().toList())
                    : route.answer(request);
        } catch (BadRequest bad) {
            return Answers.error(400, bad.getMessage());
        } catch (FenceTable.Refusal refusal) {
            return Answers.json(412, refusal.body);
        } catch (ProviderFailure failure) {
            checks.note(failure);
            LOG.warn("{} has no answer yet: {}", name, failure.getMessage());
            return Answers.error(statusOf(failure), failure.getMessage());
        } catch (Database.Failure failure) {
            LOG.warn("{} failed: {}", name, failure.getMessage());
            return Answers.error(503, "the adapter's database failed");
        } catch (RuntimeException bug) {
            LOG.error("{} failed", name, bug);
            return Answers.error(500, "the adapter failed, and its log says why");
        }
    }

    private HttpResponse call(Operation operation, HttpRequest request) {
        String key = Input.name("Idempotency-Key", request.headers().get("idempotency-key"));
        try {
            Call call = Call.read(operation, key, request);
            calls.admit(request.headers(), operation.word(), key, call.body());
            return answerTo(call, protocol.execute(call));
        } catch (BadRequest bad) {
            if (keys.find(key).isPresent()) {
                throw bad;
            }
            return Answers.notExecuted(400, bad.getMessage(), key);
        } catch (ProviderFailure failure) {
            checks.note(failure);
            LOG.warn("{} is in doubt: {}", key, failure.getMessage());
            return Answers.error(failure.kind() == ProviderFailure.Kind.PENDING ? 202 : 500, failure.getMessage());
        }
    }

    private HttpResponse answerTo(Call call, KeyProtocol.Outcome outcome) {
        return switch (outcome) {
            case KeyProtocol.Decided(Verdict verdict) -> Answers.json(200, verdict.fields());
            case KeyProtocol.NotExecuted(ProviderFailure cause) -> {
                checks.note(cause);
                LOG.warn("{} was not executed: {}", call.key(), cause.getMessage());
                yield cause.kind() == ProviderFailure.Kind.REFUSED
                        ? Answers.refused(cause, call.key())
                        : Answers.notExecuted(statusOf(cause), cause.getMessage(), call.key());
            }
            case KeyProtocol.Duplicate(Standing other) -> {
                LOG.warn("{} was blocked, since it would duplicate a call of {}", call.key(), other.order());
                yield Answers.json(200, Map.of("result", "blocked", "duplicate_of", other));
            }
            case KeyProtocol.Rejected.BLOCKED -> Answers.json(200, Map.of("result", "blocked"));
            case KeyProtocol.Rejected.STILL_RUNNING -> Answers.error(409, "a call under this key has not ended");
            case KeyProtocol.Rejected.OTHER_BODY -> Answers.error(422, "this key was used with another body");
        };
    }

    private HttpResponse lookUp(HttpRequest request) throws ProviderFailure {
        JsonNode body = Input.object(request.body());
        String order = Input.nameIn(body, "order");
        String close = Input.optionalNameIn(body, "close");
        if (close != null) {
            calls.admit(request.headers(), CallTable.LOOK_UP, close, body);
        }
        String cursor = body.path("cursor").stringValue(null);
        Input.require(cursor == null || cursor.indexOf(0) < 0, "cursor must be the next_cursor of an earlier page");
        if (cursor == null || cursor.isEmpty()) {
            backend.putBackLostCalls(order, Input.customerIn(body));
            if (close == null) {
                protocol.putBackLostCalls(order, Input.customerIn(body));
            } else {
                protocol.review(protocol.close(close, order));
            }
        }
        ObjectNode answer = calls.ofOrder(order, cursor);
        return Answers.json(200, cursor == null ? padding.addIfNeeded(order, answer) : answer);
    }

    private HttpResponse install(HttpRequest request) {
        JsonNode body = Input.object(request.body());
        String fence = Input.nameIn(body, "fence");
        Input.require(body.path("replaces").isArray(), "replaces must be a list of fences, with \"\" for none");
        List<String> replaces = body.path("replaces")
                .valueStream()
                .map(old -> Input.nameOrEmpty("each of replaces", Input.stringOrNull(old)))
                .toList();
        fences.install(
                Input.nameIn(body, "caller"),
                fence,
                replaces,
                Input.nameOrEmpty("up_to", Input.stringOrNull(body.path("up_to"))));
        return Answers.json(200, Map.of("fence", fence));
    }

    private static SortedMap<String, String> positionsIn(HttpRequest request) {
        JsonNode leases = Input.object(request.body()).path("leases");
        Input.require(leases.isArray(), "leases must be a list of objects with a caller and a position");
        SortedMap<String, String> positions = new TreeMap<>();
        for (JsonNode lease : leases) {
            Input.require(
                    positions.put(Input.nameIn(lease, "caller"), Input.nameIn(lease, "position")) == null,
                    "leases must name each caller once");
        }
        return positions;
    }

    private HttpResponse listCalls(HttpRequest request) throws ProviderFailure {
        String caller = Input.name("caller", parameter(request, "caller"));
        if (parameter(request, "cursor").isEmpty()) {
            backend.listLostCalls();
        }
        return Answers.json(
                200,
                calls.ofCaller(
                        caller,
                        parameter(request, "after"),
                        parameter(request, "cursor"),
                        parameter(request, "reason")));
    }

    /** Empty if it is missing. */
    private static String parameter(HttpRequest request, String name) {
        try {
            return Input.nameOrEmpty(
                    name,
                    new QueryStringDecoder(request.target())
                            .parameters()
                            .getOrDefault(name, List.of(""))
                            .getFirst());
        } catch (IllegalArgumentException _) {
            throw new BadRequest("the query has a broken percent escape");
        }
    }

    private static int statusOf(ProviderFailure failure) {
        return switch (failure.kind()) {
            case PENDING -> 202;
            case THROTTLED -> 429;
            case UNAVAILABLE -> 503;
            case UNDECIDED, REFUSED -> 409;
        };
    }
}
