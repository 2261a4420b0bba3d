package larkspur.adapter;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Whether the database takes writes and the provider answers. Every node asks during an outage, so one check serves for a second. */
final class Health {
    private static final Duration FRESH = Duration.ofSeconds(1);

    private final Backend backend;
    private final Database database;
    private long staleAtNanos = System.nanoTime();
    private @Nullable Exception failure;

    Health(Backend backend, Database database) {
        this.database = database;
        this.backend = backend;
    }

    synchronized void check() throws ProviderFailure {
        if (System.nanoTime() - staleAtNanos >= 0) {
            try {
                database.checkHealth();
                backend.checkHealth();
                failure = null;
            } catch (ProviderFailure | Database.Failure e) {
                failure = e;
            }
            staleAtNanos = System.nanoTime() + FRESH.toNanos();
        }
        if (failure instanceof ProviderFailure ofProvider) {
            throw ofProvider;
        }
        if (failure instanceof Database.Failure ofDatabase) {
            throw ofDatabase;
        }
    }
}
