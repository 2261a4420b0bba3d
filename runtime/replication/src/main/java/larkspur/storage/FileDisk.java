package larkspur.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import larkspur.platform.Disk;
import larkspur.platform.StorageFailure;
import org.jspecify.annotations.Nullable;

/** A real folder, locked so that no second process writes to it. */
public final class FileDisk implements Disk, AutoCloseable {
    /** The JDK keeps a native buffer for each thread, as large as the largest read that it has made. */
    private static final int LARGEST_READ_BYTES = 1 << 20;

    /** Kept for checkpoints, and for the log, whose failure stops the node. A small disk keeps a sixteenth. */
    private static final long LAST_RESORT_BYTES = 256 << 20;

    private static final int PARTS_OF_A_SMALL_DISK = 16;

    final DiskCalls calls = new DiskCalls();
    final Path root;
    private final Predicate<java.io.File> isFull;
    private final OpenFile lock;

    public FileDisk(Path folder) {
        this(folder, FileDisk::isFull);
    }

    /** @param isFull whether the disk that a folder is on has run out of room */
    FileDisk(Path folder, Predicate<java.io.File> isFull) {
        this.isFull = isFull;
        root = folder.toAbsolutePath();
        lock = openFile(root.resolve("storage.lock"));
        if (!calls.attempt("lock", root, this::tryLock)) {
            lock.close();
            throw new StorageFailure("The data folder " + root + " is in use by another node");
        }
    }

    /** Writes a small file, and makes its folders, durably. A crash leaves the old contents or the new. */
    public static void replace(Path file, byte[] bytes) {
        DiskCalls calls = new DiskCalls();
        Path target = file.toAbsolutePath();
        Path draft = Path.of(target + ".new");
        makeFolder(calls, target.getParent(), FileDisk::isFull);
        grow(calls, "write", draft, FileDisk::isFull, () -> Files.write(draft, bytes, CREATE, TRUNCATE_EXISTING, SYNC));
        move(calls, draft, target);
    }

    private boolean tryLock() throws IOException {
        try {
            return lock.channel.tryLock() != null;
        } catch (OverlappingFileLockException heldByThisProcess) {
            return false;
        }
    }

    @Override
    public List<String> list(String folder) {
        return children(root.resolve(folder)).stream()
                .map(child -> child.getFileName().toString())
                .toList();
    }

    @Override
    public File open(String path) {
        return openFile(root.resolve(path));
    }

    @Override
    public void rename(String from, String to) {
        move(calls, root.resolve(from), locate(to));
    }

    private static void move(DiskCalls calls, Path source, Path target) {
        calls.attempt("rename", source, () -> Files.move(source, target, StandardCopyOption.ATOMIC_MOVE));
        syncName(calls, target);
        if (!source.resolveSibling(target.getFileName()).equals(target)) {
            // Or a crash could leave the file under both names.
            syncName(calls, source);
        }
    }

    @Override
    public void link(String from, String to) {
        Path name = locate(to);
        grow(calls, "link", name, isFull, () -> Files.createLink(name, root.resolve(from)));
        syncName(calls, name);
    }

    /** It syncs the folder once, since a store may have thousands of files. */
    @Override
    public void linkAll(String from, String to, List<String> names) {
        if (names.isEmpty()) {
            return;
        }
        Path first = locate(to + "/" + names.getFirst());
        for (String name : names) {
            Path link = first.resolveSibling(name);
            grow(
                    calls,
                    "link",
                    link,
                    isFull,
                    () -> Files.createLink(link, root.resolve(from).resolve(name)));
        }
        syncName(calls, first);
    }

    @Override
    public void delete(String path) {
        Path target = root.resolve(path);
        if (deleteTree(target)) {
            syncName(calls, target);
        }
    }

    @Override
    public long spareBytes(String folder) {
        java.io.File place = root.resolve(folder).toFile();
        long usableBytes = FreeSpace.usableBytes(place);
        if (usableBytes >= PARTS_OF_A_SMALL_DISK * LAST_RESORT_BYTES) {
            // The loop asks at each pulse, and so much room shows that the folder exists and that its disk is not
            // small.
            return usableBytes - LAST_RESORT_BYTES;
        }
        java.io.File disk = place.exists() ? place : root.toFile();
        return FreeSpace.usableBytes(disk) - lastResortBytes(disk);
    }

    private static long lastResortBytes(java.io.File place) {
        return Math.min(LAST_RESORT_BYTES, place.getTotalSpace() / PARTS_OF_A_SMALL_DISK);
    }

    @Override
    public void close() {
        lock.close();
    }

    /** Where a path really is, for a library that does its own I/O. Its parent exists on return. */
    Path locate(String path) {
        Path located = root.resolve(path);
        makeFolder(calls, located.getParent(), isFull);
        return located;
    }

    private OpenFile openFile(Path path) {
        makeFolder(calls, path.getParent(), isFull);
        boolean existed = calls.attempt("find", path, () -> Files.exists(path));
        FileChannel channel = grow(calls, "open", path, isFull, () -> FileChannel.open(path, CREATE, READ, WRITE));
        if (!existed) {
            syncName(calls, path);
        }
        return new OpenFile(path, channel);
    }

    private static void makeFolder(DiskCalls calls, @Nullable Path folder, Predicate<java.io.File> isFull) {
        if (folder != null && !calls.attempt("find", folder, () -> Files.isDirectory(folder))) {
            makeFolder(calls, folder.getParent(), isFull);
            grow(calls, "create", folder, isFull, () -> Files.createDirectories(folder));
            syncName(calls, folder);
        }
    }

    private static void syncName(DiskCalls calls, Path path) {
        calls.attempt("sync the folder of", path, () -> {
            try (FileChannel folder = FileChannel.open(path.getParent(), READ)) {
                folder.force(true);
                return path;
            }
        });
    }

    private boolean deleteTree(Path path) {
        children(path).forEach(this::deleteTree);
        return calls.attempt("delete", path, () -> Files.deleteIfExists(path));
    }

    private List<Path> children(Path folder) {
        return calls.attempt("list", folder, () -> {
            try (Stream<Path> children = Files.list(folder)) {
                return children.sorted().toList();
            } catch (NoSuchFileException | NotDirectoryException _) {
                // Any other failure must not pass for an empty folder.
                return List.of();
            }
        });
    }

    /** For a call that takes room. The error's text depends on the locale, so the disk is asked whether it is full. */
    private static <T> T grow(
            DiskCalls calls, String verb, Path path, Predicate<java.io.File> isFull, DiskCalls.Call<T> call) {
        try {
            return calls.attempt(verb, path, call);
        } catch (StorageFailure failure) {
            boolean full = isFull.test(path.resolveSibling(".").toFile());
            throw full ? new DiskFull(String.valueOf(failure.getMessage())) : failure;
        }
    }

    private static boolean isFull(java.io.File folder) {
        return FreeSpace.usableBytes(folder) < lastResortBytes(folder) / 2;
    }

    private final class OpenFile implements File {
        private final Path path;
        private final FileChannel channel;

        /** Only for asking the kernel which pages it has, and for more. Reading through it would turn a disk's error into a crash. */
        private volatile @Nullable Mapping mapping;

        private record Mapping(java.lang.foreign.Arena lifetime, MemorySegment pages) {}

        OpenFile(Path path, FileChannel channel) {
            this.path = path;
            this.channel = channel;
        }

        @Override
        public boolean isCached(long offset, int length) {
            MemorySegment pages = pages();
            // A file that has been cut short must be read, which reports the damage.
            return offset + length > pages.byteSize()
                    || pages.asSlice(offset, length).isLoaded();
        }

        @Override
        public void prefetch(long offset, int length) {
            MemorySegment pages = pages();
            calls.attempt("read", path, () -> {
                PageCache.prefetch(pages, offset, length);
                return this;
            });
        }

        private MemorySegment pages() {
            Mapping mapped = mapping;
            return (mapped == null ? map() : mapped).pages;
        }

        @SuppressWarnings("MustBeClosedChecker") // The mapping is closed with the file.
        private synchronized Mapping map() {
            Mapping mapped = mapping;
            if (mapped == null) {
                var lifetime = java.lang.foreign.Arena.ofShared();
                mapped = new Mapping(
                        lifetime,
                        calls.attempt(
                                "map",
                                path,
                                () -> channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), lifetime)));
                mapping = mapped;
            }
            return mapped;
        }

        @Override
        public long size() {
            return calls.attempt("measure", path, channel::size);
        }

        @Override
        public byte[] read(long offset, int length) {
            byte[] bytes = new byte[length];
            read(offset, bytes, length);
            return bytes;
        }

        @Override
        public void read(long offset, byte[] bytes, int length) {
            try {
                for (int done = 0; done < length; ) {
                    ByteBuffer part = ByteBuffer.wrap(bytes, done, Math.min(length - done, LARGEST_READ_BYTES));
                    if (calls.make("read", path, () -> channel.read(part, offset + part.position())) < 0) {
                        throw new EOFException();
                    }
                    done = part.position();
                }
            } catch (ClosedChannelException e) {
                throw new StorageFailure("Could not read " + path, e);
            } catch (IOException e) {
                // A read error is how disks and checksumming file systems report damage.
                throw new Corruption("Could not read " + path, e);
            }
        }

        @Override
        public void write(long offset, ByteBuffer bytes) {
            grow(calls, "write", path, isFull, () -> {
                for (long at = offset; bytes.hasRemaining(); ) {
                    at += channel.write(bytes, at);
                }
                return this;
            });
        }

        @Override
        public void sync() {
            calls.attempt("sync", path, () -> {
                channel.force(false);
                return this;
            });
        }

        @Override
        public void close() {
            Mapping mapped = mapping;
            mapping = null;
            if (mapped != null) {
                mapped.lifetime.close();
            }
            calls.attempt("close", path, () -> {
                channel.close();
                return this;
            });
        }
    }
}
