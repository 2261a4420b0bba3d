package larkspur.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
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

    Scratch(String prefix) throws IOException {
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

    boolean signalled() {
        return signalled;
    }

    @Override
    public void close() throws IOException {
        try {
            List<ProcessHandle> children = ProcessHandle.current().children().toList();
            children.forEach(ProcessHandle::destroyForcibly);
            children.forEach(child -> child.onExit().join());
            try (var paths = Files.walk(dir)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        } finally {
            closed.complete(true);
        }
    }
}
