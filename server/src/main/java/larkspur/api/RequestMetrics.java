package larkspur.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import larkspur.api.v1.NodeReport;
import larkspur.platform.Loop;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;

/** Counts and times requests. The labels come from the table of routes, never from a caller, so their number is bounded. */
final class RequestMetrics {
    static final String UNROUTED = "none none";

    static final int RECENT_SECONDS = 5;
    private static final Duration LONGEST_SHARING = Duration.ofMillis(250);

    final RequestFailures failures;

    private final Loop loop;
    private final PrometheusMeterRegistry registry;
    private final Map<String, RouteTimers> routes = new HashMap<>();
    private final RecentLatency accepts = new RecentLatency(RECENT_SECONDS);
    private final RecentLatency reads = new RecentLatency(RECENT_SECONDS);
    private final RecentLatency turnedAway = new RecentLatency(RECENT_SECONDS);
    private @Nullable HttpResponse lastScrape;
    private long scrapeSharedUntilNanos;

    RequestMetrics(Loop loop, PrometheusMeterRegistry registry) {
        this.loop = loop;
        this.failures = new RequestFailures(loop);
        this.registry = registry;
        registry.getPrometheusRegistry().register((Collector) this::snapshot);
    }

    long nowNanos() {
        return loop.recentNanos();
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
        failures.report(report);
        report.setAcceptLatency(accepts.encode(nowNanos()))
                .setReadLatency(reads.encode(nowNanos()))
                .setTurnedAwayLatency(turnedAway.encode(nowNanos()));
    }

    /** It needs no key. So callers who come together share one text, and a flood of them gets a tenth of the loop at most. */
    HttpResponse scrape() {
        long startNanos = loop.nanoTime();
        if (lastScrape == null || startNanos - scrapeSharedUntilNanos >= 0) {
            lastScrape = HttpResponse.of(
                    200,
                    "text/plain; version=0.0.4; charset=utf-8",
                    registry.scrape().getBytes(UTF_8));
            scrapeSharedUntilNanos =
                    loop.nanoTime() + Math.min(9 * (loop.nanoTime() - startNanos), LONGEST_SHARING.toNanos());
        }
        return lastScrape;
    }

    private HistogramSnapshot snapshot() {
        HistogramSnapshot.Builder all = HistogramSnapshot.builder()
                .name("larkspur_http_requests_seconds")
                .help("Time from a whole request to its answer");
        routes.values().forEach(route -> route.addTo(all));
        return all.build();
    }

    private @Nullable RecentLatency recentLatency(String route, int status) {
        if (route.equals("POST /v1/customers/{customer}/orders")) {
            return status == 202 ? accepts : status == 503 ? turnedAway : null;
        }
        return (status == 200 || status == 304) && route.equals("GET /v1/customers/{customer}/orders/{id}")
                ? reads
                : null;
    }

    /** One route's histogram for each status. Nearly every answer has the status of the one before, whose histogram is kept at hand. */
    private final class RouteTimers {
        private final String route;
        private final Map<Integer, RequestHistogram> byStatus = new HashMap<>();
        private int lastStatus;
        private @Nullable RequestHistogram last;
        private @Nullable RecentLatency recent;

        RouteTimers(String route) {
            this.route = route;
        }

        void record(int status, long startNanos, long nowNanos) {
            if (last == null || status != lastStatus) {
                lastStatus = status;
                last = byStatus.computeIfAbsent(status, _ -> new RequestHistogram());
                recent = recentLatency(route, status);
            }
            last.record(nowNanos - startNanos);
            if (recent != null) {
                recent.record(startNanos, nowNanos);
            }
            if (accepts.equals(recent)) {
                loop.load().noteAccept(nowNanos - startNanos);
            }
        }

        void addTo(HistogramSnapshot.Builder all) {
            String[] methodAndPath = route.split(" ", 2);
            byStatus.forEach((status, times) -> all.dataPoint(times.snapshot(
                    Labels.of("method", methodAndPath[0], "route", methodAndPath[1], "status", status.toString()))));
        }
    }
}
