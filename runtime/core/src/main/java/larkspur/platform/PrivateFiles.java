package larkspur.platform;

import static java.nio.file.attribute.PosixFilePermission.OWNER_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Closes existing files to other users of the machine. New files are private by the process's umask, but an earlier release or
 * a restore from a backup may have left files readable.
 */
public final class PrivateFiles {
    private static final Set<PosixFilePermission> OWNER = Set.of(OWNER_READ, OWNER_WRITE, OWNER_EXECUTE);
    /** Marks a folder that all users share. */
    private static final int STICKY_BIT = 1 << 9;

    private PrivateFiles() {}

    /**
     * Closes the entries of a folder that Larkspur wrote, with all that is in them. The folder itself is closed only if it holds
     * nothing else and is not meant for sharing, because a user may have named one that others need, such as {@code /tmp}.
     *
     * @param ownNames a regular expression for the names of those entries
     */
    public static void restrictContents(Path folder, String ownNames) throws IOException {
        List<Path> entries = entriesOf(folder);
        List<Path> own = entries.stream()
                .filter(entry -> entry.getFileName().toString().matches(ownNames))
                .toList();
        if (own.size() == entries.size() && Files.isDirectory(folder) && !isSticky(folder)) {
            restrict(folder);
        }
        for (Path entry : own) {
            restrictTree(entry);
        }
    }

    /** Closes one file or folder. Nothing in a closed folder can be reached, whatever its own mode. */
    public static void restrict(Path path) throws IOException {
        try {
            Set<PosixFilePermission> mode = Files.getPosixFilePermissions(path);
            if (mode.retainAll(OWNER)) {
                Files.setPosixFilePermissions(path, mode);
            }
        } catch (FileSystemException _) {
            // The file has been deleted meanwhile, or it is another user's, as a mount point often is.
        }
    }

    private static boolean isSticky(Path folder) throws IOException {
        return ((int) Files.getAttribute(folder, "unix:mode") & STICKY_BIT) != 0;
    }

    /** A link is left alone, because it may lead to something that is not Larkspur's, as a log's link to /dev/null does. */
    private static void restrictTree(Path path) throws IOException {
        if (!Files.isSymbolicLink(path)) {
            restrict(path);
            // Listing a plain file would open and close it, which drops any lock that this process has on it.
            for (Path entry : Files.isDirectory(path) ? entriesOf(path) : List.<Path>of()) {
                restrictTree(entry);
            }
        }
    }

    private static List<Path> entriesOf(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.toList();
        } catch (FileSystemException _) {
            // It is a plain file, or a folder that is missing or unreadable. Whoever needs that will say so.
            return List.of();
        }
    }
}
