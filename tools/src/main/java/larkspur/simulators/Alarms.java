package larkspur.simulators;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import larkspur.platform.Loop;

/** Timers that share one of the loop's for each millisecond: a heap of one for each call in flight is slow to keep. */
final class Alarms {
    private static final long SLOT_NANOS = 1_000_000;

    private final Loop loop;
    private final Map<Long, List<Runnable>> slots = new HashMap<>();

    Alarms(Loop loop) {
        this.loop = loop;
    }

    /** Runs the task in the millisecond after this time on the loop's clock, or now if it has come. */
    void at(long nanos, Runnable task) {
        long nowNanos = loop.nanoTime();
        if (nanos - nowNanos <= 0) {
            task.run();
            return;
        }
        slots.computeIfAbsent(Math.ceilDiv(nanos, SLOT_NANOS), slot -> open(slot, nowNanos))
                .add(task);
    }

    private List<Runnable> open(long slot, long nowNanos) {
        List<Runnable> tasks = new ArrayList<>();
        loop.schedule(Duration.ofNanos(slot * SLOT_NANOS - nowNanos), () -> {
            slots.remove(slot);
            tasks.forEach(Runnable::run);
        });
        return tasks;
    }
}
