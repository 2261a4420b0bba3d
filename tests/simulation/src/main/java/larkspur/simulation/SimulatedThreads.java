package larkspur.simulation;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import larkspur.archive.StoreThreads;
import larkspur.platform.Loop;

/** Runs work on an object store after a delay, and never while that store hangs. */
record SimulatedThreads(Loop loop, Supplier<Duration> delay, BooleanSupplier hangs) implements StoreThreads {
    @Override
    public void execute(Runnable task) {
        loop.schedule(delay.get(), () -> {
            if (hangs.getAsBoolean()) {
                execute(task);
            } else {
                task.run();
            }
        });
    }
}
