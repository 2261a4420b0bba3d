package larkspur.replication;

import java.time.Duration;
import larkspur.platform.Loop;

/**
 * The time for which a node that has given groups away takes none. A node that lacks CPU may look well while it leads nothing, and only
 * a try shows otherwise. Each try that fails costs shoppers a few slow seconds, so each makes the next rest much longer.
 */
final class Rest {
    private static final Duration SHORTEST = Duration.ofSeconds(15);
    private static final Duration LONGEST = Duration.ofMinutes(8);
    private static final int GROWTH = 4;
    private static final double NEARLY = 0.85;

    private final Loop loop;
    private long beganAt;
    private long lengthNanos;
    private boolean tried;
    private double tooMuchWork = Double.POSITIVE_INFINITY;

    Rest(Loop loop) {
        this.loop = loop;
        this.beganAt = loop.nanoTime();
    }

    /**
     * The node has given groups away.
     *
     * @param work what has overloaded it, in the measure of {@link GroupWork}, or infinity if it was not overloaded
     */
    void begin(double work) {
        tooMuchWork = work;
        if (tried || isOver(1)) {
            lengthNanos = Math.clamp(wouldRelapse() ? GROWTH * lengthNanos : 0, SHORTEST.toNanos(), LONGEST.toNanos());
        }
        tried = false;
        beganAt = loop.nanoTime();
    }

    /** Whether the node has rested before, and has since held its groups for less than twice that rest, and a minute. */
    boolean wouldRelapse() {
        return lengthNanos > 0
                && loop.nanoTime() - beganAt
                        < 3 * lengthNanos + Duration.ofMinutes(1).toNanos();
    }

    /** Whether so much work would bring the node back to where it last gave groups away. */
    boolean wasTooMuch(double work) {
        return work > NEARLY * tooMuchWork;
    }

    /** The node has asked for a group back. */
    void noteTry() {
        tried = true;
    }

    /** Whether this part of it has passed. */
    boolean isOver(double part) {
        return loop.nanoTime() - beganAt >= (long) (part * lengthNanos);
    }
}
