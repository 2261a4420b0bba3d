package larkspur.simulators;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The calls that have been let in, and whose lines are not yet written. Lists, look-ups and faults must see them all the same. */
final class OpenCalls {
    private final Map<String, List<Arrival>> byOrder = new HashMap<>();

    void add(Arrival arrival) {
        byOrder.computeIfAbsent(arrival.request().contents().order(), _ -> new ArrayList<>(1))
                .add(arrival);
    }

    void remove(Arrival arrival) {
        byOrder.computeIfPresent(arrival.request().contents().order(), (_, open) -> {
            open.removeIf(other -> other.number() == arrival.number());
            return open.isEmpty() ? null : open;
        });
    }

    Stream<Request> of(String order) {
        return byOrder.getOrDefault(order, List.of()).stream().map(Arrival::request);
    }

    Stream<Arrival> from(String caller) {
        return byOrder.values().stream().flatMap(List::stream).filter(arrival -> {
            Stamp stamp = arrival.request().stamp();
            return stamp != null && stamp.caller().equals(caller);
        });
    }
}
