package larkspur.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import larkspur.platform.PrivateFiles;

/** What is done with a node's folder as a whole, before its stores are opened. */
public final class DataFolder {
    /** The entries that docs/cluster.md lists, and the drafts of the small files among them. */
    private static final String OWN_NAMES =
            "(layout|cluster|regions|welcome)(\\.new)?|map|storage\\.lock|log|log-damaged|log-spares|stores|rehearsal";

    private DataFolder() {}

    /** Whether it holds nothing of any replica. A start that was refused may have left other files. */
    public static boolean isEmpty(Path folder) {
        return !Files.isDirectory(folder.resolve("log")) && !Files.isDirectory(folder.resolve("stores"));
    }

    static void makePrivate(Path folder) throws IOException {
        PrivateFiles.restrictContents(folder, OWN_NAMES);
    }
}
