package larkspur.adapter;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Whether the database takes writes and the provider answers. Every node asks during an outage, so one check serves for a second. */
final class Health {
    private static final Duration FRESH = Duration.ofSeconds(1);

    /** Idle nodes ask all day, and a provider may limit the reads of a month. */
    private static final Duration FRESH_AT_THE_PROVIDER = Duration.ofMinutes(1);

    private final Backend backend;
    private final Database database;
    private long staleAtNanos = System.nanoTime();
    private long providerStaleAtNanos = System.nanoTime();
    private final AtomicBoolean suspect = new AtomicBoolean();
    private @Nullable Exception failure;

    Health(Backend backend, Database database) {
        this.database = database;
        this.backend = backend;
    }

    /** A request has met this failure. If it may be an outage, the next check asks the provider. */
    void note(ProviderFailure met) {
        if (met.kind() == ProviderFailure.Kind.UNAVAILABLE || met.kind() == ProviderFailure.Kind.THROTTLED) {
            suspect.set(true);
        }
    }

    private void checkProvider() throws ProviderFailure {
        if (suspect.getAndSet(false) || failure != null || System.nanoTime() - providerStaleAtNanos >= 0) {
            backend.checkHealth();
            providerStaleAtNanos = System.nanoTime() + FRESH_AT_THE_PROVIDER.toNanos();
        }
    }

    synchronized void check() throws ProviderFailure {
        if (System.nanoTime() - staleAtNanos >= 0) {
            try {
                database.checkHealth();
                checkProvider();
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
