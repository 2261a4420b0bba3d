package larkspur.engine.calls;

import larkspur.engine.gate.Gate;
import larkspur.engine.gate.Gate.Lane;
import larkspur.spi.Backoff;
import org.jspecify.annotations.Nullable;

/** Says when a call that has had no verdict is tried again, and when it is given up. It reads no clock and keeps no state. */
final class RetryPolicy {
    /** The budget of a follow-up, which is tried until its provider answers. */
    static final long NO_BUDGET = Long.MAX_VALUE;

    /** These bound the pause between a look-up and its call. The longest passes a limiter of one request a second, and overruns a budget by little. */
    private static final long LEAST_PAUSE_MILLIS = 100;

    private static final long LONGEST_PAUSE_MILLIS = 1700;
    private static final int FAILING_PER_PAUSE = 16;

    private static final long LEAST_POLL_MILLIS = 2000;
    private static final int PENDING_PER_POLL = 4;

    /** As long as the first back-off. */
    private static final long POSTPONEMENT_MILLIS = 1000;

    /**
     * What a call has been through.
     *
     * @param lane the lane in which it last waited, or null before its first retry
     * @param throttles how many of its last tries were throttled, in a row
     * @param failingMillis how much of its budget it has spent
     */
    record History(Backoff backoff, @Nullable Lane lane, int throttles, boolean inDoubt, long failingMillis) {}

    sealed interface Decision {}

    /** The call goes back to its place in its queue. */
    record Requeue() implements Decision {}

    record Wait(Lane lane, long millis) implements Decision {}

    /** The service takes the call back. If its rule throws, the call waits after all. */
    record GiveUp(Wait otherwise) implements Decision {}

    private RetryPolicy() {}

    /** A call that keeps being throttled waits a while, so that it does not take every turn of its queue. */
    static Decision afterThrottle(History call) {
        // A call in doubt waits half now, and the other half between its look-up and its next key.
        long wait = Gate.waitMillisAfter(call.throttles) / (call.inDoubt ? 2 : 1);
        return wait == 0 ? new Requeue() : new Wait(call.lane == null ? Lane.SECOND : call.lane, jittered(call, wait));
    }

    /** The next key follows a closed one after a pause, which grows for as long as the call keeps failing. */
    static Wait afterClosing(History call) {
        long pause = Math.max(call.failingMillis / FAILING_PER_PAUSE, Gate.waitMillisAfter(call.throttles) / 2);
        return new Wait(Lane.SECOND, jittered(call, Math.clamp(pause, LEAST_PAUSE_MILLIS, LONGEST_PAUSE_MILLIS)));
    }

    /** A call is given up only if its budget was spent when the failed attempt began, so its last attempt comes at the budget's end. */
    static Decision afterFailure(History call, long tookMillis, long budgetMillis) {
        long wait = call.backoff.nextAttemptAt(call.failingMillis) - call.failingMillis;
        return call.failingMillis - tookMillis >= budgetMillis
                ? new GiveUp(retryIn(call, wait))
                : retryIn(call, Math.clamp(budgetMillis - call.failingMillis, 0, wait));
    }

    /** Each wait is a quarter of the time so far, so a call that is pending for days costs its provider few requests. */
    static Wait whilePending(History call, long longestMillis) {
        long wait = jittered(call, Math.max(LEAST_POLL_MILLIS, call.failingMillis / PENDING_PER_POLL));
        return new Wait(Lane.SECOND, Math.min(wait, longestMillis));
    }

    /** For a call that could not go on, through no fault of a provider. */
    static Wait postponed(History call) {
        return retryIn(call, POSTPONEMENT_MILLIS);
    }

    private static Wait retryIn(History call, long millis) {
        return new Wait(call.lane == null ? Lane.SECOND : Lane.RETRY, millis);
    }

    private static long jittered(History call, long millis) {
        return millis * call.backoff.firstWaitMillis() / 1000;
    }
}
