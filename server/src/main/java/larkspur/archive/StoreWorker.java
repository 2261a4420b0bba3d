package larkspur.archive;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import larkspur.platform.Loop;
import larkspur.platform.StorageFailure;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes one kind of work on an object store off the loop. Failures are counted, and logged once a minute. */
public final class StoreWorker {
    private static final Logger LOG = LoggerFactory.getLogger(StoreWorker.class);
    private static final Duration QUIET = Duration.ofMinutes(1);

    private static final Duration PATIENCE = Duration.ofSeconds(10);

    public interface Work<T> {
        T run() throws IOException;
    }

    public interface Task {
        void run() throws IOException;
    }

    private final Loop loop;
    private StoreThreads threads;
    /** For each piece of work that has not ended, what tells its caller that it has failed. */
    private final Map<Long, Runnable> open = new LinkedHashMap<>();

    private long lastNumber;

    private final String consequence;
    private long failures;
    private long complainedNanos;
    private long failedNanos;
    private String lastCause = "";
    private Supplier<Optional<StoreAddress>> promptStore = Optional::empty;
    private @Nullable RemountWatch remounts;

    public StoreWorker(Loop loop, StoreThreads threads, String consequence) {
        this.loop = loop;
        this.threads = threads;
        this.consequence = consequence;
    }

    /**
     * For a worker whose every piece of work is short. It complains of one that goes on, since a store that hangs reports no failure.
     *
     * @param store empty once nobody waits for it
     */
    public void expectPromptAnswers(Supplier<Optional<StoreAddress>> store, RemountWatch watch) {
        remounts = watch;
        promptStore = store;
    }

    /** It knows the work only by its number, since the caller's callback may hold a large file, which must go when the work ends. */
    private void watch(long work, Duration waited) {
        loop.schedule(
                PATIENCE,
                () -> promptStore.get().filter(_ -> open.containsKey(work)).ifPresent(store -> {
                    complain("%s has not answered for %d s".formatted(store, waited.toSeconds()));
                    Objects.requireNonNull(remounts)
                            .noteHang(
                                    store,
                                    waited,
                                    () -> open.containsKey(work)
                                            && promptStore.get().isPresent());
                    watch(work, waited.plus(PATIENCE));
                }));
    }

    /** Calls back on the loop, with nothing if the work failed. */
    public <T> void run(Work<T> work, Consumer<Optional<T>> then) {
        long number = ++lastNumber;
        open.put(number, () -> then.accept(Optional.empty()));
        promptStore.get().ifPresent(_ -> watch(number, PATIENCE));
        threads.execute(() -> {
            try {
                T result = work.run();
                loop.execute(() -> {
                    if (open.remove(number) != null) {
                        then.accept(Optional.of(result));
                    }
                });
            } catch (IOException | RuntimeException | LinkageError | StorageFailure e) {
                loop.execute(() -> {
                    if (open.remove(number) != null) {
                        complain(e instanceof NoSuchFileException lost ? lost.getFile() + " is missing" : e.toString());
                        then.accept(Optional.empty());
                    }
                });
            }
        });
    }

    /** Stops waiting for a store that may hang for good. Its work counts as failed, though it may still take effect there. */
    public void leaveStore() {
        threads = threads.fresh();
        open.values().forEach(loop::execute);
        open.clear();
    }

    /** Calls back on the loop, with whether the task succeeded. */
    public void attempt(Task task, Consumer<Boolean> then) {
        run(
                () -> {
                    task.run();
                    return true;
                },
                done -> then.accept(done.isPresent()));
    }

    /** The latest failure, unless it is over a minute old. */
    public Optional<String> recentTrouble() {
        return Optional.of(lastCause).filter(_ -> failures > 0 && loop.nanoTime() - failedNanos <= QUIET.toNanos());
    }

    public void complain(String cause) {
        lastCause = cause;
        failedNanos = loop.nanoTime();
        if (failures++ == 0 || loop.nanoTime() - complainedNanos >= QUIET.toNanos()) {
            complainedNanos = loop.nanoTime();
            LOG.warn("{}: {} (failure {} since this node started)", consequence, cause, failures);
        }
    }

    public long failures() {
        return failures;
    }
}
