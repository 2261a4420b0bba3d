package larkspur.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.NoSuchFileException;

/**
 * Records in the archive which cluster each id belongs to. Several clusters may share a store, and a cluster whose shard 0 is restored
 * without its label draws a new id, so nothing else tells its earlier ids from those of others. The methods block.
 */
final class Owners {
    private Owners() {}

    static void record(ObjectStore store, String id, String lineage) throws IOException {
        if (!isOwner(store, id, lineage)) {
            store.put(
                    pathOf(id, lineage),
                    "This file tells a restored cluster that this folder is its own.\n".getBytes(UTF_8));
        }
    }

    /** For an archive that is in use, and that an earlier release began or that has lost the file. Call it again and again. */
    static void recordIfWritable(ObjectStore store, String id, String lineage) {
        try {
            record(store, id, lineage);
        } catch (IOException _) {
            // An archive that is full must still be searched and swept. Its other writes report the failure.
        }
    }

    static boolean isOwner(ObjectStore store, String id, String lineage) throws IOException {
        try {
            var _ = store.read(pathOf(id, lineage), 0, 1);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    private static String pathOf(String id, String lineage) {
        return id + "/owner-" + lineage;
    }
}
