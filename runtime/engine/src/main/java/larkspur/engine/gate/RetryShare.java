package larkspur.engine.gate;

import larkspur.engine.gate.Gate.Lane;
import larkspur.engine.gate.Gate.Result;

/** How many of an operation's retries may go. Answers pay for them, so hopeless ones stay a fraction of the traffic. */
final class RetryShare {
    private static final double PER_FIRST_ANSWER = 0.2;

    /** While more than one retry in three succeeds, the share grows until none waits. */
    private static final double PER_RETRY_ANSWER = 3;

    /** Keeps retries going when there is no other traffic. */
    private static final double PER_SECOND = 10;

    private static final double MAX_CREDIT = 200;

    private double credit;
    private long paidUntil;

    /** Retries that only closed a key in doubt. Their next keys go as second tries, whose answers show whether they succeed. */
    private long awaitedKeys;

    boolean allows(long now) {
        earn((now - paidUntil) * 1e-9 * PER_SECOND);
        paidUntil = now;
        return credit >= 1;
    }

    void spend() {
        credit = Math.max(0, credit - 1);
    }

    void settle(Lane lane, Result result) {
        boolean retry = lane == Lane.RETRY;
        boolean nextKey =
                lane == Lane.SECOND && awaitedKeys > 0 && (result == Result.ANSWERED || result == Result.FAILED);
        awaitedKeys += retry && result == Result.LOOKED_UP ? 1 : nextKey ? -1 : 0;
        earn(
                switch (result) {
                    case ANSWERED -> retry || nextKey ? PER_RETRY_ANSWER : PER_FIRST_ANSWER;
                    case THROTTLED, UNUSED -> retry ? 1 : 0;
                    case FAILED, LOOKED_UP -> 0;
                });
    }

    private void earn(double amount) {
        credit = Math.min(MAX_CREDIT, credit + amount);
    }
}
