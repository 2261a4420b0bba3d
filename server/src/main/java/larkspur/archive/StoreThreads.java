package larkspur.archive;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Threads for the work on one store. A dead mount keeps those that touch it, so each address needs its own. */
public interface StoreThreads extends Executor {
    /** Others of the same kind, which wait for nothing that these were given. */
    default StoreThreads fresh() {
        return this;
    }

    /** Its threads end when they are idle, so it needs no closing. They run each task through the runner. */
    static StoreThreads pool(String name, int count, Consumer<Runnable> runner) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                count,
                count,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(name, 0).daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        return new StoreThreads() {
            @Override
            public void execute(Runnable task) {
                pool.execute(() -> runner.accept(task));
            }

            @Override
            public StoreThreads fresh() {
                return StoreThreads.pool(name, count, runner);
            }
        };
    }
}
