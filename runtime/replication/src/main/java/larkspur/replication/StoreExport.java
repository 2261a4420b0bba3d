package larkspur.replication;

import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import larkspur.platform.Disk;
import larkspur.storage.Corruption;
import larkspur.storage.Database;
import larkspur.storage.DiskFull;
import larkspur.storage.FileRepairs;
import larkspur.storage.SealedName;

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
    private final AtomicBoolean used = new AtomicBoolean(true);
    private volatile boolean closed;
    private volatile Optional<FileRepairs> repairs = Optional.empty();
    private long usedNanos;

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
            repairs = database.repairs();
            return true;
        } catch (DiskFull _) {
            close();
            return false;
        }
    }

    /** Reads all but the sealed files through, and returns the sizes of all by name. Throws {@link larkspur.storage.Corruption} if one is damaged. */
    public SortedMap<String, Long> verify() {
        use();
        engine.verifyUnsealed(folder, () -> {});
        SortedMap<String, Long> sizes = new TreeMap<>();
        for (String name : disk.list(folder)) {
            try (Disk.File file = disk.open(folder + "/" + name)) {
                sizes.put(name, file.size());
            }
            // A file is checked before its first byte is read, and an empty one has none.
            if (SealedName.is(name) && sizes.get(name) == 0) {
                verifySealed(name);
            }
        }
        // A deletion meanwhile would have left files out.
        use();
        return sizes;
    }

    /** The same for one sealed file, which is then mended for the next copy. */
    public synchronized void verifySealed(String name) {
        use();
        try {
            SealedName.verify(disk, folder, name);
        } catch (Corruption damage) {
            repairs.ifPresent(ofRows -> ofRows.take(damage));
            throw damage;
        }
    }

    public synchronized byte[] read(String name, long offset, int length) {
        use();
        try (Disk.File file = disk.open(folder + "/" + name)) {
            return file.read(offset, length);
        }
    }

    private void use() {
        if (closed) {
            throw new IllegalStateException(
                    "a copy of the rows has waited for too long, and was deleted since it may hold erased data");
        }
        used.set(true);
    }

    /** For how long nobody has read it, if this is asked often. Call it on the loop. It does not block. */
    long idleNanos(long nowNanos) {
        if (used.getAndSet(false)) {
            usedNanos = nowNanos;
        }
        return nowNanos - usedNanos;
    }

    @Override
    public synchronized void close() {
        closed = true;
        disk.delete(folder);
    }
}
