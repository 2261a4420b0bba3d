package larkspur.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import larkspur.storage.FileDisk;

/**
 * A data folder of release 0.2.0 or earlier. Those releases left no record of which log and stores are the latest, so an old copy under a
 * mount point looks exactly like the folder of a node that stopped earlier. Only an operator can tell, so no node opens one unconfirmed.
 */
public final class FirstReleaseFolder {
    /** It lies inside each part, so that a confirmation of the mounted disks does not cover what lies under their mount points. */
    private static final String CONFIRMED = "migration-confirmed";

    /** The log or the stores, and when their newest file was written. */
    public record Part(Path path, Instant lastWritten) {}

    private FirstReleaseFolder() {}

    /** The parts of this folder that an operator has yet to confirm. A later release's folder has none. */
    public static List<Part> unconfirmedParts(Path folder) {
        if (!DataFolder.awaitsFirstLogId(folder)) {
            return List.of();
        }
        return Stream.of("log", "stores")
                .map(folder::resolve)
                .filter(part -> Files.isDirectory(part) && Files.notExists(part.resolve(CONFIRMED)))
                .flatMap(part -> lastWritten(part).map(time -> new Part(part, time)).stream())
                .toList();
    }

    public static void confirm(Part part) throws IOException {
        FileDisk.replace(part.path().resolve(CONFIRMED), new byte[0]);
    }

    static void requireConfirmed(Path folder) {
        if (!unconfirmedParts(folder).isEmpty()) {
            throw new WrongFolder(
                    ("Release 0.2.0 or earlier wrote %s, and its files can't show whether they are the latest."
                                    + " Mount any disks below it, and run `larkspur migrate --data-dir %1$s`")
                            .formatted(folder));
        }
    }

    private static Optional<Instant> lastWritten(Path entry) {
        // The root of a mount may hold folders that the node's user can't list.
        String[] names = entry.toFile().list();
        return names == null
                ? Optional.of(entry)
                        .filter(Files::isRegularFile)
                        .map(file -> Instant.ofEpochMilli(file.toFile().lastModified()))
                : Stream.of(names)
                        .filter(name -> !name.startsWith("."))
                        .flatMap(name -> lastWritten(entry.resolve(name)).stream())
                        .max(Instant::compareTo);
    }
}
