package larkspur.storage;

import static larkspur.storage.Fixtures.effect;
import static larkspur.storage.Fixtures.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.platform.Disk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The file has every even number as a key, and an index of many pages. */
class PagedIndexTest {
    private static final int KEYS = 100_000;

    private IndexCache cache = new IndexCache(IndexCache.USUAL_BYTES);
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
        try (SortedFile file = new SortedFile(disk, cache, "rows", "file", 0)) {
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
        try (SortedFile paged = new SortedFile(disk, cache, "rows", "file", 0);
                SortedFile inMemory = new SortedFile(disk, cache, "rows", "file", Long.MAX_VALUE);
                Disk.File raw = disk.open("rows/file")) {
            raw.write(paged.sections[0].place.indexAt(), ByteBuffer.allocate(64));

            assertThat(foundIn(inMemory)).hasSize(KEYS);
            assertThatThrownBy(() -> foundIn(paged)).isInstanceOf(Corruption.class);
        }
    }

    /** Pages are replaced all the time, also while another thread is reading them. */
    @Test
    void threadsThatShareATinyCacheFindEveryKeyAndKeepWithinItsBudget() {
        cache = new IndexCache(2 * IndexCache.PAGE_BYTES);
        try (SortedFile file = new SortedFile(disk, cache, "rows", "file");
                ExecutorService threads = Executors.newFixedThreadPool(3)) {
            List<Future<List<Integer>>> readers = Stream.generate(() -> threads.submit(() -> foundIn(file)))
                    .limit(3)
                    .toList();

            assertThat(readers).allSatisfy(found -> assertThat(found.get()).hasSize(KEYS));
            assertThat(cache.heldBytes()).isBetween(1L, 2L * IndexCache.PAGE_BYTES);
        }
    }

    @Test
    void aPageIsReadOnceAndAClosedFilesMemoryServesTheNext() {
        long pages;
        try (SortedFile file = new SortedFile(disk, cache, "rows", "file", 0)) {
            assertThat(foundIn(file)).hasSize(KEYS);
            pages = cache.misses();
            assertThat(foundIn(file)).hasSize(KEYS);
            assertThat(cache.misses()).isEqualTo(pages);
        }
        new SortedFile(disk, cache, "rows", "file").close();

        try (SortedFile file = new SortedFile(disk, cache, "rows", "file", 0)) {
            assertThat(foundIn(file)).hasSize(KEYS);
            assertThat(cache.heldBytes()).isEqualTo(pages * IndexCache.PAGE_BYTES);
        }
    }

    private List<Integer> foundIn(SortedFile file) {
        Block block = new BlockPool().take();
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
