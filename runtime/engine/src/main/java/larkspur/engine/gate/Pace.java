package larkspur.engine.gate;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which {@link Rate} one operation keeps to. A 429 does not say whether the limit is the provider's or the operation's. So the
 * operations that meet 429s share one rate, and each of the others has its own, which grows with its traffic.
 */
final class Pace {
    /** An operation leaves the shared rate once so long a run without a 429 is this unlikely. A wrong guess lasts until its next 429. */
    private static final double UNLIKELY = 0.02;

    /** At a high rate few calls are throttled, and by some providers only at the end of each second. */
    private static final long NANOS_TO_LEAVE = 3_000_000_000L;

    private final Rate shared;
    private final List<Pace> all;
    private final ThrottledPart part = new ThrottledPart();
    private @Nullable Rate own;
    private long joinedAt = -1;

    /** The chance that all its calls since the last 429 would have passed the limit that the others meet. */
    private double chance = 1;

    /** @param all those of the provider's operations */
    Pace(Rate shared, List<Pace> all) {
        this.all = all;
        this.shared = shared;
    }

    Rate rate(long now) {
        if (own == null && shared.wasOpenAfter(joinedAt, now)) {
            own = shared.branch(Double.POSITIVE_INFINITY, now);
        } else if (own == null && (isSpared() || meetsOnlyStrays(now))) {
            own = shared.branch(shared.limit(now), now);
        }
        if (own != null && shared.wasThrottledAfter(now - NANOS_TO_LEAVE)) {
            // The limit may be the whole provider's, so a backlog must not hit it all at once.
            own.limitGrowth(part.servedPerSecond(now), now);
        }
        return own == null ? shared : own;
    }

    boolean isShared() {
        return own == null;
    }

    /** The operation has met a 429, or is to start slowly after an outage. Returns the shared rate, for the caller to lower. */
    Rate join(long now) {
        if (own != null) {
            shared.absorb(own, now);
            own = null;
        }
        joinedAt = now;
        chance = 1;
        return shared;
    }

    /** Returns the rate that the caller is to lower, or null if the 429 is a stray. */
    @Nullable
    Rate throttled(long now) {
        part.throttled(now);
        return meetsOnlyStrays(now) ? null : join(now);
    }

    /** A node with a call or two a second has too few to compare. */
    private boolean meetsOnlyStrays(long now) {
        return !shared.restartsSparse() && all.stream().anyMatch(other -> other.part.isLimitedApartFrom(part, now));
    }

    void answered(long now) {
        part.answered(now);
        if (own == null && chance >= UNLIKELY) {
            chance *= 1 - shared.throttledPart();
        }
    }

    private boolean isSpared() {
        return chance < UNLIKELY && shared.wasThrottledAfter(joinedAt + NANOS_TO_LEAVE);
    }
}
