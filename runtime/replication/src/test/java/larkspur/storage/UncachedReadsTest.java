package larkspur.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import larkspur.platform.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class UncachedReadsTest {
    private static final Key KEY = Key.of(ByteString.copyFromUtf8("an order"));
    private static final ByteString VALUE = ByteString.copyFromUtf8("a teapot");

    @TempDir
    private Path root;

    @Test
    @EnabledOnOs(OS.LINUX)
    void aReadThatMayNotWaitIsCutShortUntilItsBlockHasBeenFetched() throws Exception {
        try (FileDisk disk = new FileDisk(root);
                Database database = new SortedEngine(disk, Runnable::run).open("rows", () -> {})) {
            database.write(SortedEffects.of(Stream.of(new Effect(Effect.Kind.INSERT, KEY, VALUE))), new Position(1, 1));
            evict(disk);
            database.allowWaiting(false);

            NotCached miss = catchThrowableOfType(NotCached.class, () -> database.get(KEY));
            assertThat(miss).isNotNull();
            miss.fetch();

            assertThat(database.get(KEY)).isEqualTo(VALUE);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void prefetchedBytesComeIntoTheCacheWithoutARead() throws Exception {
        try (FileDisk disk = new FileDisk(root);
                Disk.File file = disk.open("rows/file")) {
            file.write(0, ByteBuffer.allocate(1 << 20));
            file.sync();
            evict(disk);
            assertThat(file.isCached(500_001, 7000)).isFalse();

            file.prefetch(500_001, 7000);

            await().atMost(Duration.ofMinutes(1)).until(() -> file.isCached(500_001, 7000));
        }
    }

    private void evict(FileDisk disk) throws Exception {
        assumeTrue(!Files.getFileStore(root).type().equals("tmpfs"), "nothing leaves this file system's cache");
        for (String name : disk.list("rows")) {
            Process evict = new ProcessBuilder(
                            "dd", "if=" + root.resolve("rows").resolve(name), "iflag=nocache", "count=0")
                    .start();
            assertThat(evict.waitFor()).isZero();
        }
    }
}
