package larkspur.api;

import java.time.Duration;
import larkspur.platform.Loop;

/** Gives a load balancer the time to see that a node is stopping, by health checks that fail while the node still serves. */
final class Departure {
    /** By default HAProxy gives a server up after three failed checks, 2 s apart. */
    private static final Duration NOTICE = Duration.ofMillis(6200);

    /** A balancer that checks less often could not react within the notice. */
    private static final Duration LONGEST_CHECK_PERIOD = Duration.ofSeconds(6);

    private final Loop loop;
    private long checkedAt;
    private boolean begun;

    Departure(Loop loop) {
        this.loop = loop;
        this.checkedAt = loop.nanoTime() - LONGEST_CHECK_PERIOD.toNanos();
    }

    /** Fails all later health checks. Returns for how long the port should stay open, which is zero if nobody checks. */
    Duration begin() {
        begun = true;
        return loop.nanoTime() - checkedAt < LONGEST_CHECK_PERIOD.toNanos() ? NOTICE : Duration.ZERO;
    }

    void noteCheck() {
        checkedAt = loop.nanoTime();
    }

    void failIfBegun() {
        if (begun) {
            throw Problem.unavailable("This node is stopping.");
        }
    }
}
