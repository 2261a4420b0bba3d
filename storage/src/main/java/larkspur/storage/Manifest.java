package larkspur.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import larkspur.platform.Disk;

/**
 * Which files make up a database. A new manifest takes effect when it gets its name, and the one with the highest number counts.
 *
 * @param number rises with each manifest, and is above the number in any file's name, so that no name is used twice
 * @param files their names, newest first
 */
record Manifest(long number, Position checkpoint, List<String> files) {
    private static final byte VERSION = 1;
    private static final String SUFFIX = ".manifest";
    private static final String PARTIAL = "manifest.partial";

    /** The manifest that counts, if the folder has any. */
    static Optional<Manifest> read(Disk disk, String folder) {
        List<String> names = disk.list(folder);
        return names.reversed().stream()
                .filter(name -> name.endsWith(SUFFIX))
                .findFirst()
                .map(name -> {
                    String path = folder + "/" + name;
                    try (Disk.File file = disk.open(path)) {
                        Manifest manifest = decode(Sealed.read(file, 0, Math.toIntExact(file.size()), path));
                        if (!names.containsAll(manifest.files)) {
                            throw new Corruption("A file that " + path + " names is missing");
                        }
                        return manifest;
                    }
                });
    }

    private static Manifest decode(ByteBuffer fields) {
        Versions.require("manifest", fields.get(), VERSION);
        return new Manifest(
                fields.getLong(),
                new Position(fields.getInt(), fields.getLong()),
                US_ASCII.decode(fields).toString().lines().toList());
    }

    static String nameOf(long number, String suffix) {
        return String.format(Locale.ROOT, "%012d%s", number, suffix);
    }

    String name() {
        return nameOf(number, SUFFIX);
    }

    /** It is durable on return. */
    void write(Disk disk, String folder) {
        byte[] names = String.join("\n", files).getBytes(US_ASCII);
        ByteBuffer fields = ByteBuffer.allocate(
                        1 + 2 * Long.BYTES + Integer.BYTES + names.length + Sealed.CHECKSUM_BYTES)
                .put(VERSION)
                .putLong(number)
                .putInt(checkpoint.term())
                .putLong(checkpoint.index())
                .put(names);
        String partial = folder + "/" + PARTIAL;
        disk.delete(partial);
        try (Disk.File file = disk.open(partial)) {
            file.write(0, Sealed.seal(fields, 0).flip());
            file.sync();
        }
        disk.rename(partial, folder + "/" + name());
    }

    /** Deletes what a crash left behind: unfinished files, merged ones and earlier manifests. */
    void deleteOtherFiles(Disk disk, String folder) {
        disk.list(folder).stream()
                .filter(name -> !name.equals(name()) && !files.contains(name))
                .forEach(name -> disk.delete(folder + "/" + name));
    }
}
