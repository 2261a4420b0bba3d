package larkspur.engine.flow;

import java.time.Duration;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;

/**
 * Decides whether a node takes new work. A saturated node first takes a reserve of a few seconds' work, since most stalls end by
 * themselves, and a short queue costs a shopper far less than being sent away.
 *
 * <p>Then a spell of shedding begins, and lasts until a second has passed without a refusal. In a spell the node takes its recent rate
 * times its headroom, so it sheds in proportion to its overload. It always takes a floor: a node that is late with so little to do is
 * slow for some other reason, which refusing would not cure.
 */
public final class Admission {
    /** As long as a refused shopper may be told to wait, so a shorter spell of saturation is better waited out. */
    private static final double RESERVE_SECONDS = 3;

    /** At the floor's rate, which makes three seconds of a sale. When one begins, a node has a low recent rate and is at its slowest. */
    private static final double LEAST_RESERVE_SECONDS = 20;

    /** Longer than the load's own memory, since most of an order's cost comes up to a second after it is taken. */
    private static final double MEMORY_SECONDS = 1;

    /** At a low rate the load is mostly not that of orders, and says little of how many more would fit. */
    private static final double MOST_HEADROOM = 2;

    /** The orders of a stall arrive together. With less, each stall would turn some away from a node that has room. */
    private static final double BURST_SECONDS = 0.25;

    /** Several ticks, in each of which a batch of orders arrives. */
    private static final double OVERDRAFT_SECONDS = 0.05;

    private static final double LEAST_OVERDRAFT = 10;

    /** Ten seconds' worth under heavy overload, in a megabyte. A prime, so that similar keys spread. */
    private static final int REFUSALS_REMEMBERED = 262_139;

    private static final long PEACE_NANOS = 1_000_000_000;

    /** By then a crowd has found a node that has opened. */
    private static final long COLD_NANOS = 5_000_000_000L;

    private final Loop loop;
    private final LoadMonitor load;
    private final int floorPerSecond;
    private double takenPerSecond;
    private double refusedPerSecond;
    private int[] refusedKeys = {};
    private double reserve;
    private double credit = Double.POSITIVE_INFINITY;
    private long countedAt;
    private boolean inSpell;
    private long spellBeganAt;
    private long refusedAt;
    private long peaceAt;

    public Admission(Loop loop, int floorPerSecond) {
        this.loop = loop;
        this.load = loop.load();
        this.floorPerSecond = floorPerSecond;
        this.reserve = LEAST_RESERVE_SECONDS * floorPerSecond;
        this.countedAt = loop.nanoTime();
    }

    /**
     * Has the node begin at its floor, with no reserve. Code that is not yet compiled would need seconds for the orders that come before
     * its saturation shows.
     */
    public void expectColdCode() {
        reserve = 0;
        inSpell = true;
        countedAt = loop.nanoTime();
        spellBeganAt = countedAt;
        refusedAt = countedAt;
        peaceAt = countedAt + COLD_NANOS;
    }

    /** Whether new work may be taken. False is recorded as a refusal. */
    public boolean hasRoom() {
        accrue(loop.recentNanos());
        return admitsIf(credit > 0);
    }

    /** Ask this after {@link #hasRoom} has said no. Work that has been turned away before may overdraw the credit, so it goes ahead of newcomers. */
    public boolean makesRoomFor(int keyHash) {
        if (refusedKeys.length == 0) {
            refusedKeys = new int[REFUSALS_REMEMBERED];
        }
        int place = Math.floorMod(keyHash, refusedKeys.length);
        boolean room = refusedKeys[place] == keyHash && credit > -overdraft();
        refusedKeys[place] = keyHash;
        refusedPerSecond -= room ? 1 / MEMORY_SECONDS : 0;
        return room;
    }

    /** Counts work as taken. Call it as soon as room has been found for it. */
    public void take() {
        credit--;
        reserve--;
        takenPerSecond += 1 / MEMORY_SECONDS;
    }

    /** For how long most work has been turned away. While most is taken, those who come back soon add little to the load. */
    public Duration spell() {
        return inSpell ? Duration.ofNanos(refusedAt - spellBeganAt) : Duration.ZERO;
    }

    private double overdraft() {
        return Math.max(LEAST_OVERDRAFT, takenPerSecond * OVERDRAFT_SECONDS);
    }

    private boolean admitsIf(boolean room) {
        if (!room) {
            refusedPerSecond += 1 / MEMORY_SECONDS;
            if (!inSpell || refusedPerSecond < takenPerSecond) {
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
        double fading = 1 + seconds / MEMORY_SECONDS;
        takenPerSecond /= fading;
        refusedPerSecond /= fading;
        if (!load.isSaturated()) {
            // A surge drains it before the saturation shows.
            double full = Math.max(LEAST_RESERVE_SECONDS * floorPerSecond, RESERVE_SECONDS * takenPerSecond);
            reserve = Math.clamp(reserve + (floorPerSecond + MOST_HEADROOM * takenPerSecond) * seconds, 0, full);
        }
        if (!inSpell && (reserve > 0 || !load.isSaturated())) {
            credit = Double.POSITIVE_INFINITY;
            return;
        }
        double headroom = Math.min(MOST_HEADROOM, load.headroom(LoadMonitor.Priority.NEW_ORDERS));
        double allowed = Math.max(floorPerSecond, headroom * takenPerSecond);
        credit = Math.min(credit + allowed * seconds, allowed * BURST_SECONDS);
    }
}
