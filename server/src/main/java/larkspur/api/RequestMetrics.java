package larkspur.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import larkspur.api.v1.NodeReport;
import larkspur.platform.Loop;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;

/** Counts and times requests. The labels come from the table of routes, never from a caller, so their number is bounded. */
final class RequestMetrics {
    static final String UNROUTED = "none none";

    private static final Duration[] BUCKETS = LongStream.of(1, 5, 10, 25, 50, 100, 250, 1000, 5000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private static final Duration LONGEST_SHARING = Duration.ofMillis(250);

    private final Loop loop;
    private final PrometheusMeterRegistry registry;
    private final Map<String, RouteTimers> routes = new HashMap<>();
    private final RecentLatency accepts = new RecentLatency();
    private final RecentLatency reads = new RecentLatency();
    private final RecentLatency turnedAway = new RecentLatency();
    private @Nullable HttpResponse lastScrape;
    private long scrapeSharedUntilNanos;

    RequestMetrics(Loop loop, PrometheusMeterRegistry registry) {
        this.loop = loop;
        this.registry = registry;
    }

    long nowNanos() {
        return loop.nanoTime();
    }

    /** The route is a method, a space and a template. */
    void record(String route, int status, long startNanos) {
        RouteTimers timers = routes.get(route);
        if (timers == null) {
            timers = new RouteTimers(route);
            routes.put(route, timers);
        }
        timers.record(status, startNanos, nowNanos());
    }

    void report(NodeReport.Builder report) {
        report.setAcceptLatency(accepts.encode(nowNanos()))
                .setReadLatency(reads.encode(nowNanos()))
                .setTurnedAwayLatency(turnedAway.encode(nowNanos()));
    }

    /** It needs no key. So callers who come together share one text, and a flood of them gets a tenth of the loop at most. */
    HttpResponse scrape() {
        long startNanos = nowNanos();
        if (lastScrape == null || startNanos - scrapeSharedUntilNanos >= 0) {
            lastScrape = HttpResponse.of(
                    200,
                    "text/plain; version=0.0.4; charset=utf-8",
                    registry.scrape().getBytes(UTF_8));
            scrapeSharedUntilNanos = nowNanos() + Math.min(9 * (nowNanos() - startNanos), LONGEST_SHARING.toNanos());
        }
        return lastScrape;
    }

    private @Nullable RecentLatency recentLatency(String route, int status) {
        if (route.equals("POST /v1/customers/{customer}/orders")) {
            return status == 202 ? accepts : status == 503 ? turnedAway : null;
        }
        return status == 200 && route.equals("GET /v1/customers/{customer}/orders/{id}") ? reads : null;
    }

    /** One route's timer for each status. Nearly every answer has the status of the one before, whose timer is kept at hand. */
    private final class RouteTimers {
        private final String route;
        private final Map<Integer, Timer> byStatus = new HashMap<>();
        private int lastStatus;
        private @Nullable Timer last;
        private @Nullable RecentLatency recent;

        RouteTimers(String route) {
            this.route = route;
        }

        void record(int status, long startNanos, long nowNanos) {
            if (last == null || status != lastStatus) {
                lastStatus = status;
                last = byStatus.computeIfAbsent(status, this::register);
                recent = recentLatency(route, status);
            }
            last.record(nowNanos - startNanos, NANOSECONDS);
            if (recent != null) {
                recent.record(startNanos, nowNanos);
            }
        }

        private Timer register(int status) {
            String[] methodAndPath = route.split(" ", 2);
            return Timer.builder("larkspur.http.requests")
                    .description("Time from a whole request to its answer")
                    .tags("method", methodAndPath[0], "route", methodAndPath[1], "status", Integer.toString(status))
                    .serviceLevelObjectives(BUCKETS)
                    .register(registry);
        }
    }
}
