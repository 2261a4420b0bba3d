package larkspur.api;

import java.time.Duration;
import larkspur.api.v1.NodeReport;
import larkspur.platform.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the log and the health report of requests that the node threw an exception on, without letting one bad order flood the log. */
final class RequestFailures {
    private static final Logger LOG = LoggerFactory.getLogger(RequestFailures.class);
    private static final Duration QUIET = Duration.ofSeconds(10);
    private static final Duration REPORTED_FOR = Duration.ofMinutes(10);

    private final Loop loop;
    private String latest = "";
    private long failedNanos;
    private long loggedNanos;

    RequestFailures(Loop loop) {
        this.loop = loop;
    }

    void note(String route, RuntimeException bug) {
        failedNanos = loop.nanoTime();
        if (latest.isEmpty() || failedNanos - loggedNanos >= QUIET.toNanos()) {
            loggedNanos = failedNanos;
            LOG.error("Failed on a request to {}", route, bug);
        }
        // An exception's message may quote an order.
        latest = bug.getClass().getSimpleName() + " in " + route;
    }

    void report(NodeReport.Builder report) {
        if (loop.nanoTime() - failedNanos < REPORTED_FOR.toNanos()) {
            report.setRequestFailure(latest);
        }
    }
}
