package larkspur.engine.gate;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * Limits how many of one operation's calls wait at a provider that sends no 429, and lets calls queue instead. Once that queue is longer
 * than the time-out, the provider works only on calls that have been given up, and each of those comes back as two requests.
 *
 * <p>The limit begins when even the quickest answers get slower and slower, or the provider returns from an outage. From then on, an answer
 * that is quicker than a target widens the window, and a slower one narrows it. All nodes see the same queue, so that settles at the target
 * whatever the size of the fleet. A provider may also be slow without a queue. So the target rises until answers are slow again, which
 * lowers it, or until it is the whole time-out, which ends the limit.
 *
 * <p>Latencies and times are counted in time-outs.
 */
final class CongestionWindow {
    private static final double FIRST_TARGET = 0.2;
    private static final double TARGET_RISE_PER_TIMEOUT = 0.125;

    /** A provider that returns has no queue yet, and gets a target of so many of its latencies. So a slow one gets no limit. */
    private static final double LATENCIES_AT_A_RETURN = 5;

    private static final double SLOW = 0.5;

    /** The queue goes on growing for a round trip after it has become slow. */
    private static final double LONGEST_WAIT = 0.8;

    /** A queue adds this much latency bit by bit. A provider that has simply become slow adds it at once. */
    private static final double RISE = 0.15;

    /** Uneven latencies rise by chance, and a burst's answers arrive quickest first. Both span about three times the unevenness. */
    private static final double RISE_PER_UNEVENNESS = 4;

    private static final double UNEVENNESS_ANSWERS = 16;

    /** If answers stay slow for so long under the lowest target, no queue of ours is the cause. */
    private static final double SLOW_BY_ITSELF = 3;

    /** A sample is the quickest of at least so many answers, over at least so long. */
    private static final int SAMPLE_ANSWERS = 3;

    private static final double SAMPLE_TIME = 0.05;

    private static final double LEAST_CALLS = 2;

    /** With fewer, calls that hang would have to time out in turn before the next outage was noticed. */
    private static final double CALLS_AT_A_RETURN = OutageDetector.RUN;

    /** In one round trip, and also beyond the calls that really wait. */
    private static final double MOST_GROWTH = 3;

    private final Supplier<Duration> timeout;
    private int inFlight;
    private long lastCall;
    private long newestAnsweredCall;
    private double newestLatency;

    /** How far latencies are from the newest call's, on average. A queue answers in order, so it adds hardly any. */
    private double unevenness;

    private double window;
    private double target = 1;
    private boolean isReturning;
    private double slowFor;

    private long sampleBeganAt;
    private int sampleAnswers;
    private double quickest = Double.POSITIVE_INFINITY;
    private double lastSample;
    private double roseFrom;

    CongestionWindow(Supplier<Duration> timeout) {
        this.timeout = timeout;
    }

    boolean hasRoom() {
        return !isLimited() || waiting() < window;
    }

    /** Returns the call's number. */
    long take() {
        inFlight++;
        return ++lastCall;
    }

    void free() {
        inFlight--;
    }

    void answered(long call, long latencyNanos, long now) {
        double timeoutNanos = timeout.get().toNanos();
        double latency = Math.max(1, latencyNanos) / timeoutNanos;
        boolean isUsed = window < MOST_GROWTH * (waiting() + 1);
        unevenness += (Math.abs(latency - newestLatency) - unevenness) / UNEVENNESS_ANSWERS;
        if (call > newestAnsweredCall) {
            newestAnsweredCall = call;
            newestLatency = latency;
        }
        if (isLimited()) {
            // The root lets small windows gain on large ones, which evens out the shares of nodes and operations.
            double growth = Math.min(target / newestLatency + 1 / Math.sqrt(window), isUsed ? MOST_GROWTH : 1);
            window = Math.max(LEAST_CALLS, window + growth - 1);
        }
        quickest = Math.min(quickest, latency);
        double sampleTime = (now - sampleBeganAt) / timeoutNanos;
        if (++sampleAnswers >= SAMPLE_ANSWERS && sampleTime >= SAMPLE_TIME) {
            // A long silence hardly counts, so the limit lasts while the provider works off abandoned calls.
            adapt(quickest, Math.min(sampleTime, 1));
            beginSample(now);
        }
    }

    /** How long a call may have to wait in the queue, or zero if none is known. */
    long longestWaitNanos() {
        return isLimited() && lastSample >= FIRST_TARGET / 2
                ? (long) (LONGEST_WAIT * timeout.get().toNanos())
                : 0;
    }

    /** The operation is back after an outage, and has a backlog. */
    void restart(long now) {
        isReturning = !isLimited();
        if (isLimited()) {
            close();
            window = CALLS_AT_A_RETURN;
        }
        beginSample(now);
    }

    private boolean isLimited() {
        return target < 1;
    }

    /** A call that a later one has overtaken is past the queue, even if it hangs. */
    private long waiting() {
        return Math.min(inFlight, lastCall - newestAnsweredCall);
    }

    private void adapt(double sample, double time) {
        boolean isGradual = lastSample >= SLOW && sample - lastSample < RISE;
        roseFrom = isGradual ? Math.min(roseFrom, sample) : sample;
        lastSample = sample;
        slowFor = isLimited() && sample >= SLOW ? slowFor + time : 0;
        if (isReturning) {
            isReturning = false;
            window = Math.max(CALLS_AT_A_RETURN, (double) waiting());
            target = Math.max(FIRST_TARGET, LATENCIES_AT_A_RETURN * sample);
        } else if (sample - roseFrom >= leastRise()) {
            roseFrom = sample;
            close();
        } else if (slowFor > 0) {
            target = slowFor < SLOW_BY_ITSELF ? FIRST_TARGET : 1;
        } else if (isLimited()) {
            target += TARGET_RISE_PER_TIMEOUT * time;
        }
    }

    /** While the target rises, a rise is probably the known queue, and missing it would end the limit. */
    private double leastRise() {
        return isLimited() && target > FIRST_TARGET ? RISE : Math.max(RISE, RISE_PER_UNEVENNESS * unevenness);
    }

    private void close() {
        window = LEAST_CALLS;
        target = FIRST_TARGET;
        slowFor = 0;
    }

    private void beginSample(long now) {
        quickest = Double.POSITIVE_INFINITY;
        sampleAnswers = 0;
        sampleBeganAt = now;
    }
}
