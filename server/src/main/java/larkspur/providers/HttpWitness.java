package larkspur.providers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static larkspur.events.JsonBuffer.fragment;
import static larkspur.providers.AnswerReader.required;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import larkspur.engine.fence.VersionMark;
import larkspur.engine.fence.Witness;
import larkspur.events.Decision;
import larkspur.events.JsonBuffer;
import larkspur.events.JsonScanner;
import larkspur.providers.AnswerReader.BadField;
import larkspur.spi.Fence;
import larkspur.spi.Position;
import larkspur.spi.v1.Verdict;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;

/**
 * One region's fences and lists of calls, over the API of docs/providers.md. A proxy can give any status, so an answer counts only if
 * its body is whole.
 */
public final class HttpWitness implements Witness {
    static final Headers UNCACHED = Headers.of("cache-control", "no-cache");

    private static final String INSTALL = "/v1/fence";
    private static final String CALLS = "/v1/calls";
    private static final String FENCES = "/v1/fences";
    private static final Pattern ADAPTER_ID = Pattern.compile("[\\w-]{0,64}");
    private static final byte[] CALLER = fragment("{'caller':");
    private static final byte[] FENCE = fragment(",'fence':");
    private static final byte[] REPLACES = fragment(",'replaces':[");
    private static final byte[] UP_TO = fragment("],'up_to':");
    private static final Headers JSON = Headers.of("content-type", "application/json");
    private static final Set<String> FIELDS_OF_A_CALL = Set.of(
            "position",
            "order",
            "customer",
            "key",
            "operation",
            "amount",
            "currency",
            "client_key_digest",
            "reason",
            "memo");

    private final HttpClient region;
    private final Supplier<Duration> timeout;
    private final AnswerReader reader = new AnswerReader();
    private final Verdicts verdicts = new Verdicts();

    public HttpWitness(HttpClient region, Duration timeout) {
        this(region, () -> timeout);
    }

    HttpWitness(HttpClient region, Supplier<Duration> timeout) {
        this.region = region;
        this.timeout = timeout;
    }

    @Override
    public void describe(Consumer<DescribeAnswer> callback) {
        ask(Declarations.REQUEST, Declarations::read, Failed::new, callback);
    }

    @Override
    public void install(Installation request, Consumer<InstallAnswer> callback) {
        List<String> replaced =
                new ArrayList<>(request.replaces().stream().map(Fence::text).toList());
        if (request.replacesNone()) {
            replaced.add("");
        }
        install(request.caller(), request.fence().text(), replaced, request.upTo(), callback);
    }

    @Override
    public void install(VersionMark mark, Consumer<InstallAnswer> callback) {
        install(mark.caller(), mark.fence(), List.of(""), Optional.empty(), callback);
    }

    private void install(
            String caller,
            String fence,
            List<String> replaced,
            Optional<Position> upTo,
            Consumer<InstallAnswer> callback) {
        ask(
                HttpRequest.post(INSTALL, JSON, bodyOf(caller, fence, replaced, upTo)),
                response -> answerToInstall(response, fence),
                Failed::new,
                callback);
    }

    @Override
    public void renew(Map<String, Position> positions, Consumer<RenewAnswer> callback) {
        ask(
                Renewals.request(positions),
                response -> Renewals.read(response, positions.keySet()),
                Failed::new,
                callback);
    }

    @Override
    public void calls(String caller, Optional<Position> after, String cursor, Consumer<CallsAnswer> callback) {
        ask(callsRequest(caller, after, cursor, ""), this::answerToCalls, Failed::new, callback);
    }

    @Override
    public void erasures(String caller, Optional<Position> after, String cursor, Consumer<CallsAnswer> callback) {
        ask(
                callsRequest(caller, after, cursor, "&reason=" + Decision.ERASED.word()),
                response -> response.status() == 200 ? answerToCalls(response) : unexpected(CALLS, response),
                Failed::new,
                callback);
    }

    private static HttpRequest callsRequest(String caller, Optional<Position> after, String cursor, String filter) {
        String query = "caller=" + encode(caller) + "&after="
                + after.map(Position::text).orElse("") + "&cursor=" + encode(cursor);
        return HttpRequest.get(CALLS + "?" + query + filter, UNCACHED);
    }

    @Override
    public void fences(String prefix, Consumer<FencesAnswer> callback) {
        ask(fencesRequest(prefix), this::answerToFences, Failed::new, callback);
    }

    @Override
    public void reversals(String cursor, Consumer<ReversalsAnswer> callback) {
        ask(
                HttpRequest.get(
                        ReturnedRefunds.PATH + "?cursor=" + encode(cursor), UNCACHED.with("stored-only", "true")),
                ReturnedRefunds::pageOf,
                Failed::new,
                callback);
    }

    static HttpRequest fencesRequest(String prefix) {
        return HttpRequest.get(FENCES + "?prefix=" + encode(prefix), UNCACHED);
    }

    /** Reads the body of a 412. It must have a fence, if only null, or it may be a proxy's. */
    static Refused refusal(JsonScanner in) {
        List<Optional<Fence>> current = new ArrayList<>();
        Map<String, String> texts = AnswerReader.texts(
                in,
                Set.of("highest"),
                name -> name.equals("fence") && current.add(parse(AnswerReader.text(in, name), name, Fence::parse)));
        return new Refused(only(current, "fence"), parse(texts.get("highest"), "highest", Position::parse));
    }

    private static byte[] bodyOf(String caller, String fence, List<String> replaced, Optional<Position> upTo) {
        JsonBuffer json = new JsonBuffer();
        json.raw(CALLER).string(caller).raw(FENCE).string(fence).raw(REPLACES);
        for (int i = 0; i < replaced.size(); i++) {
            (i == 0 ? json : json.raw(',')).string(replaced.get(i));
        }
        return json.raw(UP_TO)
                .string(upTo.map(Position::text).orElse(""))
                .raw('}')
                .toByteArray();
    }

    private InstallAnswer answerToInstall(HttpResponse response, String asked) {
        return switch (response.status()) {
            case 200 ->
                reader.<InstallAnswer>read(response.body(), in -> installed(in, asked), failure(INSTALL)::apply);
            case 412 -> reader.<InstallAnswer>read(response.body(), HttpWitness::refusal, failure(INSTALL)::apply);
            default -> unexpected(INSTALL, response);
        };
    }

    private CallsAnswer answerToCalls(HttpResponse response) {
        return switch (response.status()) {
            case 200 -> reader.<CallsAnswer>read(response.body(), this::page, failure(CALLS)::apply);
            case 410 -> new Forgotten();
            default -> unexpected(CALLS, response);
        };
    }

    private FencesAnswer answerToFences(HttpResponse response) {
        return response.status() == 200
                ? reader.<FencesAnswer>read(response.body(), HttpWitness::fencesIn, failure(FENCES)::apply)
                : unexpected(FENCES, response);
    }

    private static Installed installed(JsonScanner in, String asked) {
        if (!asked.equals(AnswerReader.texts(in, Set.of("fence")).get("fence"))) {
            throw new BadField("fence", "is not the one that was sent");
        }
        return new Installed();
    }

    private Page page(JsonScanner in) {
        List<List<HeardCall>> calls = new ArrayList<>();
        Map<String, String> texts =
                AnswerReader.texts(in, Set.of("next_cursor"), listNamed("calls", in, () -> call(in), calls));
        return new Page(only(calls, "calls"), texts.getOrDefault("next_cursor", ""));
    }

    private HeardCall call(JsonScanner in) {
        List<Verdict> verdict = new ArrayList<>();
        Map<String, String> texts = AnswerReader.texts(in, FIELDS_OF_A_CALL, name -> {
            if (name.equals("verdict") && !AnswerReader.skipsNull(in)) {
                AnswerReader.requireType(in, name, '{');
                verdicts.verdict(in).ifPresent(verdict::add);
            }
            return name.equals("verdict");
        });
        return new HeardCall(
                required(
                        parse(texts.get("position"), "position", Position::parse)
                                .orElse(null),
                        "position"),
                required(texts.get("order"), "order"),
                required(texts.get("customer"), "customer"),
                required(texts.get("key"), "key"),
                required(texts.get("operation"), "operation"),
                parse(texts.get("amount"), "amount", Long::parseLong).orElse(0L),
                texts.getOrDefault("currency", ""),
                texts.getOrDefault("client_key_digest", ""),
                texts.getOrDefault("reason", ""),
                Memos.read(texts.get("memo")),
                verdict.stream().findFirst());
    }

    private static Fences fencesIn(JsonScanner in) {
        List<List<Optional<CallerFence>>> fences = new ArrayList<>();
        List<String> unfenced = new ArrayList<>();
        IntSummaryStatistics marks = new IntSummaryStatistics();
        String adapter = AnswerReader.texts(
                        in,
                        Set.of("adapter_id"),
                        listNamed("fences", in, () -> callerFence(in, unfenced, marks), fences))
                .getOrDefault("adapter_id", "");
        if (!ADAPTER_ID.matcher(adapter).matches()) {
            throw new BadField("adapter_id", "must be up to 64 letters, digits, hyphens or underscores");
        }
        return new Fences(
                only(fences, "fences").stream().flatMap(Optional::stream).toList(),
                unfenced,
                adapter,
                Math.max(0, marks.getMax()));
    }

    /** Empty for a mark, whose version is handed on, and for a caller that has no fence. If that has calls, its name is added to the list. */
    private static Optional<CallerFence> callerFence(JsonScanner in, List<String> unfenced, IntConsumer marks) {
        Map<String, String> texts = AnswerReader.texts(in, Set.of("caller", "fence", "highest", "renewal"));
        OptionalInt marked = VersionMark.versionIn(texts.getOrDefault("fence", ""));
        if (marked.isPresent()) {
            marks.accept(marked.getAsInt());
            return Optional.empty();
        }
        Optional<Fence> held = parse(texts.get("fence"), "fence", Fence::parse);
        Optional<Position> highest = parse(texts.get("highest"), "highest", Position::parse);
        long renewal = parse(texts.get("renewal"), "renewal", Long::parseLong).orElse(0L);
        if (held.isEmpty() && highest.isPresent()) {
            unfenced.add(required(texts.get("caller"), "caller"));
        }
        return held.map(fence -> new CallerFence(required(texts.get("caller"), "caller"), fence, highest, renewal));
    }

    static <T> Predicate<String> listNamed(String wanted, JsonScanner in, Supplier<T> entry, List<List<T>> found) {
        return name -> name.equals(wanted) && found.add(required(AnswerReader.list(in, name, entry), name));
    }

    static <T> T only(List<T> found, String name) {
        return required(found.isEmpty() ? null : found.getLast(), name);
    }

    /** An adapter may give null or "" for what it doesn't have. */
    private static <T> Optional<T> parse(@Nullable String text, String name, Function<String, T> parser) {
        try {
            return text == null || text.isEmpty() ? Optional.empty() : Optional.of(parser.apply(text));
        } catch (IllegalArgumentException _) {
            throw new BadField(name, "is not in the form in which it was sent");
        }
    }

    private <T> void ask(
            HttpRequest request, Function<HttpResponse, T> reading, Function<String, T> failure, Consumer<T> callback) {
        String path = request.path();
        region.send(
                request,
                timeout.get(),
                result -> callback.accept(
                        switch (result) {
                            case HttpClient.NotSent(String cause) -> failure.apply(path + " was not sent: " + cause);
                            case HttpClient.InDoubt(String cause) ->
                                failure.apply(path + " was not answered: " + cause);
                            case HttpResponse response -> reading.apply(response);
                        }));
    }

    private static Function<String, Failed> failure(String path) {
        return error -> new Failed(path + ": " + error);
    }

    /** An adapter from before fences doesn't have these routes. */
    private static Failed unexpected(String path, HttpResponse response) {
        boolean unknown = response.status() == 404 || response.status() == 405;
        return new Failed(HttpProvider.describe(path, response)
                + (unknown ? ". The adapter must serve it: see docs/providers.md" : ""));
    }

    static String encode(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }
}
