package larkspur.simulators;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import larkspur.platform.Loop;
import larkspur.transport.Exchange;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;

/**
 * The routes by which a provider witnesses rollbacks: installing a fence, renewing leases, and listing fences and calls. They meet the same
 * faults and latency as calls do, and all but the renewals the same capacity, but name no order and so have no line in the ledger.
 */
final class FenceRoutes {
    private record Installation(
            String caller,
            String fence,
            @Nullable List<String> replaces,
            @Nullable String upTo) {}

    @JsonInclude
    private record Listed(
            String caller, @Nullable String fence, @Nullable String highest, long renewal) {}

    private record Renewal(String caller, String position) {}

    private record Renewals(@Nullable List<@Nullable Renewal> leases) {}

    @JsonInclude
    private record Renewed(
            String caller,
            @Nullable String fence,
            @Nullable String highest,
            @Nullable String previous) {}

    private final Loop loop;
    private final RandomGenerator random;
    private final Books books;
    private final Conditions conditions;
    private final Capacity capacity;
    private final Callers callers;
    private final CallLists lists;
    private final Declaration declaration;

    FenceRoutes(
            Loop loop,
            RandomGenerator random,
            Books books,
            Conditions conditions,
            Capacity capacity,
            Callers callers,
            CallLists lists,
            Declaration declaration) {
        this.declaration = declaration;
        this.loop = loop;
        this.random = random;
        this.books = books;
        this.conditions = conditions;
        this.capacity = capacity;
        this.callers = callers;
        this.lists = lists;
    }

    void fence(Exchange exchange) {
        if (exchange.request().method().equals("POST")) {
            serve(Operation.FENCE, exchange, () -> install(exchange.request()));
        } else {
            exchange.respond(Answers.wrongMethod("POST"));
        }
    }

    void adapter(Exchange exchange) {
        Controls.get(exchange, () -> serve(Operation.ADAPTER, exchange, declaration::answer));
    }

    void fences(Exchange exchange) {
        Controls.get(exchange, () -> serve(Operation.FENCES, exchange, () -> listFences(exchange.request())));
    }

    void leases(Exchange exchange) {
        if (!conditions.settings.has("lease")) {
            exchange.respond(Answers.problem(404, "not_found", "a setting has taken this simulator's leases away"));
        } else if (exchange.request().method().equals("POST")) {
            serve(Operation.LEASES, exchange, () -> renew(exchange.request()));
        } else {
            exchange.respond(Answers.wrongMethod("POST"));
        }
    }

    void calls(Exchange exchange) {
        Controls.get(exchange, () -> serve(Operation.CALLS, exchange, () -> listCalls(exchange.request())));
    }

    private HttpResponse install(HttpRequest request) {
        Installation asked = Json.parse(request.body(), Installation.class);
        List<String> replaces = asked.replaces;
        String upTo = asked.upTo;
        require(Stamp.isWellFormed(asked.caller), "caller must be " + Stamp.FORM);
        require(Stamp.isWellFormed(asked.fence), "fence must be " + Stamp.FORM);
        if (replaces == null || !replaces.stream().allMatch(FenceRoutes::isWellFormedOrEmpty)) {
            throw new BadInput("replaces must be a list of fences, with \"\" for none");
        }
        if (upTo == null || !isWellFormedOrEmpty(upTo)) {
            throw new BadInput("up_to must be a position, or \"\" for none");
        }
        return callers.install(asked.caller, asked.fence, replaces, upTo)
                ? Answers.json(Map.of("fence", asked.fence))
                : Answers.fenced(callers.get(asked.caller), null);
    }

    private HttpResponse renew(HttpRequest request) {
        List<@Nullable Renewal> asked = Json.parse(request.body(), Renewals.class).leases;
        if (asked == null
                || !asked.stream()
                        .allMatch(each ->
                                each != null && Stamp.isWellFormed(each.caller) && Stamp.isWellFormed(each.position))) {
            throw new BadInput("leases must be a list of objects, whose caller and position are each " + Stamp.FORM);
        }
        List<Renewed> before = asked.stream()
                .filter(Objects::nonNull)
                .map(each -> callers.renew(each.caller, each.position))
                .map(row -> new Renewed(
                        row.caller(),
                        Calls.given(row.fence()),
                        Calls.given(row.highestStored()),
                        Calls.given(row.leased())))
                .toList();
        return Answers.json(Map.of("adapter_id", declaration.id(), "renewal", callers.lastRenewal(), "leases", before));
    }

    private HttpResponse listFences(HttpRequest request) {
        String prefix = Query.parse(request.query(), Set.of("prefix"), "/v1/fences takes only prefix")
                .getOrDefault("prefix", "");
        return Answers.json(Map.of(
                "adapter_id",
                declaration.id(),
                "fences",
                callers.known(prefix).stream()
                        .map(row -> new Listed(
                                row.caller(),
                                Calls.given(row.fence()),
                                Calls.given(row.highestStored()),
                                conditions.settings.has("lease") ? row.renewal() : 0))
                        .toList()));
    }

    private HttpResponse listCalls(HttpRequest request) {
        Map<String, String> given = Query.parse(
                request.query(),
                Set.of("caller", "after", "cursor", "reason"),
                "/v1/calls takes caller, after, cursor and reason");
        String caller = given.getOrDefault("caller", "");
        String after = given.getOrDefault("after", "");
        require(Stamp.isWellFormed(caller), "caller must be " + Stamp.FORM);
        require(isWellFormedOrEmpty(after), "after must be a position, or empty for all calls");
        String deletedUpTo = callers.get(caller).deletedUpTo();
        String reason = given.getOrDefault("reason", "");
        boolean areKept = reason.equals("erased") && conditions.settings.has("erasures");
        return after.compareTo(deletedUpTo) < 0 && !areKept
                ? Answers.problem(410, "deleted", "this caller's calls up to " + deletedUpTo + " have been deleted")
                : Answers.json(
                        lists.ofCaller(caller, after, given.getOrDefault("cursor", ""), conditions.settings.pageSize())
                                .onlyWith(reason));
    }

    private void serve(Operation operation, Exchange exchange, Supplier<HttpResponse> work) {
        books.stats().fenceRequests++;
        if (capacity.isCollapsed()) {
            exchange.respond(Answers.of(Outcome.of(Result.COLLAPSED)));
            return;
        }
        Conditions.Fate fate = conditions.drawFate(operation, List::of);
        // An adapter renews leases in its own tables, so they don't count toward the provider's rate limit.
        Result rejection = operation == Operation.LEASES ? fate.rejection() : fate.rejection(capacity);
        if (rejection != null) {
            loop.schedule(fate.delay(), () -> end(exchange, rejection));
        } else if (fate.fault() == Fault.LATE) {
            Lateness.afterCallerGivesUp(loop, random, exchange, () -> attempt(work));
        } else {
            Duration latency = fate.delay().plus(conditions.settings.drawLatency(operation, random));
            Duration before = Duration.ofNanos(random.nextLong(latency.toNanos() + 1));
            loop.schedule(before, () -> decide(exchange, fate, work, latency.minus(before)));
        }
    }

    private void decide(Exchange exchange, Conditions.Fate fate, Supplier<HttpResponse> work, Duration rest) {
        HttpResponse failure = Answers.of(Outcome.of(Result.ERROR));
        HttpResponse answer = fate.executes() ? attempt(work) : failure;
        books.afterWritten(() -> loop.schedule(rest, () -> {
            switch (fate.fault()) {
                case LOSE_REPLY -> {}
                case GARBAGE -> exchange.respond(Answers.GARBAGE);
                case SAVED_ERROR -> exchange.respond(failure);
                case null, default -> exchange.respond(answer);
            }
        }));
    }

    private static void end(Exchange exchange, Result rejection) {
        if (rejection == Result.RESET) {
            exchange.closeConnection();
        } else if (rejection != Result.HUNG) {
            exchange.respond(Answers.of(Outcome.of(rejection)));
        }
    }

    private static HttpResponse attempt(Supplier<HttpResponse> work) {
        try {
            return work.get();
        } catch (BadInput bad) {
            return Answers.invalid(bad);
        }
    }

    private static boolean isWellFormedOrEmpty(@Nullable String text) {
        return "".equals(text) || Stamp.isWellFormed(text);
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new BadInput(otherwise);
        }
    }
}
