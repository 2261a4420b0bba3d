package larkspur.verify.gather;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Iterator;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Works through items on a bounded number of virtual threads. The first failure stops them all, and is thrown. */
final class Parallel {
    interface Task<T> {
        void run(T item) throws IOException, InterruptedException;
    }

    private Parallel() {}

    static <T> void each(Collection<T> items, int threads, Task<T> task) throws IOException {
        Iterator<T> left = items.iterator();
        AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
        try (ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < Math.min(items.size(), threads); i++) {
                pool.execute(() -> {
                    try {
                        for (T item = next(left); item != null && failure.get() == null; item = next(left)) {
                            task.run(item);
                        }
                    } catch (Throwable e) {
                        failure.compareAndSet(null, e);
                    }
                });
            }
        }
        Throwable thrown = failure.get();
        if (thrown != null) {
            throw asThrown(thrown);
        }
    }

    /** Another thread's failure, for this one to throw. An unchecked one is thrown here. */
    static IOException asThrown(@Nullable Throwable failure) {
        return switch (failure) {
            case IOException e -> e;
            case UncheckedIOException e -> new IOException(String.valueOf(e.getCause()), e);
            case Error e -> throw e;
            case RuntimeException e -> throw e;
            case null, default -> new IOException("Interrupted", failure);
        };
    }

    private static <T> @Nullable T next(Iterator<T> items) {
        synchronized (items) {
            return items.hasNext() ? items.next() : null;
        }
    }
}
