package larkspur.replication;

import java.util.SortedMap;
import java.util.TreeMap;
import larkspur.platform.Disk;
import larkspur.storage.Database;
import larkspur.storage.DiskFull;

/**
 * The files of a checkpoint, under names of their own that merges leave alone. They lack some rows that later entries delete, so they are whole
 * only with the log up to the moment of the export. All methods block.
 */
public final class StoreExport implements AutoCloseable {
    /** Beside the stores, since a link can't leave their disk. */
    private static final String FOLDER = "stores/exports";

    private final Disk disk;
    private final Database.Engine engine;
    private final String folder;

    StoreExport(Machine machine) {
        this.disk = machine.disk();
        this.engine = machine.engine();
        this.folder = FOLDER + "/" + Long.toHexString(machine.random().nextLong());
    }

    static void deleteLeftovers(Disk disk) {
        disk.list(FOLDER).forEach(name -> disk.delete(FOLDER + "/" + name));
    }

    boolean link(Database database) {
        try {
            database.export(folder);
            return true;
        } catch (DiskFull _) {
            close();
            return false;
        }
    }

    /** Reads the files through, and returns their sizes by name. Throws {@link larkspur.storage.Corruption} if one is damaged. */
    public SortedMap<String, Long> verify() {
        engine.verify(folder, () -> {});
        SortedMap<String, Long> sizes = new TreeMap<>();
        for (String name : disk.list(folder)) {
            try (Disk.File file = disk.open(folder + "/" + name)) {
                sizes.put(name, file.size());
            }
        }
        return sizes;
    }

    public byte[] read(String name, long offset, int length) {
        try (Disk.File file = disk.open(folder + "/" + name)) {
            return file.read(offset, length);
        }
    }

    @Override
    public void close() {
        disk.delete(folder);
    }
}
