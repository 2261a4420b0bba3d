package larkspur.archive;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import larkspur.platform.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes one kind of work on the vault off the loop. Failures are counted, and logged once a minute. */
final class ArchiveWorker {
    private static final Logger LOG = LoggerFactory.getLogger(Archive.class);
    private static final Duration QUIET = Duration.ofMinutes(1);

    interface Work<T> {
        T run() throws IOException;
    }

    private final Loop loop;
    private final Executor threads;
    private final String consequence;
    private long failures;
    private long complainedNanos;

    ArchiveWorker(Loop loop, Executor threads, String consequence) {
        this.loop = loop;
        this.threads = threads;
        this.consequence = consequence;
    }

    /** Calls back on the loop, with nothing if the work failed. */
    <T> void run(Work<T> work, Consumer<Optional<T>> then) {
        threads.execute(() -> {
            try {
                T result = work.run();
                loop.execute(() -> then.accept(Optional.of(result)));
            } catch (IOException | RuntimeException | LinkageError e) {
                loop.execute(() -> {
                    complain(e instanceof NoSuchFileException lost ? lost.getFile() + " is missing" : e.toString());
                    then.accept(Optional.empty());
                });
            }
        });
    }

    void complain(String cause) {
        if (failures++ == 0 || loop.nanoTime() - complainedNanos >= QUIET.toNanos()) {
            complainedNanos = loop.nanoTime();
            LOG.warn("{}: {} (failure {} since this node started)", consequence, cause, failures);
        }
    }

    long failures() {
        return failures;
    }
}
