package larkspur.engine.gate;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import larkspur.engine.gate.Gate.Lane;
import org.jspecify.annotations.Nullable;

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

    private final IntSupplier concurrency;
    private final Likeness oldest = new Likeness(10 * LOOK_AGAIN_NANOS);

    /** By place, with null for a free one. A call is only an index here, so its end touches no other call's memory. */
    private @Nullable Traits[] calls = {};

    /** By place: how many calls had been let in before that one. */
    private long[] serials = {};

    /** The places from {@link #inFlight} on are free, and the one that was freed last is used first. */
    private int[] free = {};

    private long everTaken;
    private int inFlight;
    private int troubled;
    private long lookAt;

    Room(IntSupplier concurrency) {
        this.concurrency = concurrency;
    }

    int inFlight() {
        return inFlight;
    }

    boolean admits(Lane lane, Traits traits, long now) {
        if (fits(lane, 0)) {
            return true;
        }
        if (now >= lookAt) {
            lookAt = now + LOOK_AGAIN_NANOS;
            oldest.clear();
            IntStream.range(0, calls.length)
                    .filter(place -> calls[place] != null)
                    .boxed()
                    .sorted(Comparator.comparingLong(place -> serials[place]))
                    .limit(Likeness.MOST_CALLS)
                    .forEach(place -> oldest.add(Objects.requireNonNull(calls[place]), now));
        }
        return fits(lane, PART_FOR_OTHER_KINDS) && oldest.explains(MOST, now) && !oldest.includes(traits);
    }

    /** Whether room has just run out, and is taken up by calls like this one. */
    boolean isFilledBy(Traits traits, long now) {
        return oldest.explains(MOST, now) && oldest.includes(traits);
    }

    /** Returns the call's place. */
    int take(Lane lane, Traits traits) {
        if (inFlight == calls.length) {
            int places = 2 * inFlight + 1;
            calls = Arrays.copyOf(calls, places);
            serials = Arrays.copyOf(serials, places);
            free = IntStream.range(0, places).toArray();
        }
        int place = free[inFlight++];
        calls[place] = traits;
        serials[place] = everTaken++;
        troubled += lane.hasHadTrouble() ? 1 : 0;
        return place;
    }

    void free(Lane lane, int place) {
        calls[place] = null;
        free[--inFlight] = place;
        troubled -= lane.hasHadTrouble() ? 1 : 0;
    }

    private boolean fits(Lane lane, double extra) {
        int most = concurrency.getAsInt();
        return inFlight < (lane == Lane.URGENT ? most : most * (PART_UNLESS_URGENT + extra))
                && (!lane.hasHadTrouble() || troubled < most * (PART_FOR_TROUBLED + extra));
    }
}
