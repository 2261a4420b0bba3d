package larkspur.engine.gate;

import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import larkspur.engine.gate.Gate.Lane;

/**
 * Notices that an operation has stopped answering: a run of calls is overdue, and no later call has been answered.
 *
 * <p>Calls are judged in the order in which they were sent, and a refusal counts as no answer. So one rule finds
 * refusing and hanging alike, quick refusals of some orders can't outrun the slower answers to the others, and whatever
 * becomes of old calls means nothing once a newer one is answered. A run is forgiven while the provider vouches for the operation.
 */
final class OutageDetector {
    /** Where half of all orders fail, one call in 65,536 starts such a run, and the next probes end it. */
    static final int RUN = 16;

    /**
     * After so many new orders in a row, the provider's word that the operation works is not believed. Where 99 orders in 100 fail,
     * one in 23,000 of the others is followed by such a run.
     */
    static final int RUN_BEYOND_EXCUSE = 1000;

    private static final double MIN_PATIENCE_NANOS = 50e6;
    private static final double MAX_PATIENCE_NANOS = 10e9;
    private static final double PATIENCE_STEP = 0.005;

    /**
     * A provider that has failed no call may stand still for this long, as in a collection. Its calls then stay in flight, since each
     * one that waits in the stored queue costs a node three times as much, and a busy node never works that queue off.
     */
    private static final long LONGEST_HICCUP_NANOS = 300_000_000;

    /** An operation is busy if its calls follow each other more closely than this. */
    private static final long BUSY_GAP_NANOS = 2_000_000;

    /** As an outage begins only slow answers are left. Learning from every one, patience would outgrow the silence. */
    private static final long SAMPLE_NANOS = 10_000_000;

    /** A provider that stays slow raises the next false alarm after about one latency. */
    private static final int FALSE_ALARM_COUNTS_LATENCIES = 3;

    private static final long NOT_SILENT = -1;

    /** One answer speaks for all the calls of its watch, so they must be too few to hide a run. */
    private static final int MOST_IN_A_WATCH = RUN / 2;

    /** A few calls that left together. Once it is judged, it knows its place among all calls and among first attempts. */
    static final class Watch {
        private final long sentAt;
        private final Lane lane;
        private int calls;
        private long call = -1;
        private long first;

        private Watch(long sentAt, Lane lane) {
            this.sentAt = sentAt;
            this.lane = lane;
        }

        /** One of its calls never reached the operation. */
        void ignore() {
            calls--;
        }
    }

    private final LongPredicate vouchedFor;
    private final LongConsumer onSilence;
    private final LongSupplier readingNanos;

    /** The calls sent within the patience, so at most the rate's ceiling times that. */
    private final ArrayDeque<Watch> young = new ArrayDeque<>();

    /** When a call is overdue. It follows the lower quartile of the latency: of a run, some should be that quick. */
    private double patienceNanos = 500e6;

    private long queueNanos;
    private long falseAlarmCountsUntil;
    private long nextSampleAt;
    private long judgedCalls;
    private long judgedFirsts;
    private long newestAnsweredAt;
    private long answeredCall;
    private long answeredFirst;
    /** Since the last answer: those that were judged overdue, and then turned out never to have been sent. */
    private long unsentCalls;

    private long unsentFirsts;
    /** Forward steps of orders that have had no trouble, since the last answer. */
    private long unansweredOrders;

    private long silentSince = NOT_SILENT;

    /** When the present run was first found overdue. Its answers may then have been lying unread on this node. */
    private long overdueSince = NOT_SILENT;

    private boolean hasFailedSinceAnswer;

    /**
     * @param vouchedFor is asked, with the time, whether the provider says that the operation works
     * @param onSilence is told the time whenever a silence begins
     * @param readingNanos how long a running node takes to read the answers that have reached it
     */
    OutageDetector(LongPredicate vouchedFor, LongConsumer onSilence, LongSupplier readingNanos) {
        this.readingNanos = readingNanos;
        this.vouchedFor = vouchedFor;
        this.onSilence = onSilence;
    }

    /** A call is leaving. */
    Watch watch(Lane lane, long now) {
        Watch watch = young.peekLast();
        if (watch == null || watch.sentAt != now || watch.lane != lane || watch.calls == MOST_IN_A_WATCH) {
            watch = new Watch(now, lane);
            young.addLast(watch);
        }
        watch.calls++;
        return watch;
    }

    /** Whether the patience is to learn from the call that is leaving. */
    boolean takesSample(long now) {
        boolean sample = now >= nextSampleAt;
        if (sample) {
            nextSampleAt = now + SAMPLE_NANOS;
        }
        return sample;
    }

    /** Retries may be failing by themselves, so their silence holds back only other retries. */
    boolean holds(Lane lane, long now) {
        judgeOverdue(now);
        return lane == Lane.RETRY ? judgedCalls - answeredCall - unsentCalls >= RUN : silentSince != NOT_SILENT;
    }

    /** For how long first attempts have been held, or zero. */
    long lengthNanos(long now) {
        return holds(Lane.FIRST, now) ? now - silentSince : 0;
    }

    /** The call has ended with no news of the provider, as when this node lost its peers after a look-up. */
    void unsent(Watch watch) {
        watch.ignore();
        if (watch.call > answeredCall) {
            unsentCalls++;
            unsentFirsts += watch.lane.isFirstAttempt() && watch.first > answeredFirst ? 1 : 0;
            if (!hasRunOfFirsts()) {
                silentSince = NOT_SILENT;
            }
        }
    }

    /** A call may have to wait this long in the provider's queue, so none is overdue sooner unless one fails. */
    void allowFor(long queueNanos) {
        this.queueNanos = queueNanos;
    }

    /** A call has failed. Its watch stays unanswered. */
    void failed() {
        hasFailedSinceAnswer = true;
        queueNanos = 0;
    }

    /** Returns the length of the silence that this answer ends, or zero. */
    long answered(Watch watch, long sentAt, boolean sample, boolean probe, long now) {
        // Most answers come after that of a later call. Their watches say nothing new, and are not fetched from memory.
        if (sentAt >= newestAnsweredAt) {
            newestAnsweredAt = sentAt;
            while (watch.call < 0) {
                judgeOldest();
            }
            answeredCall = Math.max(answeredCall, watch.call);
            answeredFirst = Math.max(answeredFirst, watch.first);
        }
        hasFailedSinceAnswer = false;
        unansweredOrders = 0;
        unsentCalls = 0;
        unsentFirsts = 0;

        long latency = now - sentAt;
        if (sample) {
            patienceNanos *= latency > patienceNanos ? 1 + PATIENCE_STEP : 1 - 3 * PATIENCE_STEP;
        }
        if (probe && silentSince != NOT_SILENT && sentAt >= silentSince) {
            // The operation works, perhaps only slowly. Then the probes since this one were judged too soon, and would
            // keep it silent for as long as it stays slow.
            patienceNanos = Math.max(patienceNanos, (double) latency);
            answeredCall = judgedCalls;
            answeredFirst = judgedFirsts;
        }
        if (!hasRunOfFirsts()) {
            overdueSince = NOT_SILENT;
        }
        long ended = 0;
        if (silentSince != NOT_SILENT && !hasRunOfFirsts()) {
            ended = now - silentSince;
            silentSince = NOT_SILENT;
            if (!probe) {
                learnFromFalseAlarm(latency, now);
            }
        }
        patienceNanos = Math.clamp(patienceNanos, MIN_PATIENCE_NANOS, MAX_PATIENCE_NANOS);
        return ended;
    }

    /**
     * One false alarm may be chance, or an old call's answer just as an outage begins, which more patience would make the gate notice
     * late. A second shows that the provider has become slow, and small steps would take too long to learn that.
     */
    private void learnFromFalseAlarm(long latency, long now) {
        if (now < falseAlarmCountsUntil) {
            patienceNanos = Math.max(patienceNanos, 2.0 * latency - patienceNanos);
        }
        falseAlarmCountsUntil = now + FALSE_ALARM_COUNTS_LATENCIES * latency;
    }

    boolean canBeExcused() {
        return unansweredOrders < RUN_BEYOND_EXCUSE;
    }

    /** The first attempts that have had no answer failed by themselves. Returns the length of the silence that this ends, or zero. */
    long excuse(long now) {
        long ended = silentSince == NOT_SILENT ? 0 : now - silentSince;
        silentSince = NOT_SILENT;
        answeredFirst = judgedFirsts;
        unsentFirsts = 0;
        return ended;
    }

    private void judgeOverdue(long now) {
        while (!young.isEmpty() && now - young.getFirst().sentAt > Math.max(patienceNanos, (double) queueNanos)) {
            judgeOldest();
        }
        if (silentSince != NOT_SILENT || !hasRunOfFirsts()) {
            overdueSince = NOT_SILENT;
            return;
        }
        overdueSince = overdueSince == NOT_SILENT ? now : overdueSince;
        if (now - overdueSince < readingNanos.getAsLong() || mayBeAHiccup(now)) {
            return;
        }
        if (canBeExcused() && vouchedFor.test(now)) {
            excuse(now);
        } else {
            silentSince = overdueSince;
            onSilence.accept(now);
        }
        overdueSince = NOT_SILENT;
    }

    /** An operation that is slow anyway has been given that time already. One with few calls leaves the node the CPU for a queue. */
    private boolean mayBeAHiccup(long now) {
        long overdueNanos = now - overdueSince;
        return !hasFailedSinceAnswer
                && overdueNanos + patienceNanos < LONGEST_HICCUP_NANOS
                && (judgedFirsts - answeredFirst - RUN) * BUSY_GAP_NANOS > overdueNanos;
    }

    private boolean hasRunOfFirsts() {
        return judgedFirsts - answeredFirst - unsentFirsts >= RUN;
    }

    private void judgeOldest() {
        Watch watch = young.removeFirst();
        judgedCalls += watch.calls;
        judgedFirsts += watch.lane.isFirstAttempt() ? watch.calls : 0;
        unansweredOrders += watch.lane == Lane.FIRST || watch.lane == Lane.READ ? watch.calls : 0;
        watch.call = judgedCalls;
        watch.first = judgedFirsts;
    }
}
