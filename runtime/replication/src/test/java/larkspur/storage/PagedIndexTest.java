package larkspur.storage;

import static larkspur.storage.Fixtures.effect;
import static larkspur.storage.Fixtures.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import larkspur.platform.Disk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The file has every even number as a key, and an index of many pages. */
class PagedIndexTest {
    private static final int KEYS = 100_000;

    private final Block block = new BlockPool().take();
    private FileDisk disk;

    @BeforeEach
    void writeFile(@TempDir Path root) {
        disk = new FileDisk(root);
        try (SortedFileWriter writer = new SortedFileWriter(disk.open("rows/file"), Block.Packing.QUICK)) {
            IntStream.range(0, KEYS)
                    .forEach(half -> writer.add(effect(Effect.Kind.INSERT, nameOf(2 * half), "v".repeat(100))));
            writer.finish(true);
        }
    }

    @AfterEach
    void closeDisk() {
        disk.close();
    }

    @Test
    void aPagedFileFindsEveryKeyThatItHasAndNoOther() {
        try (SortedFile file = new SortedFile(disk, "rows", "file", 0)) {
            assertThat(foundIn(file))
                    .isEqualTo(IntStream.range(0, KEYS)
                            .map(half -> 2 * half)
                            .boxed()
                            .toList());
        }
    }

    /** Zeros in a filter would say that its keys are absent. */
    @Test
    void damageAfterTheStartHidesNoKeyAndReachesOnlyAnIndexThatIsLeftOnDisk() {
        try (SortedFile paged = new SortedFile(disk, "rows", "file", 0);
                SortedFile inMemory = new SortedFile(disk, "rows", "file", Long.MAX_VALUE);
                Disk.File raw = disk.open("rows/file")) {
            raw.write(paged.sections[0].place.indexAt(), ByteBuffer.allocate(64));

            assertThat(foundIn(inMemory)).hasSize(KEYS);
            assertThatThrownBy(() -> foundIn(paged)).isInstanceOf(Corruption.class);
        }
    }

    private List<Integer> foundIn(SortedFile file) {
        return IntStream.range(0, 2 * KEYS)
                .filter(number -> {
                    Key key = key(nameOf(number));
                    return file.find(key, key.head(), BloomFilter.hash(key.bytes(), 0, key.bytes().length), block);
                })
                .boxed()
                .toList();
    }

    private static String nameOf(int number) {
        return "order-" + (1_000_000 + number);
    }
}
