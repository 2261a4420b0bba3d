package larkspur.engine.flow;

import java.time.Duration;

/**
 * Holds the work on a store's backlog to what the node can spare. The gate protects the provider, but a provider may take
 * far more than the node, and then a backlog would crowd out the shoppers.
 *
 * <p>Each call that joins a queue pays for one to leave. On top of that comes an extra rate, which grows while the node has
 * headroom for a backlog. It moves slowly, because most of a call's cost comes a second later, with its answer and the steps that follow.
 *
 * <p>An old order costs more than a new one, since its rows are on disk. So behind an outage the extra may be negative: the
 * queue grows, and no order is turned away. Any other queue must shrink, or a node could take more than it settles for ever.
 */
public final class CatchUp {
    /** The greatest part by which the whole rate falls in a second. */
    private static final double STEEPEST_FALL = 0.3;

    /** The part by which the whole rate grows in a second on an idle node. Faster growth would outrun its effect on the load. */
    private static final double GAIN = 0.25;

    /** As a part of the new calls, the extra that ends a backlog a little sooner than it grew. */
    private static final double ENOUGH = 1.33;

    /** The greatest such part that is taken in one step. While new calls wait, they cost less than they will. */
    private static final double MOST_AT_ONCE = 1.25;

    /**
     * A backlog that would otherwise outlast its outage may make the loop this many times as busy as other backlogs do. Accepts are then
     * slower, but none is turned away, and every order of the outage is waiting too.
     */
    private static final double BUSIER_IF_BEHIND = 1.2;

    /** With a commit on top, a shopper who meets a longer stall waits over 50 ms. */
    private static final Duration LONGEST_GOOD_STALL = Duration.ofMillis(30);

    /** Between these headrooms the extra is withheld at once, since a node that is tipping over can't wait for it to fall. */
    private static final double NO_BRAKE = 0.97;

    private static final double FULL_BRAKE = 0.75;

    /** While accepts are slow, a ceiling on an outage's extra falls by the first part in a second. Otherwise it rises by the second. */
    private static final double CEILING_FALL = 0.4;

    private static final double CEILING_RISE = 0.08;

    /** As a part of the new calls. Accepts may be slow for other reasons, and every order of the outage is waiting too. */
    private static final double LOWEST_CEILING = 1 / 3.0;

    /** An extra that is not used is halved in 7 s. */
    private static final double FADE = 0.1;

    /** The least extra, as parts of the rate at which calls join. */
    private static final double SHRINKING = 0.25;

    private static final double GROWING = -0.8;

    /** For all of a node's stores. Reads alone can keep a loop late, and those who wait for a backlog read most. */
    private static final double LEAST_PER_SECOND = 1000;
    /** That rate is a third of all that a small machine can do. So a full node gives new orders all but this part of it. */
    private static final double KEPT_BESIDE_A_SALE = 0.1;

    private static final double MOST_EXTRA_PER_SECOND = 50_000;

    /** The queue that a hiccup leaves goes at once: this many calls, or a second's worth. */
    private static final double BURST = 512;

    /** The next timer is set only in the next tick. After a longer gap than this, no call was waiting meanwhile. */
    private static final long LONGEST_GAP_NANOS = 100_000_000;

    private double extraPerSecond;
    /** Over about the last second. */
    private double joinsPerSecond;

    private double overtakesPerSecond;
    private int joinsSincePoll;
    private int overtakesSincePoll;

    private double credit = BURST;
    /** Since the last poll. */
    private boolean ranOut;

    private boolean stalls;
    private boolean strained;
    private boolean slowAccepts;
    private double ceilingPerSecond = MOST_EXTRA_PER_SECOND;
    private long polledAt;
    private long lastSetAt;
    /** What a new leader finds may be an outage's. */
    private boolean afterOutage = true;

    private boolean sawOutage;

    public CatchUp(long nowNanos) {
        this.polledAt = nowNanos;
        this.lastSetAt = nowNanos;
    }

    /** A call counts as several if it is large. */
    public void queued(int weight) {
        joinsSincePoll += weight;
        credit += weight;
    }

    /** A new call has gone ahead of the queue. */
    public void overtaken(int weight) {
        overtakesSincePoll += weight;
    }

    public boolean allows() {
        return credit >= 1;
    }

    public void started(int weight) {
        credit -= weight;
        ranOut |= !allows();
    }

    /** Collections copy the calls in flight, so they grow with the pace. Long ones hold it to what is enough, though CPU be spare. */
    public void stalled(Duration longestOfLate) {
        stalls = longestOfLate.compareTo(LONGEST_GOOD_STALL) > 0;
    }

    /** While a node that bears the cost is about to turn new orders away, the backlog gets only its floor. */
    public void strained(boolean now) {
        strained = now;
    }

    /** Whether the accepts of a node that bears the cost are missing their limit. */
    public void acceptsAreSlow(boolean now) {
        slowAccepts = now;
    }

    /** Calls are waiting for a provider that is down. */
    public void outage() {
        sawOutage = true;
        afterOutage = true;
    }

    /** No call is due. */
    public void caughtUp() {
        sawOutage = false;
        afterOutage = false;
        ceilingPerSecond = MOST_EXTRA_PER_SECOND;
    }

    /** A timer has run, as one does every few milliseconds while calls wait. */
    public void polled(long setAt, long now, double usualHeadroom, int stores) {
        long waitingSince = setAt - polledAt < LONGEST_GAP_NANOS ? polledAt : setAt;
        extraPerSecond *= StrictMath.exp(-FADE * (waitingSince - polledAt) / 1e9);
        // Only up to when it was set, since the calls of a stall join after the timer that it delayed.
        double kept = StrictMath.exp(-(setAt - lastSetAt) / 1e9);
        joinsPerSecond = joinsPerSecond * kept + joinsSincePoll;
        overtakesPerSecond = overtakesPerSecond * kept + overtakesSincePoll;
        lastSetAt = setAt;
        joinsSincePoll = 0;
        overtakesSincePoll = 0;
        polledAt = now;
        double seconds = (now - waitingSince) / 1e9;
        double newPerSecond = joinsPerSecond + overtakesPerSecond;
        double headroom = strained ? 0 : usualHeadroom * (1 + (BUSIER_IF_BEHIND - 1) * behind(newPerSecond));
        double unbraked = Math.clamp((headroom - FULL_BRAKE) / (NO_BRAKE - FULL_BRAKE), 0, 1);
        // A loop that never sleeps reads the same however far it is overloaded, so its headroom understates the fall
        // that it needs.
        double slope = usualHeadroom < FULL_BRAKE
                ? -STEEPEST_FALL
                : Math.clamp(GAIN * (1 - 1 / headroom), -STEEPEST_FALL, GAIN);

        // An outage ends for all stores at once, and their bursts together would swamp the node.
        // Saved credit also draws new calls into the queue, which a strained node can't afford.
        double mostCredit = sawOutage || strained ? Math.max(1, BURST / stores) : Math.max(BURST, joinsPerSecond);
        boolean holdsBack = ranOut || credit < mostCredit / 2;
        ranOut = false;
        double change = holdsBack ? slope * (newPerSecond + extraPerSecond) : -FADE * extraPerSecond;
        boolean tooMuch = stalls && extraPerSecond > ENOUGH * newPerSecond;
        extraPerSecond += seconds * (tooMuch ? Math.min(change, -FADE * extraPerSecond) : change);
        if (headroom > 1 && extraPerSecond >= 0) {
            // New calls explain at most all of the load, so this many more are known to fit, without feeling for it.
            extraPerSecond = Math.max(extraPerSecond, newPerSecond * Math.min(headroom - 1, MOST_AT_ONCE));
        }
        double least = Math.max(
                floorPerSecond(stores) - joinsPerSecond,
                joinsPerSecond * (afterOutage && holdsBack ? GROWING : SHRINKING));
        moveCeiling(newPerSecond, least, seconds);
        extraPerSecond = Math.max(least, Math.min(extraPerSecond, ceilingPerSecond));
        double alwaysPerSecond = Math.min(extraPerSecond, Math.max(0, least));
        credit = Math.min(
                mostCredit, credit + (alwaysPerSecond + unbraked * (extraPerSecond - alwaysPerSecond)) * seconds);
    }

    private void moveCeiling(double newPerSecond, double least, double seconds) {
        double moved = slowAccepts && afterOutage
                ? Math.min(ceilingPerSecond, extraPerSecond) * StrictMath.exp(-CEILING_FALL * seconds)
                : ceilingPerSecond * StrictMath.exp(CEILING_RISE * seconds);
        double lowest = Math.max(LOWEST_CEILING * newPerSecond, least);
        ceilingPerSecond = Math.min(MOST_EXTRA_PER_SECOND, Math.max(lowest, moved));
    }

    private double floorPerSecond(int stores) {
        double floor = LEAST_PER_SECOND / stores;
        // Without new calls the backlog has nobody to give way to.
        if (strained && overtakesPerSecond >= 1) {
            // Each order that is turned away would otherwise raise the floor.
            return floor * KEPT_BESIDE_A_SALE;
        }
        return afterOutage ? Math.max(floor - overtakesPerSecond, floor * KEPT_BESIDE_A_SALE) : floor;
    }

    /** From 0 for a backlog that shrinks fast enough, to 1 for one that shrinks more slowly than it grew, while all new calls pass it. */
    private double behind(double newPerSecond) {
        return afterOutage && newPerSecond > 0
                ? Math.clamp((ENOUGH - extraPerSecond / newPerSecond) / (ENOUGH - 1), 0, 1)
                        * overtakesPerSecond
                        / newPerSecond
                : 0;
    }
}
