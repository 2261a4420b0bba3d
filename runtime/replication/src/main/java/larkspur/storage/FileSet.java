package larkspur.storage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.platform.Disk;
import larkspur.platform.StorageFailure;

/** A database's open files, and the manifest that names them. Readers never wait for the disk while it changes. */
final class FileSet implements AutoCloseable {
    private final Disk disk;
    private final IndexCache cache;
    private final String folder;
    /** Whoever reads files holds its read lock, so that none is closed meanwhile. */
    private final ReadWriteLock use = new ReentrantReadWriteLock();

    final AbsentList absent = new AbsentList();
    final FileRepairs repairs = new FileRepairs(this);

    private volatile List<SortedFile> files;
    private volatile SealedRuns sealed;
    private volatile Manifest manifest;
    private volatile BitSet tables;
    private long lastNumber;
    private boolean closed;
    private volatile boolean inDoubt;

    FileSet(Disk disk, IndexCache cache, String folder, Manifest manifest) {
        this.cache = cache;
        this.disk = disk;
        this.folder = folder;
        this.manifest = manifest;
        this.lastNumber = manifest.number();
        this.sealed = SealedRuns.read(disk, cache, folder, manifest, absent);
        List<SortedFile> opened = new ArrayList<>();
        try {
            manifest.files().forEach(entry -> opened.add(entry.open(disk, cache, folder)));
        } catch (StorageFailure failure) {
            opened.forEach(SortedFile::close);
            throw failure;
        }
        this.files = List.copyOf(opened);
        this.tables = tablesIn(files);
    }

    private static BitSet tablesIn(List<SortedFile> files) {
        BitSet tables = new BitSet(Key.TABLES);
        files.stream().flatMap(file -> Stream.of(file.sections)).forEach(section -> tables.set(section.table));
        return tables;
    }

    /** Each new order asks some tables that are nearly always empty. */
    boolean mayHaveTable(int table) {
        return tables.get(table) || !sealed.of(table).isEmpty();
    }

    /** Replaces a manifest that knows its files only by name. */
    synchronized void recordFingerprints() {
        if (manifest.files().stream().anyMatch(entry -> entry.fingerprint().isEmpty())) {
            commit(files, this::cutOf, sealed, checkpoint());
        }
    }

    /** The files, newest first. Only a merge may read rows without {@link #acquire}, and only those of its inputs. */
    List<SortedFile> files() {
        return files;
    }

    /**
     * They lie below all {@link #files}. A reader must take those first: a seal adds its runs before it takes their rows from the files.
     * Only the merge that has the oldest file may change the runs, or read them without {@link #acquire}.
     */
    SealedRuns sealed() {
        return sealed;
    }

    /** What is yet to be done with this file and all older ones. */
    Cut cutOf(SortedFile file) {
        return manifest.cutOf(file.name);
    }

    /** Whether a merge's change has failed halfway. Only a new start can tell which files count, and delete the others. */
    boolean isInDoubt() {
        return inDoubt;
    }

    /** The files stay open until the same thread calls {@link #release}. */
    List<SortedFile> acquire() {
        use.readLock().lock();
        return files;
    }

    void release() {
        use.readLock().unlock();
    }

    Position checkpoint() {
        return manifest.checkpoint();
    }

    /** Writes and opens a file that is not yet part of the set. A failure leaves no file. */
    SortedFile write(boolean oldest, Block.Packing packing, Consumer<SortedFileWriter> rows) {
        String name = newName(Database.IMMUTABLE_SUFFIX);
        try (SortedFileWriter writer = new SortedFileWriter(disk.open(folder + "/" + name), packing)) {
            rows.accept(writer);
            writer.finish(oldest);
            return open(name);
        } catch (StorageFailure | RuntimeException failure) {
            disk.delete(folder + "/" + name);
            throw failure;
        }
    }

    private synchronized long nextNumber() {
        return ++lastNumber;
    }

    String newName(String suffix) {
        return Manifest.nameOf(nextNumber(), suffix);
    }

    /** Gives a finished file its sealed name, unless the set has a file of that name. It is not yet part of the set. */
    SealedFile adopt(String path, SealedFile.Summary summary) {
        if (sealed.names.contains(summary.name())) {
            arrive(summary.name(), () -> disk.rename(path, folder + "/" + summary.name()));
            disk.delete(path);
        } else {
            disk.delete(folder + "/" + summary.name());
            disk.rename(path, folder + "/" + summary.name());
        }
        return new SealedFile(disk, cache, folder, absent, summary);
    }

    /** Links a sound sealed file from another folder, if it is still absent. */
    void receive(String from, String name) {
        arrive(name, () -> disk.link(from + "/" + name, folder + "/" + name));
    }

    private synchronized void arrive(String name, Runnable placing) {
        if (!closed && absent.has(name)) {
            // An earlier try may have failed halfway.
            disk.delete(folder + "/" + name);
            placing.run();
            absent.remove(name);
            deleteListIfNoneIsAbsent();
        }
    }

    /** It holds the keys to the files' source. */
    private void deleteListIfNoneIsAbsent() {
        if (absent.isEmpty()) {
            disk.delete(folder + "/" + AbsentList.NAME);
        }
    }

    /** The sealed files that the folder has, and the list of any others. */
    Set<String> sealedNamesOnDisk() {
        return Stream.concat(
                        sealed.names.stream().filter(name -> !absent.has(name)),
                        Stream.of(AbsentList.NAME).filter(_ -> !absent.isEmpty()))
                .collect(Collectors.toSet());
    }

    /** Deletes those of the files whose names the set does not have. */
    void discard(List<SealedFile> unused) {
        unused.stream()
                .filter(file -> !inDoubt && !sealed.names.contains(file.name()))
                .forEach(file -> disk.delete(folder + "/" + file.name()));
    }

    synchronized void add(SortedFile newest, Cut cut, Position checkpoint) {
        commitWith(newest, cut, Stream.concat(Stream.of(newest), files.stream()).toList(), sealed, checkpoint);
    }

    /** Puts one file in the place of some adjacent ones, and deletes those. Their cuts are dropped, but for the newest's. */
    void replace(List<SortedFile> inputs, SortedFile merged) {
        change(
                () -> commitWith(merged, cutOf(inputs.getFirst()), replacing(inputs, merged), sealed, checkpoint()),
                () -> deleteFiles(inputs));
    }

    /** Puts runs, and a file of the rows that they lack, in the place of the oldest files. */
    void seal(List<SortedFile> inputs, SortedFile rest, SealedRuns next) {
        SealedRuns earlier = sealed;
        change(() -> commitWith(rest, Cut.NONE, replacing(inputs, rest), next, checkpoint()), () -> {
            deleteFiles(inputs);
            deleteSealedFiles(earlier);
        });
        closeIdleFiles();
    }

    /** The new runs must show the same rows through the files as the old ones. */
    void replaceSealed(SealedRuns next) {
        SealedRuns earlier = sealed;
        change(() -> commit(files, this::cutOf, next, checkpoint()), () -> deleteSealedFiles(earlier));
    }

    /** Commits a merge's change, and deletes the files that it has replaced. */
    private void change(Runnable commit, Runnable deleteReplaced) {
        try {
            synchronized (this) {
                commit.run();
            }
            awaitEarlierReaders();
            deleteReplaced.run();
        } catch (StorageFailure failure) {
            if (!(failure instanceof DiskFull)) {
                inDoubt = true;
            }
            throw failure;
        }
    }

    private List<SortedFile> replacing(List<SortedFile> inputs, SortedFile merged) {
        List<SortedFile> next = new ArrayList<>(files);
        next.set(next.indexOf(inputs.getFirst()), merged);
        next.removeAll(inputs);
        return List.copyOf(next);
    }

    private void deleteFiles(List<SortedFile> replaced) {
        for (SortedFile file : replaced) {
            file.close();
            disk.delete(folder + "/" + file.name);
        }
    }

    private void deleteSealedFiles(SealedRuns earlier) {
        Set<SealedFile> kept = sealed.files().collect(Collectors.toSet());
        List<SealedFile> replaced =
                earlier.files().filter(file -> !kept.contains(file)).toList();
        replaced.forEach(SealedFile::retire);
        discard(replaced);
    }

    /** A replica that has stopped leading, or has pruned many files, would otherwise keep them open for good. */
    private void closeIdleFiles() {
        List<SortedFile> idle = sealed.files()
                .map(SealedFile::detachIfIdle)
                .filter(Objects::nonNull)
                .toList();
        awaitEarlierReaders();
        idle.forEach(SortedFile::close);
    }

    /** Once the lock has been free, no reader has an earlier list. Holding it any longer would stop the loop. */
    @SuppressWarnings("LockNotBeforeTry")
    private void awaitEarlierReaders() {
        use.writeLock().lock();
        use.writeLock().unlock();
    }

    /** If the manifest has no room, the set stays as it was and the new file is deleted. */
    private void commitWith(SortedFile added, Cut cut, List<SortedFile> next, SealedRuns runs, Position checkpoint) {
        try {
            commit(next, file -> file.equals(added) ? cut : cutOf(file), runs, checkpoint);
        } catch (DiskFull full) {
            added.close();
            disk.delete(folder + "/" + added.name);
            throw full;
        }
    }

    private void commit(List<SortedFile> next, Function<SortedFile, Cut> cuts, SealedRuns runs, Position checkpoint) {
        Manifest earlier = manifest;
        Optional<Manifest.Entry> list = runs.equals(sealed) ? earlier.runs() : writeList(runs);
        Manifest later = new Manifest(
                nextNumber(),
                checkpoint,
                next.stream()
                        .map(file -> Manifest.Entry.of(file, cuts.apply(file)))
                        .toList(),
                list);
        try {
            later.write(disk, folder);
        } catch (DiskFull full) {
            deleteList(later, earlier);
            throw full;
        }
        manifest = later;
        sealed = runs;
        files = next;
        tables = tablesIn(next);
        disk.delete(folder + "/" + earlier.name());
        deleteList(earlier, later);
        if (!earlier.runs().equals(list) && !absent.isEmpty()) {
            absent.retain(runs.names);
            deleteListIfNoneIsAbsent();
        }
    }

    private Optional<Manifest.Entry> writeList(SealedRuns runs) {
        String name = newName(SealedRuns.LIST_SUFFIX);
        try {
            return runs.all.isEmpty() ? Optional.empty() : Optional.of(runs.write(disk, folder, name));
        } catch (StorageFailure failure) {
            disk.delete(folder + "/" + name);
            throw failure;
        }
    }

    private void deleteList(Manifest unused, Manifest used) {
        if (!unused.runs().equals(used.runs())) {
            unused.runs().ifPresent(list -> disk.delete(folder + "/" + list.name()));
        }
    }

    /** Throws {@link Corruption} unless a start would find this manifest, and its files. */
    synchronized void verifyManifest() {
        if (!Manifest.read(disk, folder).equals(Optional.of(manifest))) {
            throw new Corruption("The manifest in " + folder + " is missing, or is not the one that was written");
        }
        AbsentList found = new AbsentList();
        var _ = SealedRuns.read(disk, cache, folder, manifest, found);
        if (found.sizeBytes() > absent.sizeBytes()) {
            throw new Corruption("A sealed file that had come back to " + folder + " is missing");
        }
    }

    long spareBytes() {
        return disk.spareBytes(folder);
    }

    /** Opens a file that is not part of the set. */
    SortedFile open(String name) {
        return new SortedFile(disk, cache, folder, name);
    }

    Disk disk() {
        return disk;
    }

    String folder() {
        return folder;
    }

    synchronized void export(String target) {
        Set<String> present = Set.copyOf(disk.list(folder));
        // Whoever passes the empty file on finds that it is damaged. Without it the link would fail, and that stops the
        // node.
        sealed.names.stream()
                .filter(name -> !present.contains(name) && !absent.has(name))
                .sorted()
                .filter(name -> repairs.take(SealedName.missing(folder, name)))
                .forEach(name -> disk.open(folder + "/" + name).close());
        disk.linkAll(
                folder,
                target,
                Stream.concat(
                                manifest.fileNames().stream(),
                                sealedNamesOnDisk().stream().sorted())
                        .toList());
        manifest.write(disk, target);
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        files.forEach(SortedFile::close);
        sealed.files().forEach(SealedFile::retire);
    }
}
