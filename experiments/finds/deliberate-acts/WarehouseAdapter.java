import java.io.IOException;
import java.net.*;
import java.net.http.*;
import java.time.Duration;
import java.util.*;
import larkspur.adapter.*;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An adapter for the warehouse of warehouse.py, by docs/providers.md. Arguments: its port, the warehouse's URL, the database's URL and a key. */
public record WarehouseAdapter(URI url, HttpClient http) implements Backend {
    public static void main(String[] args) throws InterruptedException {
        var backend = new WarehouseAdapter(URI.create(args[1]), HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build());
        new AdapterServer(backend, new Database(args[2]), new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0])), null, List.of(args[3]));
        Thread.currentThread().join();
    }

    @Override
    public Map<Operation, Action> actions() {
        Action start = new Start(this), cancel = new Cancel(this);
        return Map.of(Operation.CHECK, start, Operation.RESERVE, start, Operation.BOOK, start, Operation.RELEASE, cancel, Operation.UNBOOK, cancel);
    }

    @Override
    public void checkHealth() throws ProviderFailure {
        ask("health", Map.of());
    }

    JsonNode ask(String path, Object body) throws ProviderFailure {
        var request = HttpRequest.newBuilder(url.resolve("/" + path)).timeout(Duration.ofSeconds(Long.getLong("patience", 8)))
                .POST(HttpRequest.BodyPublishers.ofString(JsonMapper.shared().writeValueAsString(body)));
        try {
            var answer = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
            if (answer.statusCode() != 200) {
                var kind = switch (answer.statusCode()) {
                    case 409 -> ProviderFailure.Kind.REFUSED;
                    case 429 -> ProviderFailure.Kind.THROTTLED;
                    default -> ProviderFailure.Kind.UNAVAILABLE;
                };
                throw new ProviderFailure(kind, path + " got " + answer.statusCode());
            }
            return JsonMapper.shared().readTree(answer.body());
        } catch (IOException | InterruptedException e) {
            throw new ProviderFailure(ProviderFailure.Kind.UNAVAILABLE, path + ": " + e);
        }
    }

    static Optional<Verdict> verdict(JsonNode job) {
        return job.path("result").stringValueOpt()
                .map(result -> Verdict.of(result).with("tracking_number", job.path("tracking_number").stringValueOpt().orElse(null)));
    }

    record Start(WarehouseAdapter warehouse) implements Action {
        @Override
        public Prepared prepare(Call call, List<Attempt> earlier) throws ProviderFailure {
            if (call.operation() == Operation.CHECK) {
                return verdict(warehouse.ask("check", call.body())).orElseThrow();
            }
            var draft = warehouse.ask("draft", Map.of("key", call.key(), "kind", call.operation(), "body", call.body()));
            return new Plan(Map.of("job", draft.path("job").asString()));
        }

        @Override
        public List<Attempt> standingAtProvider(Call call) throws ProviderFailure {
            return warehouse.ask("standing", Map.of("order", call.order(), "kind", call.operation())).valueStream()
                    .map(job -> new Attempt(job.path("key").asString(), call.operation(),
                            Optional.of(new Plan(Map.of("job", job.path("job").asString()))), verdict(job)))
                    .toList();
        }

        @Override
        public Verdict execute(Plan plan) throws ProviderFailure {
            return verdict(warehouse.ask("start", plan.fields()))
                    .orElseThrow(() -> new ProviderFailure(ProviderFailure.Kind.UNAVAILABLE, "the job is cancelled"));
        }

        @Override
        public Optional<Verdict> settle(Plan plan) throws ProviderFailure {
            return verdict(warehouse.ask("read", plan.fields()));
        }

        @Override
        public void callOff(Plan plan) throws ProviderFailure {
            warehouse.ask("cancel", plan.fields());
        }
    }

    record Cancel(WarehouseAdapter warehouse) implements Action {
        @Override
        public List<Attempt> standingAtProvider(Call call) {
            return List.of();
        }

        @Override
        public Prepared prepare(Call call, List<Attempt> earlier) {
            return earlier.stream()
                    .filter(made -> made.key().equals(call.text("of")) && (made.ended("reserved") || made.ended("booked")))
                    .<Prepared>map(made -> new Plan(Map.of("job", made.plan().orElseThrow().get("job"), "key", call.key(),
                            "result", made.ended("booked") ? "unbooked" : "released")))
                    .findFirst().orElse(Verdict.of("nothing"));
        }

        @Override
        public Verdict execute(Plan plan) throws ProviderFailure {
            warehouse.ask("cancel", plan.fields());
            return Verdict.of(plan.get("result"));
        }

        @Override
        public Optional<Verdict> settle(Plan plan) throws ProviderFailure {
            return Optional.of(execute(plan));
        }
    }
}
