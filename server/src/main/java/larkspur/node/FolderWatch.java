package larkspur.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Notices that a running node's data folder has been emptied, moved or swapped. The node's open files would go on taking writes
 * that no later start finds, while its peers counted on them.
 */
final class FolderWatch {
    private static final Duration PERIOD = Duration.ofMillis(250);
    /** The node keeps the first open, so its file system gives no other file the same key. */
    private static final List<String> WATCHED = List.of("storage.lock", "log", "stores");

    private final Path dataDir;
    private final Map<Path, Object> keys = new HashMap<>();

    FolderWatch(Path dataDir) {
        this.dataDir = dataDir;
        noteKeys();
    }

    /** A node that has just joined has no stores yet. */
    private void noteKeys() {
        WATCHED.stream()
                .map(dataDir::resolve)
                .forEach(path -> keyOf(path).ifPresent(key -> keys.putIfAbsent(path, key)));
    }

    /** Calls the listener once, on a thread of its own, with a sentence. */
    void start(Consumer<String> listener) {
        Thread.ofPlatform().name("folder-watch").daemon().start(() -> {
            try {
                while (isIntact()) {
                    Thread.sleep(PERIOD);
                }
                listener.accept("The data folder " + dataDir + " was emptied, moved or replaced while this node ran");
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    boolean isIntact() {
        noteKeys();
        return keys.entrySet().stream().allMatch(entry -> keyOf(entry.getKey()).equals(Optional.of(entry.getValue())));
    }

    private static Optional<Object> keyOf(Path path) {
        try {
            return Optional.ofNullable(
                    Files.readAttributes(path, BasicFileAttributes.class).fileKey());
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
