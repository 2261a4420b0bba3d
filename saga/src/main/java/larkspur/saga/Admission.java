package larkspur.saga;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import larkspur.platform.Loop;

/**
 * Decides whether a node takes new work. It takes none while it is overloaded. The news of that comes late, so a node that
 * then took all that was offered would bury itself before it heard. Until it has been left in peace for a while, it therefore
 * takes only somewhat more than it has lately been able to.
 */
final class Admission {
    private static final double HEADROOM = 1.3;
    private static final double LEAST_PER_SECOND = 500;
    private static final double MEMORY_SECONDS = 0.5;
    private static final double BURST_SECONDS = 0.05;
    private static final long PEACE_NANOS = 1_000_000_000;

    private final Loop loop;
    private final BooleanSupplier overloaded;
    private double takenPerSecond;
    private double credit;
    private long countedAt;
    private boolean inSpell;
    private long spellBeganAt;
    private long refusedAt;

    Admission(Loop loop, BooleanSupplier overloaded) {
        this.loop = loop;
        this.overloaded = overloaded;
        this.countedAt = loop.nanoTime();
    }

    /** Whoever is told no must turn the work away. */
    boolean hasRoom() {
        long now = loop.nanoTime();
        double seconds = (now - countedAt) / 1e9;
        countedAt = now;
        inSpell &= now - refusedAt < PEACE_NANOS;
        boolean strained = overloaded.getAsBoolean();
        // A pause says nothing of what the node can take, so the rate fades more slowly during one.
        takenPerSecond /= 1 + seconds / (strained ? 4 * MEMORY_SECONDS : MEMORY_SECONDS);
        double allowed = Math.max(LEAST_PER_SECOND, HEADROOM * takenPerSecond);
        credit = inSpell ? Math.min(credit + allowed * seconds, allowed * BURST_SECONDS) : allowed * BURST_SECONDS;
        if (!strained && credit >= 1) {
            return true;
        }
        if (!inSpell) {
            inSpell = true;
            spellBeganAt = now;
        }
        refusedAt = now;
        return false;
    }

    void take() {
        credit--;
        takenPerSecond += 1 / MEMORY_SECONDS;
    }

    /** For how long work has been turned away without a break. */
    Duration spell() {
        return inSpell ? Duration.ofNanos(refusedAt - spellBeganAt) : Duration.ZERO;
    }
}
