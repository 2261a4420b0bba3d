package larkspur.engine.gate;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A simulated clock, in steps of a millisecond, and what is to happen within the next 100 s. */
final class Timeline {
    private static final int HORIZON_MILLIS = 100_000;

    private final List<List<Runnable>> wheel = Stream.<List<Runnable>>generate(List::of)
            .limit(HORIZON_MILLIS)
            .collect(ArrayList::new, List::add, List::addAll);
    private final RandomGenerator random;
    private int millis;

    Timeline(RandomGenerator random) {
        this.random = random;
    }

    int millis() {
        return millis;
    }

    int second() {
        return millis / 1000;
    }

    /** Starts far from zero and overflows, as {@link System#nanoTime} may. */
    long nanos() {
        return Long.MAX_VALUE - 7_000_000_000L + millis * 1_000_000L;
    }

    void after(double delayMillis, Runnable event) {
        int index = (millis + Math.clamp((long) delayMillis, 1, HORIZON_MILLIS - 1)) % HORIZON_MILLIS;
        if (wheel.get(index).isEmpty()) {
            wheel.set(index, new ArrayList<>());
        }
        wheel.get(index).add(event);
    }

    void step() {
        List<Runnable> due = wheel.set(++millis % HORIZON_MILLIS, List.of());
        // In a fixed order, the same node would win the provider's last token every time.
        Collections.shuffle(due, random);
        due.forEach(Runnable::run);
    }
}
