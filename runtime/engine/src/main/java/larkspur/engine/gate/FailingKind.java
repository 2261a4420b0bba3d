package larkspur.engine.gate;

/** The kind of call that an operation keeps failing, if the failures have something in common and no such call is answered. */
final class FailingKind {
    private static final int LEAST_FAILURES = 8;

    /** Leaves room for stray failures of other calls. */
    private static final double MOST = 0.75;

    /** Longer than the gap between an operation's probes. */
    private final Likeness failures = new Likeness(10_000_000_000L);

    void failed(Traits traits, long now) {
        failures.add(traits, now);
    }

    void answered(Traits traits, long now) {
        if (includes(traits, now)) {
            failures.clear();
        }
    }

    boolean includes(Traits traits, long now) {
        return isKnown(MOST, now) && failures.includes(traits);
    }

    /** Whether the call is unlike every one that has failed, so that their failures say nothing of it. */
    boolean spares(Traits traits, long now) {
        return isKnown(1, now) && traits.hashes().length > 0 && !failures.includes(traits);
    }

    private boolean isKnown(double part, long now) {
        return failures.size(now) >= LEAST_FAILURES && failures.explains(part, now);
    }
}
