package larkspur.health;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.Stream;
import larkspur.api.RecentLatency;
import larkspur.api.v1.NodeReport;
import larkspur.platform.Loop;
import org.HdrHistogram.Histogram;

/**
 * Judges how promptly this node works. A request that lies in the socket of a paused process is timed only from when it is read, and a
 * slow node soon loses its leaderships and its traffic. So pauses are measured by themselves, with or without requests.
 */
final class LatencyCheck implements HealthMonitor.Check {
    private static final Duration WINDOW = Duration.ofSeconds(10);

    /** Of the window. One long collection or one hiccup of the host stays under it. */
    private static final Duration MOST_PAUSED = Duration.ofSeconds(1);

    /** The 99th percentile that accepts are meant to keep. A burst may pass it, so only a lasting miss counts. */
    private static final Duration GOAL = Duration.ofMillis(50);

    private static final Duration LASTING = Duration.ofMinutes(1);

    /** This counts at once. */
    private static final Duration FAR_OVER_GOAL = Duration.ofMillis(250);

    private static final int FEWEST_REQUESTS = 3;
    private static final double NOTICED_SHARE = 0.01;

    private record Paused(long atNanos, long totalNanos) {}

    private final Loop loop;
    private final Deque<Paused> pauses = new ArrayDeque<>();
    private long metGoalNanos;

    LatencyCheck(Loop loop) {
        this.loop = loop;
        this.metGoalNanos = loop.nanoTime();
    }

    @Override
    public void look(NodeReport report, Findings findings) {
        judgeStalls(findings);
        Histogram accepts = measured("accept", report.getAcceptLatency(), findings);
        measured("read", report.getReadLatency(), findings);
        if (!isNoticed(RecentLatency.countFrom(accepts, GOAL), accepts.getTotalCount())) {
            metGoalNanos = loop.nanoTime();
        }
        if (loop.nanoTime() - metGoalNanos >= LASTING.toNanos()
                || isNoticed(RecentLatency.countFrom(accepts, FAR_OVER_GOAL), accepts.getTotalCount())) {
            findings.raise(Alarm.SLOW_ACCEPTS, "One order in a hundred takes {age} or more to be accepted.")
                    .setAgeMillis(accepts.getValueAtPercentile(99) / 1000);
        }
        long turnedAway =
                RecentLatency.sumOf(Stream.of(report.getTurnedAwayLatency())).getTotalCount();
        long orders = turnedAway + accepts.getTotalCount();
        if (isNoticed(turnedAway, orders) || (turnedAway > 0 && turnedAway == orders)) {
            findings.raise(Alarm.ORDERS_TURNED_AWAY, "{count} of {of order} got a 503 in the last 5 s.")
                    .setCount(turnedAway)
                    .setOf(orders);
        }
    }

    private void judgeStalls(Findings findings) {
        long now = loop.nanoTime();
        pauses.add(new Paused(now, loop.load().pausedNanos()));
        Paused before = pauses.remove();
        while (!pauses.isEmpty() && now - pauses.element().atNanos >= WINDOW.toNanos()) {
            before = pauses.remove();
        }
        pauses.addFirst(before);
        Duration paused = Duration.ofNanos(loop.load().pausedNanos() - before.totalNanos);
        Duration usual = loop.load().usualStall();
        findings.measure("paused_ms", (double) paused.toMillis());
        findings.measure("usual_stall_ms", (double) usual.toMillis());
        findings.measure("busy_ratio", loop.load().busyShare());
        if (paused.compareTo(MOST_PAUSED) >= 0) {
            findings.raise(Alarm.NODE_STALLS, "A node has lately stood still for {age}.")
                    .setSubject("paused")
                    .setAgeMillis(paused.toMillis())
                    .setDetail("Its process or machine is being paused, or is short of CPU or memory.");
        } else if (usual.compareTo(FAR_OVER_GOAL) >= 0) {
            findings.raise(Alarm.NODE_STALLS, "A node's disk or CPU often holds work up for {age}.")
                    .setSubject("slow")
                    .setAgeMillis(usual.toMillis());
        }
    }

    private static Histogram measured(String name, ByteString encoded, Findings findings) {
        Histogram latency = RecentLatency.sumOf(Stream.of(encoded));
        if (latency.getTotalCount() > 0) {
            findings.measure(name + "_p99_ms", latency.getValueAtPercentile(99) / 1e3);
        }
        return latency;
    }

    private static boolean isNoticed(long requests, long of) {
        return requests >= FEWEST_REQUESTS && requests >= NOTICED_SHARE * of;
    }
}
