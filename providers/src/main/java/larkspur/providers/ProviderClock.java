package larkspur.providers;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import larkspur.events.Operation;
import larkspur.platform.Loop;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;

/**
 * The time by a provider's clock: the {@code Date} of its answers, and the time that has elapsed since. A hold ends by that clock,
 * whatever this node's says. For the loop's thread.
 *
 * <p>A date has whole seconds, so it only bounds the time. The node's own clock is finer, and is used while it lies within the bounds.
 * Otherwise the lower bound is, so that no hold is given up early. Where regions disagree, the node's own clock is used if
 * any of them bears it out, and otherwise the latest.
 *
 * <p>An error may be a proxy's, and a cached answer is old, so neither sets the time. Until the provider itself has answered, they can
 * only make it later than the node's own, since booking on a hold that has ended is worse than giving one up.
 */
public final class ProviderClock implements InstantSource {
    /** A date is cut down to a second, and many servers keep it for another. */
    private static final long DATE_LAG_MILLIS = 2000;

    /** Clocks drift by a few milliseconds in this time, so older bounds are dropped when there is a newer one. */
    private static final Duration FRESH = Duration.ofSeconds(30);

    private static final long UNBOUNDED = Long.MIN_VALUE / 2;

    private static final Duration FIRST_ASKING = Duration.ofSeconds(5);

    private static final HttpRequest PROBE = HttpProvider.healthCheck(Operation.AUTHORIZE);

    /** On a region's time less the loop's. */
    private record Bounds(long least, long most, long since) {}

    private final class Watched implements HttpClient {
        private final int region;
        private final HttpClient client;

        Watched(int region, HttpClient client) {
            this.region = region;
            this.client = client;
        }

        @Override
        public void send(HttpRequest request, Duration timeout, Consumer<Result> callback) {
            long sent = steadyMillis();
            client.send(request, timeout, result -> {
                if (result instanceof HttpResponse response) {
                    hear(region, response, sent);
                }
                callback.accept(result);
            });
        }

        @Override
        public int concurrency() {
            return client.concurrency();
        }
    }

    private final Loop loop;
    private final InstantSource own;

    /** By region, since their clocks may differ. */
    private final Map<Integer, Bounds> bounds = new HashMap<>();

    private long hearsayOffset = UNBOUNDED;
    private String lastDate = "";
    private long lastDateMillis;
    private boolean everAnswered;
    private boolean answered;

    public ProviderClock(Loop loop, InstantSource own) {
        this.loop = loop;
        this.own = own;
    }

    /** Returns the same clients, whose answers set this clock. A node may have no calls to make, so it also probes them in turn. */
    public List<HttpClient> watch(List<HttpClient> regions) {
        List<HttpClient> watched = IntStream.range(0, regions.size())
                .<HttpClient>mapToObj(region -> new Watched(region, regions.get(region)))
                .toList();
        probeIfQuiet(watched, 0);
        return watched;
    }

    private void probeIfQuiet(List<HttpClient> regions, int turn) {
        if (!answered) {
            regions.get(turn).send(PROBE, FIRST_ASKING, _ -> {});
        }
        answered = false;
        loop.schedule(everAnswered ? FRESH : FIRST_ASKING, () -> probeIfQuiet(regions, (turn + 1) % regions.size()));
    }

    @Override
    public long millis() {
        long steady = steadyMillis();
        long offset = own.millis() - steady;
        long latest = bounds.isEmpty() ? Math.max(offset, hearsayOffset) : UNBOUNDED;
        for (Bounds region : bounds.values()) {
            if (region.least <= offset && offset <= region.most) {
                return steady + offset;
            }
            latest = Math.max(latest, region.least);
        }
        return steady + latest;
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(millis());
    }

    private void hear(int region, HttpResponse response, long sent) {
        everAnswered = true;
        answered = true;
        String date = response.headers().get("date");
        if (date == null || !parse(date)) {
            return;
        }
        long now = steadyMillis();
        long least = lastDateMillis - now;
        if (response.status() != 200 || response.headers().get("age") != null) {
            hearsayOffset = least;
            return;
        }
        long most = lastDateMillis + DATE_LAG_MILLIS - sent;
        // An answer that lay in a frozen node says little, and must not replace better bounds that it agrees with.
        Bounds was = bounds.get(region);
        boolean keeps = was != null
                && least <= was.most
                && most >= was.least
                && (now - was.since <= FRESH.toMillis() || now - sent >= DATE_LAG_MILLIS);
        bounds.put(
                region,
                was == null || !keeps
                        ? new Bounds(least, most, now)
                        : new Bounds(Math.max(was.least, least), Math.min(was.most, most), was.since));
    }

    private boolean parse(String date) {
        try {
            if (!date.equals(lastDate)) {
                lastDateMillis = DateTimeFormatter.RFC_1123_DATE_TIME
                        .parse(date, Instant::from)
                        .toEpochMilli();
                lastDate = date;
            }
            return true;
        } catch (DateTimeException _) {
            return false;
        }
    }

    private long steadyMillis() {
        return Math.floorDiv(loop.nanoTime(), 1_000_000);
    }
}
