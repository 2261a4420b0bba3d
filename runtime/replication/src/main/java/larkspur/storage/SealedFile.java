package larkspur.storage;

import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import larkspur.platform.Disk;
import larkspur.platform.FileAbsent;
import larkspur.platform.StorageFailure;
import org.jspecify.annotations.Nullable;

/**
 * A {@link SortedFile} of one table's finished rows, with no deletes, under a {@link SealedName}. It is opened when a read first needs
 * it, so a start and a follower open none.
 */
final class SealedFile {
    /** What the list of runs says of a file. The fingerprint tells cheaply whether the name still belongs to it. */
    record Summary(String name, long fingerprint, long sizeBytes, long rows, Key firstKey, Key lastKey, Span times) {
        void writeTo(DataOutput out) throws IOException {
            writeBytes(out, name.getBytes(StandardCharsets.US_ASCII));
            out.writeLong(fingerprint);
            out.writeLong(sizeBytes);
            out.writeLong(rows);
            writeBytes(out, firstKey.bytes());
            writeBytes(out, lastKey.bytes());
            out.writeLong(times.firstMillis());
            out.writeLong(times.lastMillis());
        }

        static Summary read(ByteBuffer in) {
            return new Summary(
                    new String(readBytes(in), StandardCharsets.US_ASCII),
                    in.getLong(),
                    in.getLong(),
                    in.getLong(),
                    new Key(readBytes(in)),
                    new Key(readBytes(in)),
                    new Span(in.getLong(), in.getLong()));
        }

        private static void writeBytes(DataOutput out, byte[] bytes) throws IOException {
            out.writeInt(bytes.length);
            out.write(bytes);
        }

        private static byte[] readBytes(ByteBuffer in) {
            byte[] bytes = new byte[in.getInt()];
            in.get(bytes);
            return bytes;
        }
    }

    final Summary summary;
    private final Disk disk;
    private final IndexCache cache;
    private final String folder;
    private final AbsentList absent;
    private volatile @Nullable SortedFile opened;
    /** What an opening in the background met. The read that asked for it throws this, and the next tries again. */
    private volatile @Nullable StorageFailure failure;

    /** A fetch holds its read lock, so that the file is not closed meanwhile, and no other fetch waits while it sleeps. */
    private final ReadWriteLock fetches = new ReentrantReadWriteLock();

    private final List<SortedFile> replaced = new ArrayList<>(0);
    private volatile boolean used;
    private boolean retired;

    SealedFile(Disk disk, IndexCache cache, String folder, AbsentList absent, Summary summary) {
        this.absent = absent;
        this.disk = disk;
        this.cache = cache;
        this.folder = folder;
        this.summary = summary;
    }

    String name() {
        return summary.name;
    }

    /** The caller must hold the files of its {@link FileSet}, or be the merge that reaches the oldest. */
    SortedFile open(boolean mayWait) {
        SortedFile file = opened;
        if (!used) {
            used = true;
        }
        if (file != null) {
            return file;
        }
        if (absent.want(summary.name, mayWait)) {
            throw new FileAbsent(folder + "/" + summary.name);
        }
        StorageFailure found = failure;
        if (found != null) {
            failure = null;
            throw found;
        }
        if (!mayWait) {
            throw new NotCached(() -> fetch(_ -> {}));
        }
        return openNow();
    }

    boolean isOpen() {
        return opened != null;
    }

    /** Opens it and runs some reads, only to fill the caches. Any thread may call this at any time. */
    void fetch(Consumer<SortedFile> reads) {
        fetches.readLock().lock();
        try {
            SortedFile file = openToFetch();
            if (file != null) {
                reads.accept(file);
            }
        } catch (StorageFailure _) {
            // If the disk is at fault, the read that waits for it will say so.
        } finally {
            fetches.readLock().unlock();
        }
    }

    private synchronized @Nullable SortedFile openToFetch() {
        try {
            return retired || (opened == null && absent.has(summary.name)) ? null : openNow();
        } catch (StorageFailure found) {
            failure = found;
            return null;
        }
    }

    /** Call it once no new fetch can reach the files that are to be closed. */
    @SuppressWarnings("LockNotBeforeTry")
    private void awaitEarlierFetches() {
        fetches.writeLock().lock();
        fetches.writeLock().unlock();
    }

    private synchronized SortedFile openNow() {
        SortedFile file = opened;
        if (file == null) {
            file = new SortedFile(disk, cache, folder, summary.name, 0);
            if (file.fingerprint != summary.fingerprint) {
                file.close();
                throw new Corruption(folder + "/" + summary.name + " is not the file that was sealed under that name");
            }
            opened = file;
        }
        return file;
    }

    /** Gives up its open file, if no read has come since the last call. The caller closes that once earlier readers are done. */
    @Nullable
    SortedFile detachIfIdle() {
        SortedFile idle;
        synchronized (this) {
            idle = used ? null : opened;
            used = false;
            if (idle == null) {
                return null;
            }
            opened = null;
        }
        awaitEarlierFetches();
        return idle;
    }

    /** Moves a sound copy to its name. No opening may come in between, since that would make an empty file there. */
    synchronized void replaceWith(String path) {
        disk.delete(folder + "/" + summary.name);
        disk.rename(path, folder + "/" + summary.name);
    }

    /** Later reads open it again. A merge may still be reading what is open now, so that stays open until the file is retired. */
    synchronized void openAnew() {
        SortedFile file = opened;
        if (file != null) {
            replaced.add(file);
        }
        opened = null;
        failure = null;
    }

    /** Closes it for good. No reader may be left. */
    void retire() {
        synchronized (this) {
            retired = true;
        }
        awaitEarlierFetches();
        closeAll();
    }

    private synchronized void closeAll() {
        replaced.forEach(SortedFile::close);
        replaced.clear();
        SortedFile file = opened;
        opened = null;
        if (file != null) {
            file.close();
        }
    }
}
