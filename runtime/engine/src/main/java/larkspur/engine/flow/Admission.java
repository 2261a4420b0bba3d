package larkspur.engine.flow;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import larkspur.platform.Loop;

/**
 * Decides whether a node takes new work. The news that it is overloaded comes late, so a node that then took all that was
 * offered would bury itself before it heard. Until it has been left in peace for a while, it therefore takes only somewhat
 * more than it has lately been able to.
 *
 * <p>While it is overloaded it takes only from a reserve. That starts as a few seconds' work, since most spells of lag end by
 * themselves, and a short queue costs a shopper far less than being sent away. It then refills at a floor: a node that is late
 * with so little to do is slow for some other reason, which refusing would not cure.
 */
public final class Admission {
    private static final double HEADROOM = 1.3;
    private static final double LEAST_PER_SECOND = 500;
    private static final double MEMORY_SECONDS = 0.5;
    private static final double BURST_SECONDS = 0.05;

    /** As long as a refused shopper may be told to wait, so a shorter spell of lag is better waited out. */
    private static final double RESERVE_SECONDS = 3;
    /** At the floor's rate. A node that has just been given its shards has no recent rate, and is at its slowest. */
    private static final double LEAST_RESERVE_SECONDS = 8;

    private static final long PEACE_NANOS = 1_000_000_000;

    private final Loop loop;
    private final BooleanSupplier overloaded;
    private final int floorPerSecond;
    private double takenPerSecond;
    private double refusedPerSecond;
    private double credit;
    private double reserve;
    private boolean onReserve;
    private long countedAt;
    private boolean inSpell;
    private long spellBeganAt;
    private long refusedAt;

    public Admission(Loop loop, BooleanSupplier overloaded, int floorPerSecond) {
        this.loop = loop;
        this.overloaded = overloaded;
        this.floorPerSecond = floorPerSecond;
        this.reserve = floorPerSecond;
        this.countedAt = loop.nanoTime();
    }

    /** Whoever is told no must turn the work away. */
    public boolean hasRoom() {
        long now = loop.nanoTime();
        double seconds = (now - countedAt) / 1e9;
        countedAt = now;
        inSpell &= now - refusedAt < PEACE_NANOS;
        boolean strained = overloaded.getAsBoolean();
        // A pause says nothing of what the node can take, so the rate fades more slowly during one.
        double fading = 1 + seconds / (strained ? 4 * MEMORY_SECONDS : MEMORY_SECONDS);
        takenPerSecond /= fading;
        refusedPerSecond /= fading;
        double allowed = Math.max(LEAST_PER_SECOND, HEADROOM * takenPerSecond);
        credit = inSpell ? Math.min(credit + allowed * seconds, allowed * BURST_SECONDS) : allowed * BURST_SECONDS;
        onReserve = strained || credit < 1;
        reserve = onReserve || inSpell
                ? reserve + Math.clamp(floorPerSecond - reserve, 0, floorPerSecond * seconds)
                : Math.max(LEAST_RESERVE_SECONDS * floorPerSecond, RESERVE_SECONDS * takenPerSecond);
        if (!onReserve || reserve >= 1) {
            return true;
        }
        refusedPerSecond += 1 / MEMORY_SECONDS;
        if (!inSpell || refusedPerSecond < takenPerSecond) {
            inSpell = true;
            spellBeganAt = now;
        }
        refusedAt = now;
        return false;
    }

    /** Follows a yes at once. */
    public void take() {
        if (onReserve) {
            reserve--;
        } else {
            credit--;
        }
        takenPerSecond += 1 / MEMORY_SECONDS;
    }

    /** For how long most work has been turned away. While most is taken, those who come back soon add little to the load. */
    public Duration spell() {
        return inSpell ? Duration.ofNanos(refusedAt - spellBeganAt) : Duration.ZERO;
    }
}
