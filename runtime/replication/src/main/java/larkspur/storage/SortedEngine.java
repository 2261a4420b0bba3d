package larkspur.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import larkspur.platform.Disk;

/** A node's databases of sorted files, which share the threads for merges and the memory for indexes. */
public final class SortedEngine implements Database.Engine {
    private final Disk disk;
    private final Merges merges;
    private final Sealing sealing;
    private final IndexCache cache;
    private final AbsentFiles absentFiles = new AbsentFiles();

    /** With one thread for all merges, which must run its tasks one after another. */
    public SortedEngine(Disk disk, Executor merges) {
        this(disk, new Merges(merges, merges, _ -> false));
    }

    public SortedEngine(Disk disk, Merges merges) {
        this(disk, merges, Sealing.NONE);
    }

    public SortedEngine(Disk disk, Merges merges, Sealing sealing) {
        this(disk, merges, sealing, new IndexCache(IndexCache.USUAL_BYTES));
    }

    public SortedEngine(Disk disk, Merges merges, Sealing sealing, IndexCache cache) {
        this.cache = cache;
        this.sealing = sealing;
        this.disk = disk;
        this.merges = merges;
    }

    @Override
    public Database open(String folder, Runnable onDamage) {
        try {
            Manifest manifest = Manifest.read(disk, folder).orElseGet(() -> create(folder));
            FileSet files = new FileSet(disk, cache, folder, manifest);
            manifest.deleteOtherFiles(disk, folder, files.sealedNamesOnDisk());
            files.recordFingerprints();
            return new SortedDatabase(files, merges, sealing, absentFiles, onDamage);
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
            manifest = new Manifest(0, Position.START, List.of(), Optional.empty());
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
    public List<Corruption> standInForMissingFiles(String folder) {
        List<Corruption> missing = new ArrayList<>();
        try {
            var _ = Manifest.read(disk, folder)
                    .map(manifest -> SealedRuns.read(disk, cache, folder, manifest, new AbsentList(missing::add)));
            if (missing.size() > FileRepairs.MOST_FILES) {
                return List.of();
            }
            missing.stream()
                    .flatMap(damage -> SealedName.namedBy(damage).stream())
                    .forEach(name -> disk.open(folder + "/" + name).close());
            return missing;
        } catch (Corruption | DiskFull _) {
            // Opening the folder reports it.
            return List.of();
        }
    }

    @Override
    public AbsentFiles absentFiles() {
        return absentFiles;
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
    public void noteLoop(boolean busy) {
        merges.setLoopBusy(busy);
    }

    @Override
    public Position lastCheckpoint(String folder) {
        return Manifest.lastCheckpoint(disk, folder);
    }

    /** A folder without a manifest passes: opening it either reads all of it or finds the damage. */
    @Override
    public void verify(String folder, Runnable onDamage) {
        verify(folder, true, onDamage);
    }

    @Override
    public void verifyUnsealed(String folder, Runnable onDamage) {
        verify(folder, false, onDamage);
    }

    private void verify(String folder, boolean sealedToo, Runnable onDamage) {
        try {
            Optional<Manifest> manifest = Manifest.read(disk, folder);
            AbsentList absent = new AbsentList();
            SealedRuns runs = manifest.map(found -> SealedRuns.read(disk, cache, folder, found, absent))
                    .orElse(SealedRuns.NONE);
            if (sealedToo) {
                runs.files()
                        .filter(file -> !absent.has(file.name()))
                        .forEach(file -> SealedName.verify(disk, folder, file.name()));
            }
            for (Manifest.Entry entry : manifest.map(Manifest::files).orElse(List.of())) {
                try (SortedFile file = entry.open(disk, cache, folder)) {
                    file.verify(0, file.sizeBytes);
                }
            }
        } catch (Corruption damage) {
            onDamage.run();
            throw damage;
        }
    }
}
