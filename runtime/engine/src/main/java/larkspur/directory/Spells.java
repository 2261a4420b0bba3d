package larkspur.directory;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** For how long something has been true of each shard or node. A short break only sets the time back, since the readings are noisy. */
final class Spells {
    /** A second of a break undoes so many. */
    private static final int COST_OF_A_BREAK = 4;

    private final Duration longest;
    private final Map<Integer, Long> nanos = new HashMap<>();

    Spells(Duration longest) {
        this.longest = longest;
    }

    /** Returns the time so far, or zero during a break. */
    Duration note(int key, boolean holds, Duration elapsed) {
        long change = elapsed.toNanos() * (holds ? 1 : -COST_OF_A_BREAK);
        long total = Math.clamp(nanos.getOrDefault(key, 0L) + change, 0, longest.toNanos());
        nanos.put(key, total);
        return Duration.ofNanos(holds ? total : 0);
    }

    void end(int key) {
        nanos.remove(key);
    }
}
