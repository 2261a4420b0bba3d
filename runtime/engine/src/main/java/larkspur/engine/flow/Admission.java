package larkspur.engine.flow;

import java.time.Duration;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;
import larkspur.platform.RequestQueue;

/**
 * Decides whether a node takes new work. A loop that lags first goes on at its former rate and takes a reserve on top, since most
 * stalls end by themselves, and a short queue costs a shopper far less than being sent away.
 *
 * <p>Then a spell of shedding begins, and lasts until a second has passed without a refusal. In a spell the node keeps to a limit,
 * which moves slowly, because an order goes on costing CPU for seconds after it is taken. A queue brakes at once, and is forgotten
 * as soon as it has gone. The node always takes a floor: one that is late with so little to do is slow for some other reason, which
 * refusing would not cure. See journal/steady-admission.md.
 */
public final class Admission {
    /** As long as a refused shopper may be told to wait, so a shorter lag is better waited out. */
    private static final long LONGEST_LAG_NANOS = 3_000_000_000L;

    /** The queue refuses a read after 2 s, so its lag never reaches the longest. The reserve must end before that. */
    private static final long LONGEST_READ_LAG_NANOS = 1_250_000_000L;

    /** Reads may wait this many times as long as orders before they brake. A full node carries most with a queue of them. */
    private static final int READS_SLACK = 3;

    /** A loop that was this busy before it lagged has met its capacity, and not a stall. It gets only the reserve. */
    private static final double FULL = 0.9;

    /** At the floor's rate, which makes three seconds of a sale. When one begins, a node has a low former rate and is at its slowest. */
    private static final double RESERVE_SECONDS = 20;

    /** A part of an order's cost comes at once, and shows in the load within this time. */
    private static final double RECENT_SECONDS = 0.5;

    /** The rest comes with its calls and reads. */
    private static final double LASTING_SECONDS = 2;

    private static final double PART_AT_ONCE = 0.4;

    /** The limit follows what fits within about these times. The brake covers for a limit that is too high. */
    private static final double RISE_SECONDS = 0.5;

    private static final double FALL_SECONDS = 2;

    /** Even an idle loop is this busy for all that the limit knows, or one quiet moment would lift it without bound. */
    private static final double LEAST_BUSY = 0.2;

    /** A loop that keeps up has room though it never sleeps, since each order costs less in a larger batch. */
    private static final double MOST_BUSY_WITHOUT_LAG = 0.85;

    /** The brake begins when input may have waited for the first of these times, and leaves only the floor at the second. */
    private static final double BRAKE_FROM_NANOS = 60e6;

    private static final double FULL_BRAKE_NANOS = 200e6;

    /**
     * Both times are this many times as long while hardly anybody is refused, since a queue then carries the node through its stalls. With
     * twice as much, orders ended in doubt in an overload.
     */
    private static final double MOST_SLACK = 2.5;

    /** With so many refusals for each order taken, a queue would only slow the reads, and there is no slack. */
    private static final double REFUSALS_THAT_END_SLACK = 0.5;

    /** The orders of a stall arrive together. With less, each stall would turn some away from a node that has room. */
    private static final double BURST_SECONDS = 0.25;

    /** Several ticks, in each of which a batch of orders arrives. */
    private static final double OVERDRAFT_SECONDS = 0.1;

    private static final long PEACE_NANOS = 1_000_000_000;

    /** By then a crowd has found a node that has opened. */
    private static final long COLD_NANOS = 5_000_000_000L;

    private final Loop loop;
    private final LoadMonitor load;
    private final RequestQueue queue;
    private final OwnersReads reads;
    private final int floorPerSecond;
    private final Precedence precedence = new Precedence();
    private double recentPerSecond;
    private double lastingPerSecond;
    private double refusedPerSecond;
    private double limitPerSecond;
    private double overdraft;
    private double reserve;
    private double credit = Double.POSITIVE_INFINITY;
    private long countedAt;
    private boolean wasFull;
    private boolean inSpell;
    private long spellBeganAt;
    private long refusedAt;
    private long peaceAt;

    public Admission(Loop loop, RequestQueue queue, int floorPerSecond) {
        this.queue = queue;
        this.reads = new OwnersReads(queue, LASTING_SECONDS);
        this.loop = loop;
        this.load = loop.load();
        this.floorPerSecond = floorPerSecond;
        this.reserve = RESERVE_SECONDS * floorPerSecond;
        this.countedAt = loop.nanoTime();
    }

    /**
     * Has the node begin at this rate or its floor, with no reserve. Code that is not yet compiled would need seconds for the orders that come before
     * its saturation shows.
     */
    public void expectColdCode(int perSecond) {
        limitPerSecond = perSecond;
        reserve = 0;
        inSpell = true;
        countedAt = loop.nanoTime();
        spellBeganAt = countedAt;
        refusedAt = countedAt;
        peaceAt = countedAt + COLD_NANOS;
    }

    /** Whether anybody's new work may be taken. False is recorded as a refusal. */
    public boolean hasRoom() {
        accrue(loop.recentNanos());
        precedence.beginNext();
        return admitsIf(credit > 0);
    }

    /** Ask this after {@link #hasRoom} has said no. Work that has {@link Precedence} may overdraw the credit. */
    public boolean makesRoomFor(int bucket, int keyHash) {
        boolean room = precedence.admits(bucket, keyHash, -credit / overdraft, countedAt);
        refusedPerSecond -= room ? 1 / RECENT_SECONDS : 0;
        return room;
    }

    /** Counts work as taken. Call it as soon as room has been found for it. */
    public void take() {
        credit--;
        reserve--;
        precedence.taken();
        recentPerSecond += 1 / RECENT_SECONDS;
        lastingPerSecond += 1 / LASTING_SECONDS;
    }

    /** For how long most work has been turned away. While most is taken, those who come back soon add little to the load. */
    public Duration spell() {
        return inSpell ? Duration.ofNanos(refusedAt - spellBeganAt) : Duration.ZERO;
    }

    private boolean admitsIf(boolean room) {
        if (!room) {
            refusedPerSecond += 1 / RECENT_SECONDS;
            if (!inSpell || refusedPerSecond < recentPerSecond) {
                inSpell = true;
                spellBeganAt = countedAt;
            }
            refusedAt = countedAt;
            peaceAt = countedAt + PEACE_NANOS;
        }
        return room;
    }

    private void accrue(long now) {
        double seconds = (now - countedAt) / 1e9;
        countedAt = now;
        inSpell &= now - peaceAt < 0;
        recentPerSecond /= 1 + seconds / RECENT_SECONDS;
        refusedPerSecond /= 1 + seconds / RECENT_SECONDS;
        lastingPerSecond /= 1 + seconds / LASTING_SECONDS;
        reads.count(seconds);
        long readLagNanos = reads.lagNanos(lastingPerSecond);
        long behindNanos = Math.max(load.behindNanos(now), Math.max(queue.lagNanos(), readLagNanos / READS_SLACK));
        double feltNanos = behindNanos / slack();
        boolean lags = feltNanos > BRAKE_FROM_NANOS;
        if (lags || inSpell) {
            load.noteStrain();
        }
        if (!lags) {
            // A surge drains it before the lag shows.
            double refill = (floorPerSecond + 2 * recentPerSecond) * seconds;
            reserve = Math.clamp(reserve + refill, 0, RESERVE_SECONDS * floorPerSecond);
            wasFull = load.busyShare() > FULL;
        } else if (readLagNanos > LONGEST_READ_LAG_NANOS) {
            reserve = 0;
        } else if (behindNanos < LONGEST_LAG_NANOS && !wasFull) {
            reserve += limitPerSecond * seconds;
        }
        if (!inSpell && (reserve > 0 || !lags)) {
            limitPerSecond = lags ? limitPerSecond : costingPerSecond();
            credit = Double.POSITIVE_INFINITY;
            return;
        }
        followWhatFits(seconds, lags);
        double unbraked = Math.clamp((FULL_BRAKE_NANOS - feltNanos) / (FULL_BRAKE_NANOS - BRAKE_FROM_NANOS), 0, 1);
        double allowed = Math.max(floorPerSecond, unbraked * limitPerSecond);
        overdraft = allowed * OVERDRAFT_SECONDS;
        credit = Math.clamp(credit + allowed * seconds, -overdraft - 1, allowed * BURST_SECONDS);
        precedence.allow(allowed * seconds);
    }

    private double slack() {
        double depth = Math.min(1, refusedPerSecond / (REFUSALS_THAT_END_SLACK * recentPerSecond + 1));
        return MOST_SLACK - depth * (MOST_SLACK - 1);
    }

    /** The steady rate of orders that would load the loop as it is loaded now. */
    private double costingPerSecond() {
        return PART_AT_ONCE * recentPerSecond + (1 - PART_AT_ONCE) * lastingPerSecond;
    }

    /** It puts all of the load down to orders, so it nears the capacity from below, and only a loop that lags shows that the limit is too high. */
    private void followWhatFits(double seconds, boolean lags) {
        boolean keepsUp = !lags && load.isSaturated();
        double fits =
                costingPerSecond() / Math.clamp(load.busyShare(), LEAST_BUSY, keepsUp ? MOST_BUSY_WITHOUT_LAG : 1);
        if (fits > limitPerSecond) {
            limitPerSecond += (fits - limitPerSecond) * seconds / (RISE_SECONDS + seconds);
        } else if (!keepsUp && load.busyShare() > FULL) {
            limitPerSecond += (fits - limitPerSecond) * seconds / (FALL_SECONDS + seconds);
        }
    }
}
