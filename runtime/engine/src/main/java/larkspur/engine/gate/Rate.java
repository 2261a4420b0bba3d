package larkspur.engine.gate;

import java.util.Arrays;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Paces one node's requests to its share of a capacity that nobody states.
 *
 * <p>While the provider pushes back, the rate is what it accepted in the last second, plus some headroom. Between them
 * the nodes then offer the capacity plus that headroom, however many they are: enough to keep the provider full, and too
 * little to overwhelm it. All lose the same fraction to 429s and slower nodes get more headroom, so shares even out.
 * Once the 429s stop, the rate climbs back to a ceiling that no node reaches.
 *
 * <p>In a large fleet a node's share may be a call or two a second, and one second then says little. Such a sparse rate follows
 * each request instead: it rises by a step, and a 429 cuts it.
 */
final class Rate {
    /** Even an open gate paces, so that the first 429 is back before much of a burst has left. */
    private static final double CEILING = 100_000;

    /** Keeps a run of bad luck from shutting out a node that makes only a few calls a second. */
    private static final double TOEHOLD = 0.6;

    /** The most for all of a few nodes together, since a small provider is offered this on top of its capacity. */
    private static final double FLEET_TOEHOLD = 2.4;

    /** Among so few, a sparse rate is one node's bad luck, and must catch up with the others fast. */
    private static final int FEW_NODES = 12;

    private static final double SPARSE_BELOW = 6;
    private static final double SPARSE_STEP = 0.2;
    private static final double SPARSE_CUT = 0.6;
    private static final double LEAST = 0.2;
    /** After this long without a 429, a sparse rate climbs like any other. */
    private static final int SPARSE_SLOTS = 80;

    /** What all nodes together offer a provider that returns, within these bounds for each. */
    private static final double FLEET_RESTART = 300;

    private static final double LEAST_RESTART = 1;
    private static final double MOST_RESTART = 25;

    /** A fleet that is not sparse at that rate feels its way up to it from this one. Each request adds a part, so none gets far ahead of its 429. */
    private static final double FLEET_FIRST_RATE = 16;

    private static final double RISE_PER_REQUEST = 1.25;
    private static final double CUT_WHILE_RISING = 0.5;

    /** So soon after a restart, the traffic has been the backlog's and not the usual one. */
    private static final int UNUSUAL_SLOTS = 150;

    /** Operations that return within this many slots of each other share one restart. */
    private static final int RETURN_SLOTS = 50;

    /** The window is a whole second, as a provider that counts by the second refuses only at the end of each. */
    private static final int SLOTS = 10;

    private static final long SLOT_NANOS = 100_000_000;
    private static final double CLIMB_PER_SLOT = 1.12;
    private static final double CREEP_PER_SLOT = 1.01;

    /** A little more than a second's climb. */
    private static final double MOST_GROWTH = 4;

    /** At a few calls a second, a second without a 429 is luck. It takes this many calls, or slots, to mean more. */
    private static final int CALM_REQUESTS = 30;

    private static final int CALM_SLOTS = 30;

    /** A few of the callers' 5 ms rounds, so that a late one loses nothing. */
    private static final double BURST_SECONDS = 0.02;

    /** Under this rate calls leave one by one, since a limiter with no burst refuses the second of any two. */
    private static final double SPACED_BELOW = 100;

    /** Callers ask this often, and what is earned in between must not be lost. */
    private static final double ROUND_SECONDS = 0.005;

    /** An urgent call that was refused asks again within a round. */
    private static final long URGENT_WAITS_NANOS = 15_000_000;

    /** The usual traffic is that of about the last three seconds whose calls have all had time to be throttled. */
    private static final int USUAL_SLOTS = 30;

    /** Enough that calls which arrive at random hardly queue. */
    private static final double UNDECIDED_HEADROOM = 1.4;

    private static final int MAX_BURST = 600;

    /** An open gate also lets this much of its usual traffic out at once, or a busy node would queue calls after each short stall. */
    private static final double OPEN_BURST_SECONDS = 0.25;

    /** The part of the requests that is throttled is that of about so many. */
    private static final double RECENT_REQUESTS = 30;

    /** Requests that were not throttled, by the slot of their permit. */
    private final int[] accepted = new int[SLOTS];

    private final IntSupplier nodes;
    private final LongSupplier roundNanos;
    private long slot;
    private long throttledSlot = -CALM_SLOTS;
    private long restartedSlot = -UNUSUAL_SLOTS;
    /** From the first rate to the restart's, until a 429 comes. */
    private boolean rising;

    private long requestsSinceThrottled;
    private double perSecond = CEILING;
    private double usualPerSecond;
    private double floor;
    private double throttledPart;
    private double tokens = MAX_BURST;
    private long filledAt;
    private long openAt;
    private long urgentWaitsUntil;

    /** @param roundNanos how long callers may take to ask again, where the node's ticks make that longer than usual */
    Rate(IntSupplier nodes, LongSupplier roundNanos) {
        this.roundNanos = roundNanos;
        this.nodes = nodes;
    }

    /** One that goes on from this one's state. */
    Rate copy() {
        Rate copy = new Rate(nodes, roundNanos);
        System.arraycopy(accepted, 0, copy.accepted, 0, SLOTS);
        copy.slot = slot;
        copy.throttledSlot = throttledSlot;
        copy.restartedSlot = restartedSlot;
        copy.perSecond = perSecond;
        copy.usualPerSecond = usualPerSecond;
        copy.tokens = tokens;
        copy.filledAt = filledAt;
        return copy;
    }

    /** One that has counted nothing, and climbs from so many requests a second. */
    Rate branch(double from, long now) {
        advance(now);
        Rate branch = new Rate(nodes, roundNanos);
        branch.slot = slot;
        branch.throttledSlot = Math.min(throttledSlot, slot - SLOTS - 1);
        branch.perSecond = Math.min(CEILING, from);
        branch.filledAt = filledAt;
        return branch;
    }

    /** Takes over another's traffic, and makes room for it. */
    void absorb(Rate other, long now) {
        advance(now);
        other.advance(now);
        Arrays.setAll(accepted, index -> accepted[index] + other.accepted[index]);
        restartedSlot = Math.max(restartedSlot, other.restartedSlot);
        usualPerSecond += other.usualPerSecond;
        rising = perSecond < CEILING ? rising : other.rising;
        double added = Math.min(other.perSecond, other.acceptedPerSecond());
        perSecond = perSecond < CEILING ? Math.min(CEILING, perSecond + added) : other.perSecond;
    }

    boolean allows(long now) {
        advance(now);
        return tokens >= 1 && now >= urgentWaitsUntil;
    }

    /**
     * Urgent calls go first, in whatever order callers ask. They may run into debt, which the others wait out. Where calls are spaced,
     * the others stand back instead.
     */
    boolean allowsUrgent(long now) {
        advance(now);
        boolean allowed = tokens >= (isSpaced() ? 1 : 1 - burst());
        urgentWaitsUntil = isSpaced() && !allowed ? now + URGENT_WAITS_NANOS : 0;
        return allowed;
    }

    boolean isOpen(long now) {
        return Double.isInfinite(limit(now));
    }

    boolean wasOpenAfter(long time, long now) {
        advance(now);
        return openAt > time;
    }

    double throttledPart() {
        return throttledPart;
    }

    boolean wasThrottledAfter(long time) {
        return throttledSlot * SLOT_NANOS > time;
    }

    /** The same, but false for one that has never been throttled, however early the time. */
    boolean hasMetALimitAfter(long time) {
        return wasThrottledAfter(Math.max(0, time));
    }

    long burst() {
        if (perSecond >= CEILING) {
            return Math.max(MAX_BURST, (long) (usualPerSecond * OPEN_BURST_SECONDS));
        }
        return Math.min(MAX_BURST, 2 + (long) (perSecond * Math.max(BURST_SECONDS, roundNanos.getAsLong() / 1e9)));
    }

    /** Counts a request, and returns the slot under which to report on it. */
    long spend(long now) {
        advance(now);
        spendAgain(slot);
        return slot;
    }

    void spendAgain(long permitSlot) {
        tokens--;
        rising &= perSecond < restartRate();
        if (rising) {
            perSecond *= RISE_PER_REQUEST;
        } else if (isSparse()) {
            perSecond += SPARSE_STEP;
        }
        requestsSinceThrottled++;
        throttledPart *= 1 - 1 / RECENT_REQUESTS;
        count(permitSlot, 1);
    }

    void refund(long permitSlot, int requests) {
        tokens += requests;
        count(permitSlot, -requests);
    }

    /** @param undecided the 429 may be the order's own, so the usual traffic goes on, and at least as much as after a restart */
    void throttled(long permitSlot, int requests, boolean undecided, long now) {
        advance(now);
        count(permitSlot, -requests);
        double usualFloor = Math.max(restartRate(), UNDECIDED_HEADROOM * usualPerSecond);
        // A 429 must not raise the rate. At a return, even the first rate may be too much.
        double undecidedFloor =
                slot - restartedSlot < UNUSUAL_SLOTS ? firstRate() / 3 : Math.min(perSecond, usualFloor);
        floor = undecided ? undecidedFloor : 0;
        if (rising) {
            rising = false;
            perSecond = Math.min(CUT_WHILE_RISING * perSecond, share());
        } else if (isSparse()) {
            perSecond = Math.max(LEAST, perSecond * SPARSE_CUT);
        } else if (slot - throttledSlot > SLOTS) {
            perSecond = Math.min(perSecond, share());
        }
        throttledSlot = slot;
        requestsSinceThrottled = 0;
        throttledPart = Math.min(1, throttledPart + 1 / RECENT_REQUESTS);
    }

    /** Starts low for an operation that returns with a backlog, but leaves room for those that kept working. */
    void restart(long now) {
        advance(now);
        if (slot - restartedSlot < RETURN_SLOTS) {
            return;
        }
        double working = acceptedPerSecond();
        perSecond = Math.min(perSecond, Math.max(firstRate(), 2 * working));
        if (working < MOST_RESTART / 2) {
            rising = !restartsSparse();
            restartedSlot = slot;
            tokens = Math.min(tokens, 0);
        }
    }

    /** @param servedPerSecond what its callers have lately had served, which a new branch has not counted */
    void limitGrowth(double servedPerSecond, long now) {
        advance(now);
        double traffic = Math.max(servedPerSecond, acceptedPerSecond());
        perSecond = Math.min(perSecond, MOST_GROWTH * Math.max(restartRate(), traffic));
    }

    /** Requests a second, or infinity while the gate is open. */
    double limit(long now) {
        advance(now);
        return perSecond < CEILING ? perSecond : Double.POSITIVE_INFINITY;
    }

    boolean restartsSparse() {
        return restartRate() < SPARSE_BELOW;
    }

    private double firstRate() {
        return restartsSparse() ? restartRate() : Math.max(LEAST_RESTART, FLEET_FIRST_RATE / nodes.getAsInt());
    }

    private double restartRate() {
        return Math.clamp(FLEET_RESTART / nodes.getAsInt(), LEAST_RESTART, MOST_RESTART);
    }

    private void advance(long now) {
        while (now >= (slot + 1) * SLOT_NANOS) {
            perSecond = Math.min(CEILING, nextRate());
            int oldest = (int) (++slot % SLOTS);
            usualPerSecond += (accepted[oldest] * SLOTS - usualPerSecond) / USUAL_SLOTS;
            accepted[oldest] = 0;
        }
        double most = isSpaced() ? 1 + perSecond * ROUND_SECONDS : burst();
        tokens = Math.min(most, tokens + (now - filledAt) * 1e-9 * perSecond);
        filledAt = now;
        openAt = perSecond < CEILING ? openAt : now;
    }

    /** Among many nodes, requests arrive at random however each spaces its own. */
    private boolean isSpaced() {
        return perSecond < SPACED_BELOW && nodes.getAsInt() <= FEW_NODES;
    }

    private boolean isSparse() {
        return perSecond < SPARSE_BELOW && nodes.getAsInt() > FEW_NODES;
    }

    private double nextRate() {
        if ((rising || isSparse()) && slot - Math.max(throttledSlot, restartedSlot) < SPARSE_SLOTS) {
            return perSecond;
        }
        long calmSlots = slot - throttledSlot;
        if (calmSlots < SLOTS) {
            return share();
        }
        boolean calm = requestsSinceThrottled >= CALM_REQUESTS || calmSlots >= CALM_SLOTS;
        // Without its share here, a node that is too slow to meet a 429 each second would never gain on the others.
        return calm ? perSecond * CLIMB_PER_SLOT : Math.max(perSecond * CREEP_PER_SLOT, share());
    }

    /** The headroom is 20% up to 70 requests a second, 13% at 1,000 and 3% at 30,000. */
    private double share() {
        double rate = acceptedPerSecond();
        double toehold = nodes.getAsInt() > FEW_NODES ? TOEHOLD : Math.min(TOEHOLD, FLEET_TOEHOLD / nodes.getAsInt());
        return Math.max(floor, toehold + rate * (1 + Math.clamp(0.32 - 0.028 * Math.log1p(rate), 0.02, 0.2)));
    }

    private double acceptedPerSecond() {
        int sum = 0;
        for (int count : accepted) {
            sum += count;
        }
        // A node that has only just returned must not take its empty window for a tiny share.
        return (double) sum * SLOTS / Math.min(SLOTS, slot - restartedSlot + 1);
    }

    private void count(long permitSlot, int requests) {
        if (slot - permitSlot < SLOTS) {
            // A kind's own rate may hear of a call that it never counted.
            int index = (int) (permitSlot % SLOTS);
            accepted[index] = Math.max(0, accepted[index] + requests);
        }
    }
}
