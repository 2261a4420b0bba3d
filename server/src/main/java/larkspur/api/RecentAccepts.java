package larkspur.api;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.stream.Stream;
import larkspur.api.v1.NodeReport;
import larkspur.transport.Pace;
import org.HdrHistogram.Histogram;

/** Tells the pace of a node's ticks how its orders fare. */
public final class RecentAccepts {
    /** A report holds whole seconds, and a part of the present one. */
    private static final double SECONDS = RequestMetrics.RECENT_SECONDS - 0.5;

    private RecentAccepts() {}

    public static void tell(Pace pace, NodeReport report, int nodes) {
        Histogram accepts = RecentLatency.sumOf(Stream.of(report.getAcceptLatency()));
        pace.noteAccepts(
                accepts.getTotalCount() / SECONDS,
                Duration.of(accepts.getValueAtPercentile(99), ChronoUnit.MICROS),
                nodes);
    }
}
