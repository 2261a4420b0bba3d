package larkspur.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.platform.Disk;
import larkspur.platform.StorageFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class OpenFilesTest {
    private static final int FILES = 40;
    private static final int MOST_OPEN = 5;

    @TempDir
    private Path folder;

    @Test
    @EnabledOnOs(OS.LINUX)
    void threadsReadManyFilesThroughFewDescriptorsAndMappings() throws IOException {
        try (FileDisk disk = new FileDisk(folder)) {
            List<Disk.File> files = openAll(disk);

            IntStream.range(0, 4)
                    .parallel()
                    .forEach(thread -> new SplittableRandom(thread)
                            .ints(3000, 0, FILES)
                            .forEach(number -> {
                                assertThat(files.get(number).read(0, 1)).containsExactly(number);
                                // Only the loop asks this.
                                var _ = thread == 0 && files.get(number).isCached(0, 1);
                            }));

            assertThat(descriptors()).isBetween(1L, (long) MOST_OPEN);
            assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
                    .filteredOn(line -> line.contains(folder + "/sealed/"))
                    .hasSizeLessThanOrEqualTo(MOST_OPEN);
            files.forEach(Disk.File::close);
            assertThat(descriptors()).isZero();
        }
    }

    @Test
    void theLoopDoesNotOpenAFileAndAClosedOneIsNotMadeAnew() {
        try (FileDisk disk = new FileDisk(folder)) {
            Disk.File file = openAll(disk).getFirst();
            assertThat(file.isCached(0, 1)).isFalse();
            file.read(0, 1);
            assertThat(file.isCached(0, 1)).isTrue();

            file.close();
            disk.delete("sealed/0");
            assertThatThrownBy(() -> file.read(0, 1)).isInstanceOf(StorageFailure.class);
            assertThat(disk.list("sealed")).doesNotContain("0");
        }
    }

    private static List<Disk.File> openAll(Disk disk) {
        OpenFiles open = new OpenFiles(MOST_OPEN);
        return IntStream.range(0, FILES)
                .mapToObj(number -> {
                    try (Disk.File file = disk.open("sealed/" + number)) {
                        file.write(0, ByteBuffer.wrap(new byte[] {(byte) number}));
                    }
                    return open.open(disk, "sealed/" + number);
                })
                .toList();
    }

    private long descriptors() throws IOException {
        Path sealed = folder.toRealPath().resolve("sealed");
        try (Stream<Path> links = Files.list(Path.of("/proc/self/fd"))) {
            return links.filter(link -> leadsInto(link, sealed)).count();
        }
    }

    private static boolean leadsInto(Path link, Path folder) {
        try {
            return Files.readSymbolicLink(link).startsWith(folder);
        } catch (IOException _) {
            // Another thread has closed it.
            return false;
        }
    }
}
