package larkspur.storage;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.platform.Disk;

/**
 * A database's sealed runs at one moment, of which a newer hides an older. They are listed in a file of their own, so that a
 * checkpoint's manifest does not grow with history.
 *
 * <p>That file is a version (1 byte), the number of runs (4), the runs from the newest, and a CRC-32C. A run is whether it is listed (1),
 * whether it is final (1), the number of its files (4), and their {@linkplain SealedFile.Summary summaries}.
 */
final class SealedRuns {
    static final SealedRuns NONE = new SealedRuns(List.of());
    static final String LIST_SUFFIX = ".runs";
    private static final byte VERSION = 1;

    /** Newest first. */
    final List<SealedRun> all;

    final Set<String> names;
    final long sizeBytes;
    final long rows;
    /** Of the runs that are not final. */
    final long ungatheredBytes;

    private final List<List<SealedRun>> byTable;

    SealedRuns(List<SealedRun> all) {
        this.all = List.copyOf(all);
        this.names = files().map(SealedFile::name).collect(Collectors.toUnmodifiableSet());
        this.sizeBytes = all.stream().mapToLong(SealedRun::sizeBytes).sum();
        this.rows = files().mapToLong(file -> file.summary.rows()).sum();
        this.ungatheredBytes =
                ungathered().stream().mapToLong(SealedRun::sizeBytes).sum();
        this.byTable = IntStream.range(0, Key.TABLES)
                .mapToObj(
                        table -> all.stream().filter(run -> run.table == table).toList())
                .toList();
    }

    /** Throws {@link Corruption} if the list is damaged, or a file that it names is missing and may not be absent. It opens none of those. */
    static SealedRuns read(Disk disk, IndexCache cache, String folder, Manifest manifest, AbsentList absent) {
        if (manifest.runs().isEmpty()) {
            return NONE;
        }
        Manifest.Entry entry = manifest.runs().get();
        String path = folder + "/" + entry.name();
        byte[] stored;
        try (Disk.File file = disk.open(path)) {
            stored = file.read(0, Math.toIntExact(file.size()));
        }
        ByteBuffer list = Checksummed.check(stored, stored.length, path);
        if (!entry.fingerprint().equals(fingerprintOf(stored))) {
            throw new Corruption(path + " is not the file that the manifest names");
        }
        Versions.require("list of sealed files", list.get(), VERSION);
        List<SealedRun> runs = new ArrayList<>();
        for (int runsLeft = list.getInt(); runsLeft > 0; runsLeft--) {
            boolean listed = list.get() != 0;
            boolean isFinal = list.get() != 0;
            List<SealedFile> files = new ArrayList<>();
            for (int filesLeft = list.getInt(); filesLeft > 0; filesLeft--) {
                files.add(new SealedFile(disk, cache, folder, absent, SealedFile.Summary.read(list)));
            }
            runs.add(new SealedRun(files, listed, isFinal));
        }
        SealedRuns read = new SealedRuns(runs);
        absent.load(disk, folder, read);
        return read;
    }

    /** It is durable on return. */
    Manifest.Entry write(Disk disk, String folder, String name) {
        byte[] list = encode();
        byte[] stored = new byte[list.length + Checksummed.CHECKSUM_BYTES];
        Checksummed.end(ByteBuffer.wrap(stored).put(list), 0);
        try (Disk.File file = disk.open(folder + "/" + name)) {
            file.write(0, ByteBuffer.wrap(stored));
            file.sync();
        }
        return new Manifest.Entry(name, fingerprintOf(stored), Cut.NONE);
    }

    private byte[] encode() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataOutputStream out = new DataOutputStream(bytes)) {
            out.writeByte(VERSION);
            out.writeInt(all.size());
            for (SealedRun run : all) {
                out.writeBoolean(run.listed);
                out.writeBoolean(run.isFinal);
                out.writeInt(run.files.size());
                for (SealedFile file : run.files) {
                    file.summary.writeTo(out);
                }
            }
        } catch (IOException e) {
            throw new AssertionError("an array can't fail to be written", e);
        }
        return bytes.toByteArray();
    }

    private static OptionalLong fingerprintOf(byte[] stored) {
        int checksum = ByteBuffer.wrap(stored).getInt(stored.length - Checksummed.CHECKSUM_BYTES);
        return OptionalLong.of((long) stored.length << Integer.SIZE | Integer.toUnsignedLong(checksum));
    }

    /** Newest first. */
    List<SealedRun> of(int table) {
        return byTable.get(table);
    }

    /** They are newer than all final runs of their tables. */
    List<SealedRun> ungathered() {
        return all.stream().filter(run -> !run.isFinal).toList();
    }

    boolean isUngathered(String name) {
        return ungathered().stream()
                .flatMap(run -> run.files.stream())
                .anyMatch(file -> file.name().equals(name));
    }

    /** The latest time in the table's final runs. */
    long endOfFinalRuns(int table) {
        return of(table).stream()
                .filter(run -> run.isFinal)
                .mapToLong(run -> run.times.lastMillis())
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /** See {@link Database#endsOfRuns}. A run of late rows ends no later than an older one, and so adds none. */
    NavigableSet<Long> endsOfRuns(int table) {
        NavigableSet<Long> ends = new TreeSet<>();
        for (SealedRun run : of(table).reversed()) {
            ends.add(Math.max(run.times.lastMillis(), ends.isEmpty() ? Long.MIN_VALUE : ends.last()));
        }
        return ends;
    }

    /** Those of the files that the range reaches. */
    long rowsWithin(Key from, Key to) {
        return of(from.table()).stream()
                .flatMap(run -> run.files.stream())
                .map(file -> file.summary)
                .filter(file -> file.firstKey().isBefore(to) && !file.lastKey().isBefore(from))
                .mapToLong(SealedFile.Summary::rows)
                .sum();
    }

    Stream<SealedFile> files() {
        return all.stream().flatMap(run -> run.files.stream());
    }

    /** With new runs in the place of those that they have taken in. */
    SealedRuns with(List<SealedRun> newest, List<SealedRun> taken) {
        return new SealedRuns(Stream.concat(newest.stream(), all.stream().filter(run -> !taken.contains(run)))
                .toList());
    }

    /** With each file replaced by one or none. */
    SealedRuns map(Function<SealedFile, Stream<SealedFile>> replacement) {
        List<SealedRun> runs = new ArrayList<>();
        for (SealedRun run : all) {
            List<SealedFile> files = run.files.stream().flatMap(replacement).toList();
            if (!files.isEmpty()) {
                runs.add(files.equals(run.files) ? run : new SealedRun(files, run.listed, run.isFinal));
            }
        }
        return new SealedRuns(runs);
    }
}
