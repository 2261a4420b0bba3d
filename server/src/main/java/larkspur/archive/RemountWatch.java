package larkspur.archive;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import larkspur.platform.Loop;

/** Finds out that a store which hangs has been replaced at the same address. Calls on the dead mount never return, so only a new one can tell. */
public final class RemountWatch {
    /** Each look that hangs keeps a thread for good, so they get rarer, down to one in this time. */
    private static final Duration LONGEST_REST = Duration.ofMinutes(5);

    private final Loop loop;
    private final StoreThreads threads;
    private final Function<StoreAddress, ObjectStore> open;
    private final Runnable startOver;

    /** It doubles with each new start, so that the work on a store that is only slow gets done in the end. */
    private Duration patience = Duration.ofSeconds(20);

    private long lookedNanos;

    public RemountWatch(Loop loop, StoreThreads threads, Function<StoreAddress, ObjectStore> open, Runnable startOver) {
        this.loop = loop;
        this.threads = threads;
        this.open = open;
        this.startOver = startOver;
        this.lookedNanos = loop.nanoTime();
    }

    void noteHang(StoreAddress store, Duration waited, BooleanSupplier stillHangs) {
        long rest = Math.min(waited.toNanos() / 4, LONGEST_REST.toNanos());
        if (waited.compareTo(patience) < 0 || loop.nanoTime() - lookedNanos < rest) {
            return;
        }
        lookedNanos = loop.nanoTime();
        new StoreWorker(loop, threads.fresh(), "A store that has hung is still away")
                .run(() -> open.apply(store).children(""), answer -> {
                    if (answer.isPresent() && stillHangs.getAsBoolean()) {
                        patience = patience.multipliedBy(2);
                        startOver.run();
                    }
                });
    }
}
