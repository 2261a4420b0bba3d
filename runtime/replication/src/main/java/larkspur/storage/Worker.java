package larkspur.storage;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import larkspur.platform.Loop;

/** Does slow work off the loop, one piece at a time and in order. Whatever the work throws is thrown on the loop. */
public final class Worker {
    private final Executor loop;
    private final Executor thread;
    private volatile boolean failed;

    /** The executor must run its tasks one after another. */
    public Worker(Loop loop, Executor thread) {
        this((Executor) loop::execute, thread);
    }

    /** Does the work within the call, where there is no loop to hold up. */
    Worker() {
        this((Executor) Runnable::run, Runnable::run);
    }

    private Worker(Executor loop, Executor thread) {
        this.loop = loop;
        this.thread = thread;
    }

    /** Passes the work's result on, on the loop. */
    public <T> void call(Supplier<T> work, Consumer<T> then) {
        thread.execute(() -> {
            // Later work may rely on what the failed piece should have done.
            if (failed) {
                return;
            }
            try {
                T result = work.get();
                loop.execute(() -> then.accept(result));
            } catch (RuntimeException | Error failure) {
                failed = true;
                loop.execute(() -> {
                    throw failure;
                });
            }
        });
    }

    public void run(Runnable work, Runnable then) {
        call(
                () -> {
                    work.run();
                    return then;
                },
                Runnable::run);
    }
}
