package larkspur.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.platform.Disk;

/**
 * Which files make up a database. A new manifest takes effect when it gets its name, and the one with the highest number counts.
 *
 * <p>Its file is a version (1 byte), the number (8), the checkpoint's term (4) and index (8), a line for each file, and a CRC-32C. A
 * line is the file's name and its fingerprint in hexadecimal. Version 3 may add the file's {@link Cut} to a line, and end with a line for the list
 * of {@link SealedRuns}. It is written only then, so earlier releases can read the manifests of a store that has never been cut.
 *
 * @param number rises with each manifest, and is above the number in any file's name, so that no name is used twice
 * @param files newest first
 * @param runs the list of sealed runs, if there are any
 */
record Manifest(long number, Position checkpoint, List<Entry> files, Optional<Entry> runs) {
    private static final byte VERSION = 3;
    private static final byte VERSION_WITHOUT_SEALING = 2;
    private static final String SUFFIX = ".manifest";
    private static final String PARTIAL = "manifest.partial";

    /**
     * A name alone would not do. Names start again when a replica is rebuilt, so a backup that is copied over the folder can put
     * another sound file under the same one.
     *
     * @param fingerprint the file's {@link SortedFile#fingerprint}. Version 1 has none
     * @param cut what is yet to be done with this file and all older ones
     */
    record Entry(String name, OptionalLong fingerprint, Cut cut) {
        static Entry of(SortedFile file, Cut cut) {
            return new Entry(file.name, OptionalLong.of(file.fingerprint), cut);
        }

        /** Throws {@link Corruption} if the name now belongs to another file. */
        SortedFile open(Disk disk, IndexCache cache, String folder) {
            SortedFile file = new SortedFile(disk, cache, folder, name);
            if (fingerprint.orElse(file.fingerprint) != file.fingerprint) {
                file.close();
                throw new Corruption(folder + "/" + name + " is not the file that the manifest names");
            }
            return file;
        }

        private static Entry parse(String line) {
            List<String> words = List.of(line.split(" ", -1));
            return new Entry(
                    words.getFirst(),
                    words.size() > 1
                            ? OptionalLong.of(HexFormat.fromHexDigitsToLong(words.get(1)))
                            : OptionalLong.empty(),
                    words.size() > 2 ? Cut.valueOf(words.get(2)) : Cut.NONE);
        }

        private String line() {
            return fingerprint.isEmpty()
                    ? name
                    : name + " " + HexFormat.of().toHexDigits(fingerprint.getAsLong())
                            + (cut == Cut.NONE ? "" : " " + cut);
        }
    }

    /** The manifest that counts, if the folder has any. All its files are there. */
    static Optional<Manifest> read(Disk disk, String folder) {
        List<String> names = disk.list(folder);
        Optional<Manifest> latest = readLatest(disk, folder, names);
        if (latest.isPresent() && !names.containsAll(latest.get().fileNames())) {
            throw new Corruption("A file that " + folder + "/" + latest.get().name() + " names is missing");
        }
        return latest;
    }

    /** See {@link Database.Engine#lastCheckpoint}. */
    static Position lastCheckpoint(Disk disk, String folder) {
        try {
            return readLatest(disk, folder, disk.list(folder))
                    .map(Manifest::checkpoint)
                    .orElse(Position.START);
        } catch (Corruption _) {
            return Position.START;
        }
    }

    private static Optional<Manifest> readLatest(Disk disk, String folder, List<String> names) {
        return names.reversed().stream()
                .filter(name -> name.endsWith(SUFFIX))
                .findFirst()
                .map(name -> {
                    String path = folder + "/" + name;
                    try (Disk.File file = disk.open(path)) {
                        return decode(Checksummed.read(file, 0, Math.toIntExact(file.size()), path));
                    }
                });
    }

    private static Manifest decode(ByteBuffer fields) {
        Versions.requireUpTo("manifest", fields.get(), VERSION);
        long number = fields.getLong();
        Position checkpoint = new Position(fields.getInt(), fields.getLong());
        Map<Boolean, List<Entry>> byIsList = US_ASCII.decode(fields)
                .toString()
                .lines()
                .map(Entry::parse)
                .collect(Collectors.partitioningBy(entry -> entry.name.endsWith(SealedRuns.LIST_SUFFIX)));
        return new Manifest(
                number,
                checkpoint,
                byIsList.getOrDefault(false, List.of()),
                byIsList.getOrDefault(true, List.of()).stream().findFirst());
    }

    static String nameOf(long number, String suffix) {
        return String.format(Locale.ROOT, "%012d%s", number, suffix);
    }

    String name() {
        return nameOf(number, SUFFIX);
    }

    /** All but the sealed files'. */
    List<String> fileNames() {
        return entries().map(Entry::name).toList();
    }

    private Stream<Entry> entries() {
        return Stream.concat(files.stream(), runs.stream());
    }

    /** Of the file with this name. */
    Cut cutOf(String name) {
        return files.stream()
                .filter(entry -> entry.name.equals(name))
                .map(Entry::cut)
                .findFirst()
                .orElse(Cut.NONE);
    }

    private byte version() {
        return runs.isEmpty() && files.stream().allMatch(entry -> entry.cut == Cut.NONE)
                ? VERSION_WITHOUT_SEALING
                : VERSION;
    }

    /** It is durable on return. */
    void write(Disk disk, String folder) {
        byte[] names =
                entries().map(Entry::line).collect(Collectors.joining("\n")).getBytes(US_ASCII);
        ByteBuffer fields = ByteBuffer.allocate(
                        1 + 2 * Long.BYTES + Integer.BYTES + names.length + Checksummed.CHECKSUM_BYTES)
                .put(version())
                .putLong(number)
                .putInt(checkpoint.term())
                .putLong(checkpoint.index())
                .put(names);
        String partial = folder + "/" + PARTIAL;
        disk.delete(partial);
        try (Disk.File file = disk.open(partial)) {
            file.write(0, Checksummed.end(fields, 0).flip());
            file.sync();
        }
        disk.rename(partial, folder + "/" + name());
    }

    /** Deletes what a crash left behind: unfinished files, merged ones and earlier manifests. */
    void deleteOtherFiles(Disk disk, String folder, Set<String> sealed) {
        disk.list(folder).stream()
                .filter(name -> !sealed.contains(name)
                        && !name.equals(name())
                        && !fileNames().contains(name))
                .forEach(name -> disk.delete(folder + "/" + name));
    }
}
