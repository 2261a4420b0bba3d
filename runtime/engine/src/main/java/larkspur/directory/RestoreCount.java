package larkspur.directory;

import java.util.List;
import larkspur.platform.Disk;

/**
 * How often an operator has marked the cluster's folders as restored. Each group closes once for each rise of this count.
 *
 * <p>The folders of one backup have the same count, so their marks all raise it to the same number. Nodes pass the highest count on
 * with every message of the directory and of a start gate, so one marked folder is enough. The count is stored as the name of a file.
 */
public final class RestoreCount {
    private static final String MARKS = "restored";
    private static final String COUNTS = "restores";

    private final Disk disk;
    private final boolean wasMarked;
    private boolean hasRisen;
    private int count;

    RestoreCount(Disk disk) {
        this.disk = disk;
        this.count = stored(disk, COUNTS);
        this.hasRisen = FolderFlag.restoring(disk).isSet();
        raiseTo(stored(disk, MARKS));
        this.wasMarked = !disk.list(MARKS).isEmpty();
        if (wasMarked) {
            disk.delete(MARKS);
        }
    }

    /** Marks a folder on which no node is running. A second mark before the next start changes nothing. */
    public static void mark(Disk disk) {
        store(disk, MARKS, stored(disk, COUNTS) + 1);
    }

    boolean wasMarked() {
        return wasMarked;
    }

    /** Whether this node's folder or a peer's has been marked since a directory last worked. A restart does not take the operator's word back. */
    boolean hasRisen() {
        return hasRisen;
    }

    /** A working directory stands behind this node's saved map. */
    void settle() {
        if (hasRisen) {
            FolderFlag.restoring(disk).clear();
            hasRisen = false;
        }
    }

    int count() {
        return count;
    }

    void raiseTo(int heard) {
        if (heard > count) {
            FolderFlag.restoring(disk).set();
            hasRisen = true;
            store(disk, COUNTS, heard);
            count = heard;
        }
    }

    private static int stored(Disk disk, String folder) {
        List<String> names = disk.list(folder);
        return names.stream()
                .filter(name -> name.matches("[0-9]{1,9}"))
                .mapToInt(Integer::parseInt)
                .max()
                .orElse(0);
    }

    private static void store(Disk disk, String folder, int count) {
        try (Disk.File file = disk.open(folder + "/" + count)) {
            file.sync();
        }
    }
}
