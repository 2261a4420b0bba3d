package larkspur.engine.gate;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.IntSupplier;
import larkspur.engine.gate.Gate.Lane;

/**
 * Limits the calls in flight to what the connections carry. A call that waited for one would spend its time-out there, and its wait
 * would pass for the provider's silence.
 */
final class Room {
    /** Leaves room for undos and captures when forward calls hang. */
    private static final double PART_UNLESS_URGENT = 0.9;

    /** Leaves room for healthy orders when the calls of those that have had trouble hang. */
    private static final double PART_FOR_TROUBLED = 0.4;

    /** Once calls other than those of new orders hold this, they leave the rest to new orders and to operations that hold little. */
    private static final double PART_UNLESS_NEW = 0.6;

    /** Two more operations whose calls hang still leave some room. */
    private static final double LITTLE_PART = 0.1;

    /** Beyond either part, for calls that are unlike those that have been in flight longest. */
    private static final double PART_FOR_OTHER_KINDS = 0.05;

    /** Less than any part that can fill up. A healthy provider's calls stay under it, and so cost only a count. */
    private static final double PART_UNLISTED = 0.3;

    private static final double MOST = 0.75;
    private static final long LOOK_AGAIN_NANOS = 100_000_000;

    /** One operation's calls in flight, other than the first attempts of new orders. */
    static final class Holder {
        private int calls;
    }

    private final IntSupplier concurrency;
    private final Likeness oldest = new Likeness(10 * LOOK_AGAIN_NANOS);

    /** The calls in flight that found the room over its unlisted part, oldest first. */
    private final Set<Traits> listed = new LinkedHashSet<>();

    private long askedAt = -1;
    private int most;
    private int inFlight;
    private int troubled;
    private int notNew;
    private long lookAt;

    Room(IntSupplier concurrency) {
        this.concurrency = concurrency;
    }

    int inFlight() {
        return inFlight;
    }

    boolean admits(Holder holder, Lane lane, Traits traits, long now) {
        if (now != askedAt) {
            askedAt = now;
            most = concurrency.getAsInt();
        }
        if (lane != Lane.FIRST && notNew >= most * PART_UNLESS_NEW && holder.calls >= most * LITTLE_PART) {
            return false;
        }
        if (fits(lane, 0)) {
            return true;
        }
        if (now >= lookAt) {
            lookAt = now + LOOK_AGAIN_NANOS;
            oldest.clear();
            listed.stream().limit(Likeness.MOST_CALLS).forEach(call -> oldest.add(call, now));
        }
        return fits(lane, PART_FOR_OTHER_KINDS) && oldest.explains(MOST, now) && !oldest.includes(traits);
    }

    /** Whether room has just run out, and is taken up by calls like this one. */
    boolean isFilledBy(Traits traits, long now) {
        return oldest.explains(MOST, now) && oldest.includes(traits);
    }

    /** Each call must be an object of its own. Returns whether it was listed. */
    boolean take(Holder holder, Lane lane, Traits call) {
        count(holder, lane, 1);
        return inFlight > most * PART_UNLISTED && listed.add(call);
    }

    void free(Holder holder, Lane lane, Traits call, boolean wasListed) {
        count(holder, lane, -1);
        if (wasListed) {
            listed.remove(call);
        }
    }

    private void count(Holder holder, Lane lane, int change) {
        inFlight += change;
        troubled += lane.hasHadTrouble() ? change : 0;
        if (lane != Lane.FIRST) {
            notNew += change;
            holder.calls += change;
        }
    }

    private boolean fits(Lane lane, double extra) {
        return inFlight < (lane == Lane.URGENT ? most : most * (PART_UNLESS_URGENT + extra))
                && (!lane.hasHadTrouble() || troubled < most * (PART_FOR_TROUBLED + extra));
    }
}
