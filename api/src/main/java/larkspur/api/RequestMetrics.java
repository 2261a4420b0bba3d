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

/** Counts and times requests. The labels come from the table of routes, never from a caller, so their number is bounded. */
final class RequestMetrics {
    static final String UNROUTED = "none none";

    private static final Duration[] BUCKETS = LongStream.of(1, 5, 10, 25, 50, 100, 250, 1000, 5000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final Loop loop;
    private final PrometheusMeterRegistry registry;
    private final Map<Series, Timer> timers = new HashMap<>();
    private final RecentLatency accepts = new RecentLatency();
    private final RecentLatency reads = new RecentLatency();

    private record Series(String route, int status) {}

    RequestMetrics(Loop loop, PrometheusMeterRegistry registry) {
        this.loop = loop;
        this.registry = registry;
    }

    long nowNanos() {
        return loop.nanoTime();
    }

    /** The route is a method, a space and a template. */
    void record(String route, int status, long startNanos) {
        long now = nowNanos();
        timers.computeIfAbsent(new Series(route, status), this::register).record(now - startNanos, NANOSECONDS);
        if (status == 202 && route.equals("POST /v1/customers/{customer}/orders")) {
            accepts.record(startNanos, now);
        } else if (status == 200 && route.equals("GET /v1/customers/{customer}/orders/{id}")) {
            reads.record(startNanos, now);
        }
    }

    void report(NodeReport.Builder report) {
        report.setAcceptLatency(accepts.encode(nowNanos())).setReadLatency(reads.encode(nowNanos()));
    }

    HttpResponse scrape() {
        return HttpResponse.of(
                200,
                "text/plain; version=0.0.4; charset=utf-8",
                registry.scrape().getBytes(UTF_8));
    }

    private Timer register(Series series) {
        String[] methodAndPath = series.route().split(" ", 2);
        return Timer.builder("larkspur.http.requests")
                .description("Time from a whole request to its answer")
                .tags(
                        "method",
                        methodAndPath[0],
                        "route",
                        methodAndPath[1],
                        "status",
                        Integer.toString(series.status()))
                .serviceLevelObjectives(BUCKETS)
                .register(registry);
    }
}
