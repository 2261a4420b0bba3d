package larkspur.platform;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Set;

/** The folders that a user names for Larkspur's data. */
public final class Folders {
    private Folders() {}

    /** Makes it if it is missing. Its name and those above it then outlive a loss of power, whoever made them. */
    public static void makeDurable(Path folder) throws IOException {
        Files.createDirectories(folder);
        for (Path above = folder.toRealPath().getParent(); above != null; above = above.getParent()) {
            if (Files.isReadable(above) && Files.isWritable(above)) {
                sync(above);
            }
        }
    }

    /** The same for all that is in it, which may have just been copied there. It follows links, since a node's log may be one. */
    public static void makeDurableWithContents(Path folder, Path... leftOut) throws IOException {
        makeDurable(folder);
        Files.walkFileTree(folder, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) throws IOException {
                return List.of(leftOut).contains(path) ? FileVisitResult.SKIP_SUBTREE : visitFile(path, attributes);
            }

            @Override
            public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) throws IOException {
                if (!attributes.isOther()) {
                    try {
                        force(path);
                    } catch (IOException e) {
                        return visitFileFailed(path, e);
                    }
                }
                return FileVisitResult.CONTINUE;
            }

            // Nothing rests on what is gone or is closed to this user, such as lost+found. A link back has been
            // visited.
            @Override
            public FileVisitResult visitFileFailed(Path path, IOException e) throws IOException {
                if (e instanceof NoSuchFileException
                        || e instanceof AccessDeniedException
                        || e instanceof FileSystemLoopException) {
                    return FileVisitResult.CONTINUE;
                }
                throw new IOException("Could not sync " + path + ": " + e.getMessage(), e);
            }
        });
    }

    private static void force(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static void sync(Path folder) {
        try {
            force(folder);
        } catch (IOException _) {
            // It may be of another file system, which can't sync a folder. The data's own disk fails its next write.
        }
    }
}
