package larkspur.engine.gate;

import java.util.random.RandomGenerator;
import larkspur.engine.gate.Gate.Lane;

/**
 * When a silent operation may be tried. A provider's operations take turns in one schedule, as they mostly fail and
 * return together: the cost of an outage depends neither on their number nor on the backlog.
 */
final class Probes {
    private static final long MIN_GAP_NANOS = 100_000_000;
    private static final long MAX_GAP_NANOS = 1_400_000_000;

    /** An order should read stuck within a second or two of its budget's end. */
    private static final long HASTENED_GAP_NANOS = 1_000_000_000;

    /** Callers ask every 5 ms, so one that must wait this much longer loses to any other that wants the probe. */
    private static final long YIELD_NANOS = 10_000_000;

    /** The most operations that a provider has. */
    private static final int ROUND = 4;

    private final RandomGenerator random;
    private long changedAt;
    private long dueAt;
    private long sent = ROUND;

    Probes(RandomGenerator random) {
        this.random = random;
    }

    /** An operation fell silent, which may be brief, or answered a probe, as the others then may. */
    void hurry(long now) {
        changedAt = now;
        dueAt = Math.min(dueAt, now);
    }

    Prober newProber() {
        return new Prober();
    }

    /** One operation's place in the schedule. */
    final class Prober {
        private long lastProbe;
        private long probedAt;
        private boolean hastened;

        void hasten() {
            hastened = true;
        }

        boolean isHastened() {
            return hastened;
        }

        /** Yields to operations that were probed longer ago. Retries yield too: their orders may never succeed. */
        boolean tryProbe(Lane lane, long now) {
            long yields = Math.max(0, ROUND - (sent - lastProbe)) + (lane.isFirstAttempt() ? 0 : 1);
            if (now < dueAt + yields * YIELD_NANOS) {
                // It is out of turn, and leaves the schedule to the other operations.
                return hastened && now - probedAt >= HASTENED_GAP_NANOS && probing(now);
            }
            probing(now);
            lastProbe = ++sent;
            long gap = Math.clamp((now - changedAt) / 3, MIN_GAP_NANOS, MAX_GAP_NANOS);
            dueAt = now + (long) (gap * random.nextDouble(0.9, 1.1));
            return true;
        }

        private boolean probing(long now) {
            probedAt = now;
            hastened = false;
            return true;
        }
    }
}
