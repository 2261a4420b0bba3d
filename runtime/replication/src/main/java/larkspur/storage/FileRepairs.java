package larkspur.storage;

import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import larkspur.platform.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One database's sealed files that have been found damaged, and are to be replaced by a peer's copy. Such a file stays in its place, and
 * only the reads and merges that meet the damage are put off. Nothing here is stored, so after a restart the damage is found again. Any
 * thread may call, unless a method says otherwise. See journal/mending-a-sealed-file.md.
 */
public final class FileRepairs {
    /** With more, the disk is failing or somebody has deleted files, and the replica had better serve nothing until it is whole. */
    static final int MOST_FILES = 8;

    private static final Logger LOG = LoggerFactory.getLogger(FileRepairs.class);

    /** Some of a sealed file's bytes. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Piece(long sizeOfFile, byte[] bytes) {
        /** It reads the whole file through before its first piece. */
        static Piece read(Disk disk, String folder, String name, long offset, int mostBytes) {
            if (offset == 0) {
                SealedName.verify(disk, folder, name);
            }
            try (Disk.File file = disk.open(folder + "/" + name)) {
                int length = Math.clamp(file.size() - offset, 0, mostBytes);
                return new Piece(file.size(), length == 0 ? new byte[0] : file.read(offset, length));
            }
        }
    }

    private final FileSet files;
    private final NavigableMap<String, Corruption> damaged = new ConcurrentSkipListMap<>();
    private volatile boolean hasPeers;

    FileRepairs(FileSet files) {
        this.files = files;
    }

    /** Without peers, which is the default, all damage is left to the caller. */
    public void setHasPeers(boolean now) {
        hasPeers = now;
    }

    /** Returns whether this is the damage of one sealed file, which will be mended or has been replaced since. */
    public boolean take(Corruption damage) {
        Optional<String> name = SealedName.namedBy(damage);
        if (name.isEmpty() || !hasPeers || (!damaged.containsKey(name.get()) && names().size() >= MOST_FILES)) {
            return false;
        }
        if (files.sealed().names.contains(name.get()) && damaged.putIfAbsent(name.get(), damage) == null) {
            LOG.error("{}. This replica goes on, and fetches that file from a peer", damage.getMessage());
        }
        return true;
    }

    /** Those that wait for a copy, in order. It does not block. */
    public List<String> names() {
        if (damaged.isEmpty()) {
            return List.of();
        }
        damaged.keySet().retainAll(files.sealed().names);
        return List.copyOf(damaged.keySet());
    }

    /** What was found in a file that waits. */
    public Optional<Corruption> damageOf(String name) {
        return Optional.ofNullable(damaged.get(name));
    }

    long sizeBytes() {
        return names().isEmpty()
                ? 0
                : files.sealed()
                        .files()
                        .filter(file -> damaged.containsKey(file.name()))
                        .mapToLong(file -> file.summary.sizeBytes())
                        .sum();
    }

    /**
     * For a peer. Call it on the thread that writes the database.
     *
     * @return nothing if this database has no such file
     */
    public Optional<Piece> read(String name, long offset, int mostBytes) {
        files.acquire();
        try {
            if (!files.sealed().names.contains(name) || files.absent.has(name)) {
                return Optional.empty();
            }
            return Optional.of(Piece.read(files.disk(), files.folder(), name, offset, mostBytes));
        } finally {
            files.release();
        }
    }

    /**
     * Puts a copy in the damaged file's place. A crash leaves the old file, the new one or none. Call it on the thread that writes the database.
     *
     * @return false if the bytes are not those that the name stands for
     * @throws DiskFull if they would take the room that the log needs
     */
    public boolean mend(String name, byte[] bytes) {
        if (!SealedName.of(bytes).equals(name)) {
            return false;
        }
        try (Arrival copy = new Arrival(files.disk(), name + ".mended")) {
            copy.write(bytes);
            files.acquire();
            try {
                List<SealedFile> named = files.sealed()
                        .files()
                        .filter(file -> file.name().equals(name))
                        .toList();
                if (!named.isEmpty()) {
                    named.getFirst().replaceWith(Arrival.FOLDER + "/" + copy.name());
                    named.forEach(SealedFile::openAnew);
                }
            } finally {
                files.release();
            }
        }
        damaged.remove(name);
        return true;
    }
}
