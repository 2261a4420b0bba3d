package larkspur.engine.routing;

import java.util.BitSet;
import larkspur.platform.ReadRate;
import larkspur.spi.RequestHandler;

/**
 * Keeps a node from forwarding requests that their leader would only shed. Once the leader has shed one, each of its answers pays for
 * a little more than one further request, so nearly all refusals are made here and cost the leader nothing.
 * Small requests of customers whom the leader has not shed come first, since a crowd may be one customer's, or one of large requests.
 */
final class Throttle {
    /** The excess finds out when the leader has room again. */
    private static final double REQUESTS_FOR_AN_ANSWER = 1.1;

    /** These go on though no answer comes. */
    private static final double FLOOR_PER_SECOND = 50;

    /** Longer than a request waits in the leader's queue, so that the excess is shed before the throttle would open. */
    private static final long MEMORY_NANOS = 1_500_000_000;

    /** For those that come first. Their answers pay it back, so it need only cover the ones on their way. */
    private static final double OVERDRAFT = 200;

    private final BitSet shedBuckets = new BitSet();
    private boolean throttling;
    private double credit;
    private long shedNanos;
    private long countedNanos;

    boolean isOn(long nowNanos) {
        throttling &= nowNanos - shedNanos < MEMORY_NANOS;
        return throttling;
    }

    /** Ask it while it is on. True counts as a request sent. */
    boolean allows(int bucket, int bytes, long nowNanos) {
        credit += FLOOR_PER_SECOND * (nowNanos - countedNanos) / 1e9;
        countedNanos = nowNanos;
        boolean comesFirst =
                bucket != RequestHandler.NO_BUCKET && !shedBuckets.get(bucket) && bytes <= ReadRate.SMALL_BYTES;
        boolean allowed = credit + (comesFirst ? OVERDRAFT : 0) >= 1;
        credit -= allowed ? 1 : 0;
        return allowed;
    }

    void answered() {
        credit += REQUESTS_FOR_AN_ANSWER;
    }

    void shed(int bucket, long nowNanos) {
        if (!isOn(nowNanos)) {
            throttling = true;
            credit = 0;
            countedNanos = nowNanos;
            shedBuckets.clear();
        }
        if (bucket != RequestHandler.NO_BUCKET) {
            shedBuckets.set(bucket);
        }
        shedNanos = nowNanos;
    }
}
