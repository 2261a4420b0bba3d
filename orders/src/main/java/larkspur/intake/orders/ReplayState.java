package larkspur.intake.orders;

import org.jspecify.annotations.Nullable;

/**
 * What operators' replays have left on an order.
 *
 * @param resumedIn the last replay that set a step moving again. News of trouble from before it is stale
 * @param mayRenew a replay is under way, and has neither made nor renewed a hold yet
 * @param renewal null unless the hold is being renewed
 */
public record ReplayState(
        int count,
        int resumedIn,
        boolean mayRenew,
        @Nullable Renewal renewal) {
    static final ReplayState NONE = new ReplayState(0, 0, false, null);

    public ReplayState next() {
        return atLeast(count + 1);
    }

    public ReplayState atLeast(int replays) {
        return new ReplayState(Math.max(count, replays), resumedIn, mayRenew, renewal);
    }

    public ReplayState resumed() {
        return new ReplayState(count, count, mayRenew, renewal);
    }

    public ReplayState withMayRenew(boolean may) {
        return may == mayRenew ? this : new ReplayState(count, resumedIn, may, renewal);
    }

    public ReplayState renewing(Renewal begun) {
        return new ReplayState(count, resumedIn, false, begun);
    }

    public ReplayState withoutRenewal() {
        return renewal == null ? this : new ReplayState(count, resumedIn, mayRenew, null);
    }
}
