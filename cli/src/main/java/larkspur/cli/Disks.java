package larkspur.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/** What can become of a folder while its node is not running. */
final class Disks {
    private Disks() {}

    static void delete(Path folder) throws IOException {
        for (Path path : walk(folder).stream().sorted(Comparator.reverseOrder()).toList()) {
            Files.delete(path);
        }
    }

    static void copy(Path folder, Path copy) throws IOException {
        for (Path path : walk(folder)) {
            Files.copy(path, copy.resolve(folder.relativize(path)));
        }
    }

    /** The files that match a glob, taken from the folder. */
    static List<Path> find(Path folder, String glob) throws IOException {
        var matcher = folder.getFileSystem().getPathMatcher("glob:" + glob);
        return walk(folder).stream()
                .filter(path -> matcher.matches(folder.relativize(path)))
                .toList();
    }

    /** As {@link #find}, but the node may be running, and a file may vanish under the search. */
    static boolean holds(Path folder, String glob) throws IOException {
        try {
            return !find(folder, glob).isEmpty();
        } catch (UncheckedIOException _) {
            return false;
        }
    }

    /** Flips one bit among what was written, since a log's files begin as zeros. Returns whether there was any. */
    static boolean flipBit(Path file, RandomGenerator random) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int end = bytes.length;
        while (end > 0 && bytes[end - 1] == 0) {
            end--;
        }
        if (end == 0) {
            return false;
        }
        int place = random.nextInt(end);
        while (bytes[place] == 0) {
            place++;
        }
        bytes[place] ^= 1;
        Files.write(file, bytes);
        return true;
    }

    private static List<Path> walk(Path folder) throws IOException {
        try (var paths = Files.walk(folder)) {
            return paths.sorted().toList();
        }
    }
}
