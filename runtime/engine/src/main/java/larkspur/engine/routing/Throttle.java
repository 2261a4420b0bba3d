package larkspur.engine.routing;

/**
 * Keeps a node from forwarding requests that their leader would only shed. Once the leader has shed one, each of its answers pays for
 * a little more than one further request, so nearly all refusals are made here and cost the leader nothing.
 */
final class Throttle {
    /** The excess finds out when the leader has room again. */
    private static final double REQUESTS_FOR_AN_ANSWER = 1.1;

    /** These go on though no answer comes. */
    private static final double FLOOR_PER_SECOND = 50;

    /** Longer than a request waits in the leader's queue, so that the excess is shed before the throttle would open. */
    private static final long MEMORY_NANOS = 1_500_000_000;

    private boolean throttling;
    private double credit;
    private long shedNanos;
    private long countedNanos;

    /** True counts as a request sent. */
    boolean allows(long nowNanos) {
        throttling &= nowNanos - shedNanos < MEMORY_NANOS;
        if (!throttling) {
            return true;
        }
        credit += FLOOR_PER_SECOND * (nowNanos - countedNanos) / 1e9;
        countedNanos = nowNanos;
        boolean allowed = credit >= 1;
        credit -= allowed ? 1 : 0;
        return allowed;
    }

    void answered() {
        credit += REQUESTS_FOR_AN_ANSWER;
    }

    void shed(long nowNanos) {
        if (!throttling || nowNanos - shedNanos >= MEMORY_NANOS) {
            throttling = true;
            credit = 0;
            countedNanos = nowNanos;
        }
        shedNanos = nowNanos;
    }
}
