package larkspur.testkit;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import larkspur.platform.Disk;
import larkspur.platform.StorageFailure;
import larkspur.storage.Corruption;
import larkspur.storage.DiskFull;
import org.jspecify.annotations.Nullable;

/** A disk in memory that keeps only what {@link Disk} promises. It outlives the processes that use it. */
public final class SimulatedDisk implements Disk {
    private static final int SECTOR_BYTES = 512;

    /** Ends the task during which the power failed. */
    static final class PowerCut extends Error {
        private static final long serialVersionUID = 1;
    }

    /** A call's failure that was asked for. Like the real disk's it is a {@link StorageFailure}, and halts the process if it reaches the loop. */
    static final class IoError extends StorageFailure {
        private static final long serialVersionUID = 1;

        IoError(String verb) {
            super("Could not " + verb + " a file: Input/output error");
        }
    }

    private record Sector(int offset, ByteString bytes) {}

    private final RandomGenerator random;
    private final NavigableMap<String, MemoryFile> files = new TreeMap<>();
    private int changesBeforeCut;
    private @Nullable Runnable onCut;
    private boolean syncsLate;
    private boolean failsNextSync;
    private int changesBeforeError;
    private long capacityBytes = Long.MAX_VALUE;
    private boolean hasRoomForNames = true;
    private boolean mayHaltWhenFull;
    private long readBytes;
    private int waits;

    public SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    /** Keeps or loses each unsynced sector, at random. */
    public void losePower() {
        keepPower();
        files.values().forEach(MemoryFile::losePower);
    }

    /** Loses power just before the given change from now, in the middle of whichever task makes it. */
    public void losePowerAtChange(int count, Runnable killProcess) {
        changesBeforeCut = count;
        onCut = killProcess;
    }

    /** Calls off a loss of power, or an error, that has not come yet. */
    void keepPower() {
        onCut = null;
        changesBeforeError = 0;
    }

    /**
     * The given change from now fails halfway, and later ones work. A write has then written a part, and a sync is as after {@link #failNextSync}.
     * A name has been changed, as when only the sync of its folder fails.
     */
    public void failAtChange(int count) {
        changesBeforeError = count;
    }

    public static boolean wasAskedFor(@Nullable Throwable failure) {
        return failure != null
                && (failure instanceof PowerCut || failure instanceof IoError || wasAskedFor(failure.getCause()));
    }

    boolean isAboutToFail() {
        return changesBeforeError > 0;
    }

    /** Plants a bug: a sync returns at once, and takes effect only at the file's next write. */
    public void acknowledgeBeforeSyncing() {
        syncsLate = true;
    }

    /** As on Linux, what that sync should have written can still be read, and no later sync writes it. */
    public void failNextSync() {
        failsNextSync = true;
    }

    public void wipe() {
        files.clear();
    }

    /** What a loss of power would leave now, as a backup of a running node holds. */
    public SimulatedDisk backUp() {
        SimulatedDisk copy = new SimulatedDisk(random);
        copy.restore(this);
        return copy;
    }

    public void restore(SimulatedDisk backup) {
        wipe();
        backup.files.forEach((path, file) -> files.put(path, new MemoryFile(file.synced)));
    }

    /** Puts a backup's files back without emptying the folder first, as {@code cp -a} does. */
    public void overlay(SimulatedDisk backup) {
        backup.files.forEach((path, file) -> files.put(path, new MemoryFile(file.synced)));
    }

    /** A write that would take the files past this size fails. A tenth of it is not {@link #spareBytes spare}. */
    public void setCapacity(long bytes) {
        capacityBytes = bytes;
    }

    /** From now on a process may halt for want of room, as after an error. Otherwise that fails the simulation. */
    public void allowHaltsWhenFull() {
        mayHaltWhenFull = true;
    }

    private DiskFull full() {
        DiskFull full = new DiskFull("No space left on the disk");
        if (mayHaltWhenFull) {
            full.initCause(new IoError("grow"));
        }
        return full;
    }

    /** Without it no file can be made, though those that exist can still be written. */
    public void setRoomForNames(boolean room) {
        hasRoomForNames = room;
    }

    /** The names of the log's segments, in order. */
    public List<String> segments() {
        return list("log").stream().filter(name -> name.endsWith(".log")).toList();
    }

    public long readBytes() {
        return readBytes;
    }

    /** Empties the page cache, which here holds only whole files. */
    public void evict() {
        files.values().forEach(file -> file.evicted = true);
    }

    /** How often a read has waited for an evicted file. All that had been prefetched arrive with it. */
    public int waits() {
        return waits;
    }

    public long usedBytes() {
        return files.values().stream().distinct().mapToLong(MemoryFile::size).sum();
    }

    @Override
    public long spareBytes(String folder) {
        return capacityBytes == Long.MAX_VALUE ? capacityBytes : capacityBytes - capacityBytes / 10 - usedBytes();
    }

    /** Reads of that byte fail, until it is written again. */
    public void makeUnreadable(String path, int offset) {
        Objects.requireNonNull(files.get(path), path).unreadableAt = offset;
    }

    /** Every read of the file fails. */
    public void makeUnreadable(String path) {
        Objects.requireNonNull(files.get(path), path).whollyUnreadable = true;
    }

    /** As when a loose cable is mended. */
    public void makeAllReadable() {
        for (MemoryFile file : files.values()) {
            file.unreadableAt = -1;
            file.whollyUnreadable = false;
        }
    }

    /** As a careless operator does, and so whatever faults are due. */
    public void takeAway(String path, boolean leavesEmptyFile) {
        Objects.requireNonNull(files.remove(path), path);
        if (leavesEmptyFile) {
            files.put(path, new MemoryFile(new byte[0]));
        }
    }

    public void flipBit(String path, int offset) {
        MemoryFile file = Objects.requireNonNull(files.get(path), path);
        file.synced[offset] ^= 1;
        file.cached[offset] ^= 1;
    }

    @Override
    public List<String> list(String folder) {
        return under(folder).keySet().stream()
                .map(path -> path.substring(folder.length() + 1).replaceFirst("/.*", ""))
                .distinct()
                .sorted()
                .toList();
    }

    @Override
    public File open(String path) {
        if (!hasRoomForNames && !files.containsKey(path)) {
            throw full();
        }
        return files.computeIfAbsent(path, _ -> new MemoryFile(new byte[0]));
    }

    @Override
    public void rename(String from, String to) {
        change();
        List<String> moved = tree(from);
        if (moved.isEmpty() || !tree(to).isEmpty()) {
            throw new StorageFailure("Could not rename " + from + " to " + to);
        }
        moved.forEach(path -> files.put(to + path.substring(from.length()), files.remove(path)));
        failIfDue("rename");
    }

    @Override
    public void link(String from, String to) {
        change();
        if (!files.containsKey(from) || files.putIfAbsent(to, files.get(from)) != null) {
            throw new StorageFailure("Could not link " + from + " to " + to);
        }
        failIfDue("link");
    }

    @Override
    public void delete(String path) {
        for (String file : tree(path)) {
            change();
            files.remove(file);
            failIfDue("delete");
        }
    }

    private NavigableMap<String, MemoryFile> under(String folder) {
        return files.subMap(folder + '/', true, folder + (char) ('/' + 1), false);
    }

    private List<String> tree(String path) {
        return files.containsKey(path) ? List.of(path) : List.copyOf(under(path).keySet());
    }

    private void change() {
        if (onCut != null && --changesBeforeCut <= 0) {
            onCut.run();
            losePower();
            throw new PowerCut();
        }
    }

    private boolean isErrorDue() {
        return changesBeforeError > 0 && --changesBeforeError == 0;
    }

    private void failIfDue(String verb) {
        if (isErrorDue()) {
            throw new IoError(verb);
        }
    }

    private static byte[] grown(byte[] file, int size) {
        return size > file.length ? Arrays.copyOf(file, size) : file;
    }

    private final class MemoryFile implements File {
        private final List<Sector> unsynced = new ArrayList<>();
        private byte[] synced;
        private byte[] cached;
        private boolean owesSync;
        private long unreadableAt = -1;
        private boolean whollyUnreadable;
        private boolean evicted;
        private boolean prefetched;

        MemoryFile(byte[] content) {
            synced = content.clone();
            cached = content.clone();
        }

        @Override
        public long size() {
            return cached.length;
        }

        @Override
        public byte[] read(long offset, int length) {
            if (whollyUnreadable
                    || offset + length > cached.length
                    || (unreadableAt >= offset && unreadableAt < offset + length)) {
                throw new Corruption("Could not read a file");
            }
            if (evicted) {
                waits++;
                prefetched = true;
                for (MemoryFile file : files.values()) {
                    file.evicted &= !file.prefetched;
                    file.prefetched = false;
                }
            }
            readBytes += length;
            return Arrays.copyOfRange(cached, (int) offset, (int) offset + length);
        }

        @Override
        public boolean isCached(long offset, int length) {
            return !evicted;
        }

        @Override
        public void prefetch(long offset, int length) {
            prefetched = evicted;
        }

        @Override
        public void write(long offset, ByteBuffer buffer) {
            if (owesSync) {
                persist();
            }
            change();
            if (isErrorDue()) {
                put(offset, ByteString.copyFrom(buffer, random.nextInt(buffer.remaining() + 1) * random.nextInt(2)));
                throw new IoError("write");
            }
            put(offset, ByteString.copyFrom(buffer));
        }

        private void put(long offset, ByteString bytes) {
            long end = offset + bytes.size();
            if (capacityBytes < Long.MAX_VALUE && end > size() && usedBytes() + end - size() > capacityBytes) {
                throw full();
            }
            unreadableAt = unreadableAt >= offset && unreadableAt < end ? -1 : unreadableAt;
            cached = grown(cached, (int) end);
            bytes.copyTo(cached, (int) offset);
            for (int at = 0; at < bytes.size(); at += SECTOR_BYTES) {
                unsynced.add(
                        new Sector((int) offset + at, bytes.substring(at, Math.min(at + SECTOR_BYTES, bytes.size()))));
            }
        }

        @Override
        public void sync() {
            change();
            if (failsNextSync || isErrorDue()) {
                failsNextSync = false;
                unsynced.clear();
                throw new IoError("sync");
            }
            owesSync = true;
            if (!syncsLate) {
                persist();
            }
        }

        @Override
        public void close() {
            if (owesSync) {
                persist();
            }
        }

        private void persist() {
            int size = unsynced.stream()
                    .mapToInt(sector -> sector.offset + sector.bytes.size())
                    .max()
                    .orElse(0);
            synced = grown(synced, size);
            unsynced.forEach(sector -> sector.bytes.copyTo(synced, sector.offset));
            unsynced.clear();
            owesSync = false;
        }

        void losePower() {
            unsynced.removeIf(_ -> random.nextBoolean());
            persist();
            cached = synced.clone();
        }
    }
}
