package larkspur.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.platform.Loop;

/** Tries a store out. One that can't list or delete would take files, and never lose erased data. */
public final class StoreProbe {
    /** Each probe has a folder of its own, since a folder that one empties would vanish under the others. */
    public static final String FOLDER = "probe-";

    public static final Duration LONGEST_TRIAL = Duration.ofSeconds(20);

    private StoreProbe() {}

    /** Takes a trial's objection on the loop, and passes on one of its own if that comes too late. A mount that hangs never answers. */
    public static Consumer<Optional<String>> timed(Loop loop, Consumer<Optional<String>> then) {
        AtomicBoolean answered = new AtomicBoolean();
        Consumer<Optional<String>> once = objection -> {
            if (!answered.getAndSet(true)) {
                then.accept(objection);
            }
        };
        loop.schedule(
                LONGEST_TRIAL,
                () -> once.accept(Optional.of("it has not answered in %d s".formatted(LONGEST_TRIAL.toSeconds()))));
        return once;
    }

    /** Blocks, and throws if the place leads into any node's data folder, whether or not through links. It need not exist. */
    public static void requireOutsideDataFolders(StoreAddress address) throws IOException {
        Optional<Path> folder = dataFolderAround(address);
        if (folder.isPresent()) {
            throw new IOException(
                    "it must be outside the data folder %s, which is lost with its node".formatted(folder.get()));
        }
    }

    /** Blocks, for good on a mount that hangs. */
    public static Optional<Path> dataFolderAround(StoreAddress address) throws IOException {
        Path path = Path.of(address.place());
        return path.isAbsolute()
                ? Stream.iterate(path.toFile().getCanonicalFile().toPath(), Objects::nonNull, Path::getParent)
                        .filter(folder -> Files.exists(folder.resolve("storage.lock")))
                        .findFirst()
                : Optional.empty();
    }

    /** Blocks, and throws unless a file can be written, read, listed and deleted. */
    public static void check(ObjectStore store, long nonce) throws IOException {
        String folder = folderOf(nonce);
        String name = folder + "/file";
        byte[] bytes = {1};
        store.put(name, bytes);
        boolean found = Arrays.equals(bytes, store.read(name, 0, bytes.length))
                && store.list(folder).contains(name);
        store.delete(List.of(name));
        if (!found) {
            throw new IOException(store + " does not show a file that it has just taken");
        }
        if (store.list(folder).contains(name)) {
            throw new IOException(store + " keeps a file that it was told to delete");
        }
    }

    /** The same, and the store must also refuse to write a file that exists, when it is asked to. It clears what a probe of that nonce has left. */
    public static void checkForBackup(ObjectStore store, long nonce) throws IOException {
        String name = folderOf(nonce) + "/file";
        store.cancelUploads(folderOf(nonce));
        check(store, nonce);
        boolean once = store.putIfAbsent(name, new byte[] {1}) && !store.putIfAbsent(name, new byte[] {2});
        store.delete(List.of(name));
        if (!once) {
            throw new IOException(store + " ignores If-None-Match, so it would let one segment replace another");
        }
    }

    private static String folderOf(long nonce) {
        return FOLDER + HexFormat.of().toHexDigits(nonce);
    }
}
