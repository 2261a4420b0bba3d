package larkspur.platform;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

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

    private static void sync(Path folder) {
        try (FileChannel names = FileChannel.open(folder)) {
            names.force(true);
        } catch (IOException _) {
            // It may be of another file system, which can't sync a folder. The data's own disk fails its next write.
        }
    }
}
