package larkspur.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A temporary folder for child processes to work in. Closing it kills them all and removes it. A signal interrupts the
 * thread that opened it and waits for that thread to close it, so that nothing can be started after the clean-up.
 */
final class Scratch implements AutoCloseable {
    private static final Duration LONGEST_CLEAN_UP = Duration.ofSeconds(60);

    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
    private final Path dir;
    private volatile boolean signalled;
    private boolean kept;

    /** A command's work, which gives its exit code. */
    interface Use {
        int run(Scratch scratch) throws IOException, InterruptedException;
    }

    static int within(String prefix, Use use) throws IOException, InterruptedException {
        try (var scratch = new Scratch(prefix)) {
            try {
                return use.run(scratch);
            } catch (IOException | InterruptedException | RuntimeException e) {
                if (scratch.signalled) {
                    scratch.kept = false;
                    throw new Failure("interrupted; everything is stopped and removed", e);
                }
                throw e;
            }
        }
    }

    private Scratch(String prefix) throws IOException {
        Thread owner = Thread.currentThread();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            signalled = true;
            owner.interrupt();
            closed.completeOnTimeout(false, LONGEST_CLEAN_UP.toSeconds(), TimeUnit.SECONDS)
                    .join();
        }));
        try {
            dir = Files.createTempDirectory(prefix);
        } catch (IOException e) {
            closed.complete(true);
            throw e;
        }
    }

    Path dir() {
        return dir;
    }

    /** Whether the folder outlasts the command, as evidence. */
    void keep(boolean keep) {
        kept = keep;
    }

    @Override
    public void close() throws IOException {
        try {
            List<ProcessHandle> children = ProcessHandle.current().children().toList();
            children.forEach(ProcessHandle::destroyForcibly);
            children.forEach(child -> child.onExit().join());
            if (!kept) {
                Disks.delete(dir);
            }
        } finally {
            closed.complete(true);
        }
    }
}
