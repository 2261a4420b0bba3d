package larkspur.health;

import com.google.protobuf.ByteString;
import java.time.Duration;
import larkspur.api.RecentLatency;
import larkspur.api.v1.OperationHealth;
import larkspur.api.v1.OperationHealth.Probe;

/** How one operation's calls and probes have lately ended, at one region and on one node. */
final class OperationRecord {
    static final int WINDOW_SECONDS = 10;

    /** Longer than the time between two probes that hang. */
    private static final Duration PROBE_COUNTS_FOR = Duration.ofSeconds(15);

    /** One probe may meet a connection that has just been closed. */
    private static final int FAILED_PROBES_OF_AN_OUTAGE = 2;

    /** A call that has been open for this long is reported without waiting for its time-out. */
    static final int HANGING_SECONDS = 5;

    /** It counts from a call's start, so it must be longer to hold as many slow calls. */
    private static final int LATENCY_WINDOW_SECONDS = 15;

    private final RecentLatency latency = new RecentLatency(LATENCY_WINDOW_SECONDS);
    private final RecentLatency failureLatency = new RecentLatency(WINDOW_SECONDS);
    private final RecentCount answered = new RecentCount(WINDOW_SECONDS);
    private final RecentCount failed = new RecentCount(WINDOW_SECONDS);
    private final RecentCount throttled = new RecentCount(WINDOW_SECONDS);
    private final RecentCount openAndYoung = new RecentCount(HANGING_SECONDS + 1);
    private long open;
    private String error = "";
    private Probe probe = Probe.NONE_LATELY;
    private int failedProbes;
    private long probedNanos;
    private long answeredNanos;
    private boolean hasBeenAnswered;
    private boolean hasPassed;

    void sent(long nowNanos) {
        open++;
        openAndYoung.add(nowNanos);
    }

    /** Comes once for each call that was sent, however it has ended. */
    void ended(long sentNanos) {
        open--;
        openAndYoung.takeBack(sentNanos);
    }

    void answered(long sentNanos, long nowNanos) {
        latency.recordByStart(sentNanos, nowNanos);
        answered.add(nowNanos);
        answeredNanos = nowNanos;
        hasBeenAnswered = true;
        failedProbes = 0;
        probe = probe == Probe.FAILED ? Probe.NONE_LATELY : probe;
    }

    void failed(String cause, long sentNanos, long nowNanos) {
        failureLatency.record(sentNanos, nowNanos);
        failed.add(nowNanos);
        error = cause;
    }

    void throttled(long nowNanos) {
        throttled.add(nowNanos);
    }

    /** A health check that was offered and no longer is has failed, as when a proxy has lost its route to the adapter. */
    void probed(Probe answer, String cause, long nowNanos) {
        hasPassed |= answer == Probe.PASSED;
        Probe result = hasPassed && answer == Probe.NOT_OFFERED ? Probe.FAILED : answer;
        failedProbes = result == Probe.FAILED ? Math.min(failedProbes + 1, FAILED_PROBES_OF_AN_OUTAGE) : 0;
        error = result == Probe.FAILED ? cause : error;
        if (!isSuspect()) {
            probe = result;
            probedNanos = nowNanos;
        }
    }

    boolean wasAnsweredWithin(Duration time, long nowNanos) {
        return hasBeenAnswered && nowNanos - answeredNanos < time.toNanos();
    }

    boolean isThrottled(long nowNanos) {
        return throttled.sum(nowNanos) > 0;
    }

    /** Whether a probe has failed, but not yet enough of them to call that an outage. */
    boolean isSuspect() {
        return failedProbes > 0 && failedProbes < FAILED_PROBES_OF_AN_OUTAGE;
    }

    OperationHealth.Builder report(long nowNanos) {
        long failures = failed.sum(nowNanos);
        long throttles = throttled.sum(nowNanos);
        Probe lately = nowNanos - probedNanos < PROBE_COUNTS_FOR.toNanos() ? probe : Probe.NONE_LATELY;
        return OperationHealth.newBuilder()
                .setCalls(answered.sum(nowNanos) + failures + throttles)
                .setFailures(failures)
                .setHanging(open - openAndYoung.sum(nowNanos))
                .setThrottled(throttles)
                .setLatency(latency.encode(nowNanos))
                .setFailureLatency(failures > 0 ? failureLatency.encode(nowNanos) : ByteString.EMPTY)
                .setProbe(lately)
                .setError(failures > 0 || lately == Probe.FAILED ? error : "");
    }
}
