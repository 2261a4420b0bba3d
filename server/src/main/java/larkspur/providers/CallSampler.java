package larkspur.providers;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import larkspur.engine.calls.Provider;
import larkspur.events.JsonScanner;
import larkspur.platform.Loop;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;

/** Passes requests on to one region. It reports the first call, and now and then one that has had a verdict there. */
public final class CallSampler implements HttpClient {
    /** A recent call also tells the records from an old copy of them. */
    public static final Duration PERIOD = Duration.ofMinutes(1);

    private final HttpClient region;
    private final Loop loop;
    private final Runnable onFirstCall;
    private final Consumer<KnownCall> onSample;
    private final Verdicts verdicts = new Verdicts();
    private long dueNanos;
    private boolean called;

    public CallSampler(HttpClient region, Loop loop, Runnable onFirstCall, Consumer<KnownCall> onSample) {
        this.region = region;
        this.loop = loop;
        this.onFirstCall = onFirstCall;
        this.onSample = onSample;
        this.dueNanos = loop.recentNanos();
    }

    @Override
    public void send(HttpRequest request, Duration timeout, Consumer<Result> callback) {
        String key = isDue() ? request.headers().get("idempotency-key") : null;
        if (key == null) {
            region.send(request, timeout, callback);
            return;
        }
        if (!called) {
            called = true;
            onFirstCall.run();
        }
        KnownCall call = callIn(request.body(), key);
        region.send(request, timeout, result -> {
            if (isDue()
                    && result instanceof HttpResponse response
                    && response.status() == 200
                    && verdicts.read(response.body()) instanceof Provider.Decided) {
                dueNanos = loop.nanoTime() + PERIOD.toNanos();
                onSample.accept(call);
            }
            callback.accept(result);
        });
    }

    @Override
    public int concurrency() {
        return region.concurrency();
    }

    private boolean isDue() {
        return loop.recentNanos() - dueNanos >= 0;
    }

    /** Every body begins with these two fields. */
    private static KnownCall callIn(byte[] body, String key) {
        JsonScanner in = new JsonScanner(body);
        in.expect('{');
        Map<String, String> fields = new HashMap<>();
        while (fields.size() < 2 && in.hasEntry('}', fields.isEmpty())) {
            fields.put(in.name(), in.string());
        }
        return new KnownCall(
                Objects.requireNonNull(fields.get("order")), Objects.requireNonNull(fields.get("customer")), key);
    }
}
