package larkspur.verify.gather;

import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** What must be added to one clock to give another, as it was measured over time. Any thread may call it. */
final class Offsets {
    /** The offset was at least the one, and at most the other. */
    record Bounds(long least, long most) {
        static final Bounds ZERO = new Bounds(0, 0);

        long middle() {
            return least + error();
        }

        long error() {
            return Math.ceilDiv(most - least, 2);
        }

        Bounds minus(Bounds other) {
            return new Bounds(least - other.most, most - other.least);
        }

        Bounds or(Bounds other) {
            return new Bounds(Math.min(least, other.least), Math.max(most, other.most));
        }
    }

    private final NavigableMap<Long, Bounds> byTime = new ConcurrentSkipListMap<>();

    void add(long atMicros, Bounds bounds) {
        byTime.put(atMicros, bounds);
    }

    boolean isEmpty() {
        return byTime.isEmpty();
    }

    /** Between two measurements it may have been either. With none, the clocks are taken to agree. */
    Bounds at(long micros) {
        Map.Entry<Long, Bounds> before = byTime.floorEntry(micros);
        Map.Entry<Long, Bounds> after = byTime.ceilingEntry(micros);
        if (before == null) {
            return after == null ? Bounds.ZERO : after.getValue();
        }
        return after == null ? before.getValue() : before.getValue().or(after.getValue());
    }
}
