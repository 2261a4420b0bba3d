package larkspur.storage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.platform.Disk;
import larkspur.platform.StorageFailure;

/** A database's open files, and the manifest that names them. Readers never wait for the disk while it changes. */
final class FileSet implements AutoCloseable {
    private final Disk disk;
    private final String folder;
    /** Whoever reads files holds its read lock, so that none is closed meanwhile. */
    private final ReadWriteLock use = new ReentrantReadWriteLock();

    private volatile List<SortedFile> files;
    private volatile Manifest manifest;
    private volatile BitSet tables;
    private long lastNumber;

    FileSet(Disk disk, String folder, Manifest manifest) {
        this.disk = disk;
        this.folder = folder;
        this.manifest = manifest;
        this.lastNumber = manifest.number();
        List<SortedFile> opened = new ArrayList<>();
        try {
            manifest.files().forEach(entry -> opened.add(entry.open(disk, folder)));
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
        return tables.get(table);
    }

    /** Replaces a manifest that knows its files only by name. */
    synchronized void recordFingerprints() {
        if (manifest.files().stream().anyMatch(entry -> entry.fingerprint().isEmpty())) {
            commit(files, checkpoint());
        }
    }

    /** The files, newest first. Only a merge may read rows without {@link #acquire}, and only those of its inputs. */
    List<SortedFile> files() {
        return files;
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
        String name = Manifest.nameOf(nextNumber(), Database.IMMUTABLE_SUFFIX);
        try (SortedFileWriter writer = new SortedFileWriter(disk.open(folder + "/" + name), packing)) {
            rows.accept(writer);
            writer.finish(oldest);
            return new SortedFile(disk, folder, name);
        } catch (StorageFailure | RuntimeException failure) {
            disk.delete(folder + "/" + name);
            throw failure;
        }
    }

    private synchronized long nextNumber() {
        return ++lastNumber;
    }

    synchronized void add(SortedFile newest, Position checkpoint) {
        commitWith(newest, Stream.concat(Stream.of(newest), files.stream()).toList(), checkpoint);
    }

    /** Puts one file in the place of some adjacent ones, and deletes those. */
    void replace(List<SortedFile> inputs, SortedFile merged) {
        synchronized (this) {
            List<SortedFile> next = new ArrayList<>(files);
            next.set(next.indexOf(inputs.getFirst()), merged);
            next.removeAll(inputs);
            commitWith(merged, List.copyOf(next), checkpoint());
        }
        awaitEarlierReaders();
        for (SortedFile input : inputs) {
            input.close();
            disk.delete(folder + "/" + input.name);
        }
    }

    /** Once the lock has been free, no reader has an earlier list. Holding it any longer would stop the loop. */
    @SuppressWarnings("LockNotBeforeTry")
    private void awaitEarlierReaders() {
        use.writeLock().lock();
        use.writeLock().unlock();
    }

    /** If the manifest has no room, the set stays as it was and the new file is deleted. */
    private void commitWith(SortedFile added, List<SortedFile> next, Position checkpoint) {
        try {
            commit(next, checkpoint);
        } catch (DiskFull full) {
            added.close();
            disk.delete(folder + "/" + added.name);
            throw full;
        }
    }

    private void commit(List<SortedFile> next, Position checkpoint) {
        Manifest earlier = manifest;
        Manifest later = new Manifest(
                nextNumber(), checkpoint, next.stream().map(Manifest.Entry::of).toList());
        later.write(disk, folder);
        files = next;
        tables = tablesIn(next);
        manifest = later;
        disk.delete(folder + "/" + earlier.name());
    }

    /** Throws {@link Corruption} unless a start would find this manifest, and its files. */
    synchronized void verifyManifest() {
        if (!Manifest.read(disk, folder).equals(Optional.of(manifest))) {
            throw new Corruption("The manifest in " + folder + " is missing, or is not the one that was written");
        }
    }

    long spareBytes() {
        return disk.spareBytes(folder);
    }

    String folder() {
        return folder;
    }

    synchronized void export(String target) {
        manifest.fileNames().forEach(name -> disk.link(folder + "/" + name, target + "/" + name));
        manifest.write(disk, target);
    }

    @Override
    public void close() {
        files.forEach(SortedFile::close);
    }
}
