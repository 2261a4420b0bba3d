package larkspur.engine.gate;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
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

    /** Beyond either part, for calls that are unlike those that have been in flight longest. */
    private static final double PART_FOR_OTHER_KINDS = 0.05;

    private static final double MOST = 0.75;
    private static final long LOOK_AGAIN_NANOS = 100_000_000;

    /** One call in flight. */
    static final class Place {
        private final Lane lane;
        private final Traits traits;

        private Place(Lane lane, Traits traits) {
            this.lane = lane;
            this.traits = traits;
        }
    }

    private final IntSupplier concurrency;
    private final SequencedSet<Place> taken = new LinkedHashSet<>();
    private final Likeness oldest = new Likeness(10 * LOOK_AGAIN_NANOS);
    private int troubled;
    private long lookAt;

    Room(IntSupplier concurrency) {
        this.concurrency = concurrency;
    }

    int inFlight() {
        return taken.size();
    }

    boolean admits(Lane lane, Traits traits, long now) {
        if (fits(lane, 0)) {
            return true;
        }
        if (now >= lookAt) {
            lookAt = now + LOOK_AGAIN_NANOS;
            oldest.clear();
            taken.stream().limit(Likeness.MOST_CALLS).forEach(place -> oldest.add(place.traits, now));
        }
        return fits(lane, PART_FOR_OTHER_KINDS) && oldest.explains(MOST, now) && !oldest.includes(traits);
    }

    /** Whether room has just run out, and is taken up by calls like this one. */
    boolean isFilledBy(Traits traits, long now) {
        return oldest.explains(MOST, now) && oldest.includes(traits);
    }

    Place take(Lane lane, Traits traits) {
        Place place = new Place(lane, traits);
        taken.add(place);
        troubled += lane.hasHadTrouble() ? 1 : 0;
        return place;
    }

    void free(Place place) {
        taken.remove(place);
        troubled -= place.lane.hasHadTrouble() ? 1 : 0;
    }

    private boolean fits(Lane lane, double extra) {
        int most = concurrency.getAsInt();
        return taken.size() < (lane == Lane.URGENT ? most : most * (PART_UNLESS_URGENT + extra))
                && (!lane.hasHadTrouble() || troubled < most * (PART_FOR_TROUBLED + extra));
    }
}
