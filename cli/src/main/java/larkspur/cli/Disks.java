package larkspur.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** What can become of a folder while its node is not running. */
final class Disks {
    /** Harms a file, and returns whether it held anything to harm. */
    interface Damage {
        boolean apply(Path file, RandomGenerator random) throws IOException;
    }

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

    /** Whether a file that matches is not empty. The node may be running, so a file may have just been created, or vanish under the search. */
    static boolean holds(Path folder, String glob) throws IOException {
        try {
            return find(folder, glob).stream().anyMatch(file -> file.toFile().length() > 0);
        } catch (UncheckedIOException _) {
            return false;
        }
    }

    static boolean flipBit(Path file, RandomGenerator random) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        OptionalInt place = writtenPlace(bytes, random);
        if (place.isPresent()) {
            bytes[place.getAsInt()] ^= 1;
            Files.write(file, bytes);
        }
        return place.isPresent();
    }

    static boolean truncate(Path file, RandomGenerator random) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        OptionalInt place = writtenPlace(bytes, random);
        if (place.isPresent()) {
            Files.write(file, Arrays.copyOf(bytes, place.getAsInt()));
        }
        return place.isPresent();
    }

    /** A byte that is not zero, since a log's files are all zeros until they are written. */
    private static OptionalInt writtenPlace(byte[] bytes, RandomGenerator random) {
        int end = bytes.length;
        while (end > 0 && bytes[end - 1] == 0) {
            end--;
        }
        return IntStream.range(end == 0 ? 0 : random.nextInt(end), end)
                .filter(place -> bytes[place] != 0)
                .findFirst();
    }

    private static List<Path> walk(Path folder) throws IOException {
        try (var paths = Files.walk(folder)) {
            return paths.sorted().toList();
        }
    }
}
