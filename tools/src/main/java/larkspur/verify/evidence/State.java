package larkspur.verify.evidence;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import larkspur.load.v1.SeenOrder;

/**
 * All the sightings that show an order exactly alike. Two of them are enough to compare states in time, so the work
 * doesn't grow with the square of the reads.
 *
 * @param first the one answered first: the order had reached this state by then
 * @param last the one sent last: the order had not left it by then
 */
public record State(Sighting first, Sighting last) {
    static List<State> in(List<Sighting> sightings) {
        Map<SeenOrder, State> states = new LinkedHashMap<>();
        for (Sighting sighting : sightings) {
            states.merge(sighting.order(), new State(sighting, sighting), State::widen);
        }
        return List.copyOf(states.values());
    }

    public SeenOrder order() {
        return first.order();
    }

    private State widen(State other) {
        return new State(
                other.first.answeredMicros() < first.answeredMicros() ? other.first : first,
                other.last.sentMicros() > last.sentMicros() ? other.last : last);
    }
}
