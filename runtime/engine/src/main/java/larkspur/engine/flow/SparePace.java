package larkspur.engine.flow;

import java.util.function.IntPredicate;

/**
 * The rate at which each of a node's stores may take up orders that could as well go on waiting. It grows while it holds some back and the
 * node has time to spare. It moves slowly, because most of an order's cost comes later, with its calls. journal/waits.md has the figures.
 */
public final class SparePace {
    /** In one round, so that no round keeps the loop from its sockets for long. */
    private static final int MOST = 100;

    /** What a store starts from after a quiet time. */
    private static final double RESTING_PER_SECOND = 50;

    /** The parts by which the rate grows and falls in a second, at most, and by which it returns to rest while it holds nothing back. */
    private static final double GAIN = 0.4;

    private static final double STEEPEST_FALL = 1;
    private static final double FADE = 0.1;

    /** Between these headrooms work is withheld at once, since a node that is tipping over can't wait for the rate to fall. */
    private static final double NO_BRAKE = 0.97;

    private static final double FULL_BRAKE = 0.75;

    private double perSecond = RESTING_PER_SECOND;
    private long adjustedNanos;

    /**
     * Gives one store its round. It may always take up one order, so that none waits for ever.
     *
     * @param periodNanos between that store's rounds
     * @param work takes up at most so many orders, and returns whether that number held it back
     * @return what the work returned
     */
    public boolean round(long nowNanos, long periodNanos, double headroom, IntPredicate work) {
        double unbraked = Math.clamp((headroom - FULL_BRAKE) / (NO_BRAKE - FULL_BRAKE), 0, 1);
        int most = Math.clamp(Math.round(unbraked * perSecond * periodNanos / 1e9), 1, MOST);
        boolean heldBack = work.test(most);
        double seconds = Math.clamp(nowNanos - adjustedNanos, 0, periodNanos) / 1e9;
        if (heldBack) {
            double slope = Math.clamp(GAIN * (1 - 1 / headroom), -STEEPEST_FALL, most < MOST ? GAIN : 0);
            perSecond = Math.max(1, perSecond * StrictMath.exp(slope * seconds));
            adjustedNanos = nowNanos;
        } else if (nowNanos - adjustedNanos > 1_000_000_000) {
            perSecond += FADE * (RESTING_PER_SECOND - perSecond);
            adjustedNanos = nowNanos;
        }
        return heldBack;
    }
}
