package larkspur.verify.gather;

import java.time.Duration;
import larkspur.verify.evidence.Sighting;

/** How long the audit waits for orders that are still on their way. All of them share one deadline. */
final class Patience {
    static final Duration POLL = Duration.ofMillis(250);

    /** A stuck order moves only if a replay is under way, and then some order shows that within this time. */
    private static final Duration QUIET = Duration.ofSeconds(10);

    private final Duration wait;
    private final boolean allowStuck;
    private volatile long deadlineNanos;
    private volatile long lastUnstuckNanos;

    Patience(Duration wait, boolean allowStuck) {
        this.wait = wait;
        this.allowStuck = allowStuck;
        this.lastUnstuckNanos = System.nanoTime();
        this.deadlineNanos = lastUnstuckNanos + wait.toNanos();
    }

    /** Whether to look again at an order that is not at rest. */
    boolean lastsFor(Sighting sighting) {
        long now = System.nanoTime();
        return now - deadlineNanos < 0
                && (!sighting.is("stuck") || (!allowStuck && now - lastUnstuckNanos < QUIET.toNanos()));
    }

    void saw(Sighting before, Sighting after) {
        if (before.is("stuck") && !after.is("stuck")) {
            lastUnstuckNanos = System.nanoTime();
        }
    }

    /** Leaves a little time for what only the ledgers reveal, however long the audit has taken. */
    void keepSomeForTheLedgers() {
        long least = System.nanoTime() + Math.min(wait.toNanos(), QUIET.toNanos());
        deadlineNanos = least - deadlineNanos > 0 ? least : deadlineNanos;
    }
}
