package larkspur.storage;

import java.util.List;
import java.util.concurrent.Executor;
import larkspur.platform.Disk;

/** A node's databases of sorted files, which share the threads for merges. */
public final class SortedEngine implements Database.Engine {
    private final Disk disk;
    private final Merges merges;

    /** With one thread for all merges, which must run its tasks one after another. */
    public SortedEngine(Disk disk, Executor merges) {
        this(disk, new Merges(merges, merges, _ -> false));
    }

    public SortedEngine(Disk disk, Merges merges) {
        this.disk = disk;
        this.merges = merges;
    }

    @Override
    public Database open(String folder, Runnable onDamage) {
        try {
            Manifest manifest = Manifest.read(disk, folder).orElseGet(() -> create(folder));
            FileSet files = new FileSet(disk, folder, manifest);
            manifest.deleteOtherFiles(disk, folder);
            files.recordFingerprints();
            return new SortedDatabase(files, merges, onDamage);
        } catch (Corruption damage) {
            onDamage.run();
            throw damage;
        }
    }

    private Manifest create(String folder) {
        Manifest manifest;
        if (disk instanceof FileDisk real && RocksImport.isNeeded(disk, folder)) {
            manifest = RocksImport.copy(real, folder);
        } else {
            requireNoFiles(folder);
            manifest = new Manifest(0, Position.START, List.of());
        }
        manifest.write(disk, folder);
        return manifest;
    }

    /** A database gets a manifest before its first file. */
    private void requireNoFiles(String folder) {
        if (disk.list(folder).stream().anyMatch(name -> name.endsWith(Database.IMMUTABLE_SUFFIX))) {
            throw new Corruption("The rows in " + folder + " are damaged: the manifest is missing");
        }
    }

    @Override
    public MergeRoom roomForMerges(long spareBytes) {
        return merges.roomForMerges(spareBytes);
    }

    @Override
    public boolean isShortWith(long bytes, long databaseBytes) {
        return merges.isShortWith(bytes + Math.max(0, databaseBytes - merges.reservedBytes()));
    }

    @Override
    public void hurryMerges(boolean hurry) {
        merges.setAwaited(hurry);
    }

    @Override
    public Position lastCheckpoint(String folder) {
        return Manifest.lastCheckpoint(disk, folder);
    }

    /** A folder without a manifest passes: opening it either reads all of it or finds the damage. */
    @Override
    public void verify(String folder, Runnable onDamage) {
        try {
            for (Manifest.Entry entry :
                    Manifest.read(disk, folder).map(Manifest::files).orElse(List.of())) {
                try (SortedFile file = entry.open(disk, folder)) {
                    file.verify(0, file.sizeBytes);
                }
            }
        } catch (Corruption damage) {
            onDamage.run();
            throw damage;
        }
    }
}
