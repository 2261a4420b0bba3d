package larkspur.verify.gather;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Iterator;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Works through items on a bounded number of virtual threads. The first failure stops them all, and is thrown. */
final class Parallel {
    interface Task<T> {
        void run(T item) throws IOException, InterruptedException;
    }

    private Parallel() {}

    static void times(int count, int threads, Task<Integer> task) throws IOException {
        each(IntStream.range(0, count).iterator(), Math.min(count, threads), task);
    }

    static <T> void each(Collection<T> items, int threads, Task<T> task) throws IOException {
        each(items.iterator(), Math.min(items.size(), threads), task);
    }

    static <T> void each(Iterator<T> items, int threads, Task<T> task) throws IOException {
        AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
        try (ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < threads; i++) {
                pool.execute(() -> {
                    try {
                        for (T item = next(items); item != null && failure.get() == null; item = next(items)) {
                            task.run(item);
                        }
                    } catch (Throwable e) {
                        failure.compareAndSet(null, e);
                    }
                });
            }
        }
        switch (failure.get()) {
            case null -> {}
            case IOException e -> throw e;
            case UncheckedIOException e -> throw e.getCause();
            case Error e -> throw e;
            case RuntimeException e -> throw e;
            case Throwable e -> throw new IOException("Interrupted", e);
        }
    }

    private static <T> @Nullable T next(Iterator<T> items) {
        synchronized (items) {
            return items.hasNext() ? items.next() : null;
        }
    }
}
