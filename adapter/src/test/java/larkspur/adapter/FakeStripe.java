package larkspur.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;

/** Stripe's API on loopback, as its documentation describes it: the key, idempotency, and the ways in which a request can fail. */
public final class FakeStripe implements AutoCloseable {
    public static final String KEY = "sk_test_fake";
    static final String KEY_OF_AN_EMPTY_ACCOUNT = "sk_test_other";

    /** What befalls one request. */
    public enum Fault {
        /** It executes, and the connection closes. */
        LOST_ANSWER,
        /** The connection closes, and it arrives at {@link #deliverLate}. */
        LATE_REQUEST,
        /** Its idempotency key repeats a 500, and its effect follows at {@link #deliverLate}. */
        SAVED_ERROR,
        /** It gets 409, as if another request had its key. */
        CONFLICT,
        RATE_LIMIT
    }

    public final FakeAccount account = new FakeAccount();

    private record Saved(String request, HttpResponse answer) {}

    private final Map<String, Saved> saved = new HashMap<>();
    private final List<Runnable> late = new ArrayList<>();
    private final Map<String, Fault> faults = new ConcurrentHashMap<>();
    private final Map<String, HttpResponse> refusals = new ConcurrentHashMap<>();
    private final Map<String, HttpResponse> nextAnswers = new ConcurrentHashMap<>();
    private final Map<String, Runnable> beforeEffect = new ConcurrentHashMap<>();
    private final Map<String, Runnable> beforeAnswer = new ConcurrentHashMap<>();
    private final Queue<String> heard = new ConcurrentLinkedQueue<>();
    private final FakeGateway gateway = new FakeGateway(this::receive);

    public URI url() {
        return URI.create("http://127.0.0.1:" + gateway.port());
    }

    /** A step is create, confirm, capture, cancel, read, list, card, events, refund or refunds. */
    public void failNext(String step, Fault fault) {
        faults.put(step, fault);
    }

    /** Gives the next request for this step that answer, and no effect. */
    void failNext(String step, HttpResponse answer) {
        nextAnswers.put(step, answer);
    }

    /** Gives every request for this step that status, and no effect, until {@link #heal}. */
    void refuse(String step, int status) {
        refuse(step, FakeAccount.error(status));
    }

    public void refuse(String step, HttpResponse answer) {
        refusals.put(step, answer);
    }

    public void heal() {
        refusals.clear();
    }

    public void beforeNextEffect(String step, Runnable hook) {
        beforeEffect.put(step, hook);
    }

    public void beforeNextAnswer(String step, Runnable hook) {
        beforeAnswer.put(step, hook);
    }

    public synchronized void deliverLate() {
        late.forEach(Runnable::run);
        late.clear();
    }

    /** Moves the clock on, and closes the connections whose clients are silent. */
    void pass(Duration time) {
        gateway.pass(time);
    }

    /** Lets a day pass, after which Stripe has forgotten its idempotency keys. */
    synchronized void forgetKeys() {
        pass(Duration.ofDays(1));
        saved.clear();
    }

    long count(String step) {
        return heard.stream().filter(step::equals).count();
    }

    @Override
    public void close() {
        gateway.close();
    }

    private Optional<HttpResponse> receive(HttpRequest request) {
        String step = stepOf(request);
        if (("Bearer " + KEY_OF_AN_EMPTY_ACCOUNT).equals(request.headers().get("authorization"))) {
            return Optional.of(
                    switch (step) {
                        case "list" -> FakeAccount.page(List.of(), Map.of());
                        case "create" -> FakeAccount.error(400, "param", "customer", "code", "resource_missing");
                        default -> FakeAccount.error(404, "code", "resource_missing");
                    });
        }
        if (!("Bearer " + KEY).equals(request.headers().get("authorization"))) {
            return Optional.of(FakeAccount.error(
                    401, "message", "Invalid key: " + request.headers().get("authorization")));
        }
        heard.add(step);
        HttpResponse refusal = refusals.getOrDefault(step, nextAnswers.remove(step));
        if (refusal != null) {
            return Optional.of(refusal);
        }
        Optional.ofNullable(beforeEffect.remove(step)).ifPresent(Runnable::run);
        Optional<HttpResponse> answer = suffer(faults.remove(step), request);
        Optional.ofNullable(beforeAnswer.remove(step)).ifPresent(Runnable::run);
        return answer;
    }

    private synchronized Optional<HttpResponse> suffer(@Nullable Fault fault, HttpRequest request) {
        return switch (fault) {
            case null -> Optional.of(once(request, () -> execute(request)));
            case RATE_LIMIT -> Optional.of(FakeAccount.error(429, "code", "rate_limit"));
            case CONFLICT -> Optional.of(FakeAccount.error(409, "code", "idempotency_key_in_use"));
            case SAVED_ERROR ->
                Optional.of(once(request, () -> {
                    late.add(() -> execute(request));
                    return FakeAccount.error(500, "type", "api_error");
                }));
            case LOST_ANSWER -> {
                once(request, () -> execute(request));
                yield Optional.empty();
            }
            case LATE_REQUEST -> {
                late.add(() -> once(request, () -> execute(request)));
                yield Optional.empty();
            }
        };
    }

    private HttpResponse once(HttpRequest request, Supplier<HttpResponse> work) {
        String key = request.headers().get("idempotency-key");
        if (key == null) {
            return work.get();
        }
        String asked = request.path() + parameters(request);
        Saved first = saved.computeIfAbsent(key, _ -> new Saved(asked, work.get()));
        return first.request.equals(asked) ? first.answer : FakeAccount.error(400, "type", "idempotency_error");
    }

    private HttpResponse execute(HttpRequest request) {
        return account.execute(
                stepOf(request), request.path().replaceFirst(".*/(p[im]_\\w+).*", "$1"), parameters(request));
    }

    private static Map<String, String> parameters(HttpRequest request) {
        Map<String, String> parameters = new TreeMap<>();
        new QueryStringDecoder(request.query() + new String(request.body(), UTF_8), false)
                .parameters()
                .forEach((name, values) -> parameters.put(name, values.getFirst()));
        return parameters;
    }

    private static String stepOf(HttpRequest request) {
        boolean post = request.method().equals("POST");
        return switch (request.path()) {
            case "/v1/payment_intents" -> post ? "create" : "list";
            case "/v1/events" -> "events";
            case "/v1/refunds" -> post ? "refund" : "refunds";
            case String path when path.startsWith("/v1/payment_methods/") -> "card";
            default -> post ? request.path().replaceFirst("/v1/payment_intents/pi_\\d+/", "") : "read";
        };
    }
}
