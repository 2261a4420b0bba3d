package larkspur.adapter.stripe;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import larkspur.adapter.ProviderFailure;
import org.jspecify.annotations.Nullable;

/** Work that each caller needs to have begun after it asked. One run serves all who asked during the run before it. */
final class SharedRun {
    interface Work {
        void run() throws ProviderFailure;
    }

    private final Work work;
    private boolean running;
    private @Nullable CompletableFuture<Boolean> next;

    SharedRun(Work work) {
        this.work = work;
    }

    /** Returns false if the run has not ended in time. It then goes on without this caller. */
    boolean await(Duration patience) throws ProviderFailure {
        try {
            return join().get(patience.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
            return false;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case ProviderFailure failure -> throw failure;
                case RuntimeException failure -> throw failure;
                case null, default -> throw new IllegalStateException(e);
            }
        }
    }

    private synchronized CompletableFuture<Boolean> join() {
        if (next == null) {
            next = new CompletableFuture<>();
        }
        if (!running) {
            running = true;
            Thread.startVirtualThread(this::runWhileWanted);
        }
        return next;
    }

    private void runWhileWanted() {
        for (CompletableFuture<Boolean> wanted = take(); wanted != null; wanted = take()) {
            try {
                work.run();
                wanted.complete(true);
            } catch (Throwable failure) {
                wanted.completeExceptionally(failure);
            }
        }
    }

    private synchronized @Nullable CompletableFuture<Boolean> take() {
        CompletableFuture<Boolean> wanted = next;
        next = null;
        running = wanted != null;
        return wanted;
    }
}
