package larkspur.engine.calls;

import larkspur.engine.gate.Gate;
import larkspur.engine.gate.Gate.Lane;
import larkspur.spi.Backoff;
import org.jspecify.annotations.Nullable;

/**
 * What has gone wrong for a task so far. All healthy tasks share {@link #NONE}.
 *
 * @param retryLane that of the queue in which it waits, or last waited. Null for a first attempt, whose lane follows from its call
 * @param dueMillis when its next attempt is due. First attempts are all due at 0
 * @param failingSince on the store's elapsed time
 * @param throttles how many of its last tries were throttled, in a row. A slot doesn't log it
 * @param unusableSince since when its answers could not be used, moved on by the waits after other failures, or 0. A slot doesn't log it, so a new leader may wait longer
 */
record CallTrouble(
        @Nullable Lane retryLane, long dueMillis, long failingSince, String error, int throttles, long unusableSince) {
    static final long NOT_FAILING = Long.MIN_VALUE;
    static final CallTrouble NONE = new CallTrouble(null, 0, NOT_FAILING, "", 0, 0);

    /** The error of a call that waits for the provider to finish. It is stored, so its words must stay. */
    static final String PENDING = "the provider is still working on it";

    /** Whether the provider last said that it is still working on the call. */
    boolean isPending() {
        return error.equals(PENDING);
    }

    boolean isFailing() {
        return failingSince != NOT_FAILING;
    }

    CallTrouble waitingIn(@Nullable Lane lane, long untilMillis) {
        return new CallTrouble(lane, untilMillis, failingSince, error, throttles, unusableSince);
    }

    CallTrouble failing(long since, String latestError) {
        return new CallTrouble(retryLane, dueMillis, since, latestError, throttles, unusableSince);
    }

    /** Throttles count only with no other answer between them. */
    CallTrouble after(Provider.Answer answer, long nowMillis) {
        int inARow = answer instanceof Provider.Throttled ? throttles + 1 : 0;
        long since = switch (answer) {
            case Provider.Unusable _ -> unusableSince == 0 ? nowMillis : unusableSince;
            case Provider.Pending _ -> 0;
            case Provider.Throttled _ -> leavingOut(Gate.waitMillisAfter(inARow), nowMillis);
            default -> leavingOut(Backoff.LONGEST_WAIT_MILLIS, nowMillis);
        };
        return new CallTrouble(retryLane, dueMillis, failingSince, error, inARow, since);
    }

    /** The wait after a failure is no time spent unusable. To start anew instead would let a flaky provider put parking off for ever. */
    private long leavingOut(long waitMillis, long nowMillis) {
        return unusableSince == 0 || unusableSince + waitMillis >= nowMillis ? 0 : unusableSince + waitMillis;
    }

    /** For one that has been read from the store. */
    CallTrouble orNone() {
        return equals(NONE) ? NONE : this;
    }
}
