package larkspur.simulation;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import larkspur.archive.StoreThreads;
import larkspur.platform.Loop;

/** Runs work on an object store after a delay, and never while that store hangs, or once another is mounted in its place. */
record SimulatedThreads(Loop loop, Supplier<Duration> delay, BooleanSupplier hangs, IntSupplier mount)
        implements StoreThreads {
    @Override
    public void execute(Runnable task) {
        int given = mount.getAsInt();
        loop.schedule(delay.get(), () -> {
            if (given != mount.getAsInt()) {
                return;
            }
            if (hangs.getAsBoolean()) {
                execute(task);
            } else {
                task.run();
            }
        });
    }
}
