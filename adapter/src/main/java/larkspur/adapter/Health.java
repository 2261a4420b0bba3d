package larkspur.adapter;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Whether the provider answers. Every node asks during an outage, and providers limit their reads, so one read serves for a second. */
final class Health {
    private static final Duration FRESH = Duration.ofSeconds(1);

    private final Backend backend;
    private long staleAtNanos = System.nanoTime();
    private @Nullable ProviderFailure failure;

    Health(Backend backend) {
        this.backend = backend;
    }

    synchronized void check() throws ProviderFailure {
        if (System.nanoTime() - staleAtNanos >= 0) {
            try {
                backend.checkHealth();
                failure = null;
            } catch (ProviderFailure e) {
                failure = e;
            }
            staleAtNanos = System.nanoTime() + FRESH.toNanos();
        }
        if (failure != null) {
            throw failure;
        }
    }
}
