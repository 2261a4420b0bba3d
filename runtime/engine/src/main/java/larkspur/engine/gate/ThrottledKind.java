package larkspur.engine.gate;

import org.jspecify.annotations.Nullable;

/**
 * The kind of call that an operation throttles while it serves the others, as a limit on one item does. Those calls have a rate of
 * their own besides the provider's, and their 429s lower only that. A wrong guess ends with the first 429 of another kind.
 */
final class ThrottledKind {
    private static final long LASTS_NANOS = 10_000_000_000L;

    /** Time for a call of another kind to be answered. Without one there is no telling a kind's limit from the provider's. */
    private static final long BENEFIT_NANOS = 2_000_000_000L;

    /**
     * In a sale most calls share an item, so a full provider's 429s can all be alike by chance. It turns down about a fifth of every kind,
     * and lets so many others through in a row only once in a thousand times.
     */
    private static final int OTHERS_TO_BE_SURE = 32;

    private final Likeness throttled = new Likeness(LASTS_NANOS);
    private @Nullable Rate own;

    /** The 429s began at an open gate, and have all been of one kind. Otherwise it takes a long run to show that. */
    private boolean alikeFromTheStart;

    private boolean alikeAndUnserved;
    private int run;
    private int othersServedInRun;
    private long beganAt;
    private long othersServedAt = -LASTS_NANOS;

    /** The rate that the call must keep to besides the provider's, if any. */
    @Nullable
    Rate rateOf(Traits traits, long now) {
        if (own != null && throttled.size(now) == 0) {
            own = null;
        }
        return own != null && throttled.includes(traits) ? own : null;
    }

    /** A kind that is never served stands aside even with no rate of its own, so that another can show the limit to be that kind's. */
    boolean includes(Traits traits, long now) {
        return run > 0 && throttled.size(now) > 0 && (own != null || alikeAndUnserved) && throttled.includes(traits);
    }

    void answered(Traits traits, long now) {
        if (run == 0 || throttled.size(now) == 0) {
            return;
        }
        if (throttled.includes(traits)) {
            alikeAndUnserved = false;
        } else {
            othersServedAt = now;
            othersServedInRun = Math.min(othersServedInRun + 1, OTHERS_TO_BE_SURE);
        }
    }

    /** Returns the kind's rate if this 429 speaks of that, and null if it speaks of the whole. */
    @Nullable
    Rate throttled(Traits traits, Rate whole, long now) {
        if (throttled.size(now) == 0) {
            alikeFromTheStart = whole.isOpen(now);
            alikeAndUnserved = true;
            run = 0;
            othersServedInRun = 0;
            beganAt = now;
            own = null;
        }
        throttled.add(traits, now);
        if (throttled.explains(1, now)) {
            run = Math.min(run + 1, Likeness.MOST_CALLS);
        } else {
            alikeFromTheStart = false;
            alikeAndUnserved = false;
            run = 0;
            othersServedInRun = 0;
            othersServedAt = -LASTS_NANOS;
        }
        boolean servesOthers = now - othersServedAt < LASTS_NANOS;
        if (!(alikeFromTheStart
                ? servesOthers || now - beganAt < BENEFIT_NANOS
                : servesOthers && run == Likeness.MOST_CALLS && othersServedInRun == OTHERS_TO_BE_SURE)) {
            own = null;
            return null;
        }
        if (own == null) {
            own = whole.copy();
        }
        return own;
    }
}
