package larkspur.providers;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import larkspur.providers.Spacing.Fate;
import larkspur.transport.Batch;
import larkspur.transport.ForwardingClient;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;

/**
 * Finds a rate limiter that answers 503 in front of one region, by the {@link Spacing} of what it passes. It then reports those
 * refusals as 429s, which lower the gate's rate. Either status leaves the call in doubt. For the loop's thread.
 */
public final class LimiterWatch extends ForwardingClient {
    private static final long SECOND = 1_000_000_000;
    private static final long JUDGE_EVERY_NANOS = SECOND / 20;
    private static final long EVIDENCE_LASTS_NANOS = 10 * SECOND;

    /** Chance gives this once in a million times. */
    private static final double STRONG_EVIDENCE = 14;

    /** Each refusal until the finding costs a look-up. So less will do if the region has not been seen to take two requests at once. */
    private static final double WEAK_EVIDENCE = 3;

    private static final long AT_ONCE_NANOS = 1_000_000;
    private static final long AT_ONCE_LASTS_NANOS = 600 * SECOND;

    /** A gate that has slowed down gives no more evidence. So a finding ends, and lasts longer each time that it is soon made again. */
    private static final long FIRST_FINDING_NANOS = 10 * SECOND;

    private static final long LONGEST_FINDING_NANOS = 360 * SECOND;
    private static final int GROWTH_OF_A_FINDING = 6;

    /** An operation that serves none of so many requests, for so long, is down, behind a limiter or not. */
    private static final int OUTAGE_REQUESTS = 16;

    private static final long OUTAGE_NANOS = 3 * SECOND;

    /** An operation's refusals since it last served a request. */
    private static final class Run {
        private int refusals;
        private long since;

        boolean isOutage(long now) {
            return refusals >= OUTAGE_REQUESTS && now - since >= OUTAGE_NANOS;
        }
    }

    private final HttpClient client;
    private final LongSupplier clock;
    private final Verdicts verdicts = new Verdicts();
    private final Spacing spacing = new Spacing();
    private final Map<String, Run> runs = new HashMap<>();
    private long judgeAt;
    private long foundUntil = -LONGEST_FINDING_NANOS;
    private long findingNanos;
    private long lastServedSentAt = -SECOND;
    private long takesTwoAtOnceUntil;

    LimiterWatch(HttpClient client, LongSupplier nanoTime) {
        this.client = client;
        long origin = nanoTime.getAsLong();
        this.clock = () -> nanoTime.getAsLong() - origin;
    }

    public static List<HttpClient> over(List<HttpClient> regions, LongSupplier nanoTime) {
        return regions.stream()
                .<HttpClient>map(region -> new LimiterWatch(region, nanoTime))
                .toList();
    }

    @Override
    public void send(HttpRequest request, Duration timeout, Consumer<Result> callback) {
        if (!request.method().equals("POST")) {
            client.send(request, timeout, callback);
            return;
        }
        boolean call = request.headers().has("idempotency-key");
        String path = request.path();
        long sentAt = clock.getAsLong();
        // A refusal comes back at once, so a request that is still open has passed.
        long number = spacing.add(call ? Fate.PASSED : Fate.LOOKED_UP, sentAt);
        client.send(request, timeout, result -> {
            if (result instanceof HttpResponse response && response.status() == 503) {
                callback.accept(
                        isLimiters(response, call, number, runs.computeIfAbsent(path, _ -> new Run()))
                                ? new HttpResponse(429, response.headers(), response.body())
                                : result);
                return;
            }
            if (result instanceof HttpResponse response && response.status() == 200) {
                served(path, sentAt);
            } else {
                spacing.change(number, Fate.UNCLEAR);
            }
            callback.accept(result);
        });
    }

    @Override
    protected HttpClient next() {
        return client;
    }

    /** A limiter judges whole requests, so it says nothing in a line. A refusal of the batch ends batching, and single calls then show it. */
    @Override
    public void send(Batch batch, Duration timeout, Batch.Listener listener) {
        long sentAt = clock.getAsLong();
        String[] paths = batch.paths();
        var _ = spacing.add(Fate.LOOKED_UP, sentAt);
        client.send(batch, timeout, (call, result) -> {
            if (result instanceof HttpResponse response && response.status() == 200) {
                served(paths[call], sentAt);
            }
            listener.ended(call, result);
        });
    }

    private void served(String path, long sentAt) {
        if (!runs.isEmpty()) {
            runs.remove(path);
        }
        if (Math.abs(sentAt - lastServedSentAt) < AT_ONCE_NANOS) {
            takesTwoAtOnceUntil = sentAt + AT_ONCE_LASTS_NANOS;
        }
        lastServedSentAt = sentAt;
    }

    private boolean isLimiters(HttpResponse refusal, boolean call, long number, Run run) {
        long now = clock.getAsLong();
        run.since = run.refusals++ == 0 ? now : run.since;
        boolean providers = run.isOutage(now)
                || (call && !verdicts.keyNotExecuted(refusal.body()).isEmpty());
        spacing.change(number, providers || !call ? Fate.UNCLEAR : Fate.REFUSED);
        if (!providers && now >= Math.max(foundUntil, judgeAt)) {
            judge(number, now);
        }
        return !providers && now < foundUntil;
    }

    private void judge(long number, long now) {
        judgeAt = now + JUDGE_EVERY_NANOS;
        double evidence = spacing.missingPasses(Math.max(foundUntil, now - EVIDENCE_LASTS_NANOS), number);
        if (evidence >= (now < takesTwoAtOnceUntil ? STRONG_EVIDENCE : WEAK_EVIDENCE)) {
            findingNanos = now - foundUntil < LONGEST_FINDING_NANOS
                    ? Math.min(GROWTH_OF_A_FINDING * findingNanos, LONGEST_FINDING_NANOS)
                    : FIRST_FINDING_NANOS;
            foundUntil = now + findingNanos;
        }
    }
}
