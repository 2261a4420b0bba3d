package larkspur.storage;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import larkspur.platform.Disk;

/**
 * The sealed files of replicas that were given to other nodes while this one was away. It is likely to be given those shards again, and
 * then need not fetch these files. Nothing relies on them, so they may be deleted at any time. All methods block.
 */
public final class SpareFiles {
    /** Beside the stores, since a link can't leave their disk. */
    static final String FOLDER = StoreFolder.STORES + "/spare";

    private SpareFiles() {}

    static void takeFrom(Disk disk, String rows) {
        Set<String> kept = new HashSet<>(disk.list(FOLDER));
        List<String> names = disk.list(rows).stream()
                .filter(name -> SealedName.is(name) && !kept.contains(name))
                .toList();
        try {
            disk.linkAll(rows, FOLDER, names);
        } catch (DiskFull _) {
            deleteAll(disk);
        }
    }

    public static void deleteAll(Disk disk) {
        disk.delete(FOLDER);
    }
}
