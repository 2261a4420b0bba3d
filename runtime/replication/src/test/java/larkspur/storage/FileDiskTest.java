package larkspur.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import larkspur.platform.StorageFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileDiskTest {
    /** The small disk is mounted in another process's namespace, and reached through that process's root. */
    @Test
    void aDiskWithoutInodesIsFullThoughItHasBytesToSpare(@TempDir Path root) throws IOException {
        String mount = "mount -t tmpfs -o size=400m,nr_inodes=100 none . && echo && read end";
        Process owner = new ProcessBuilder("sh", "-c", "exec unshare -rm sh -c '" + mount + "'")
                .directory(root.toFile())
                .start();
        try {
            assumeTrue(owner.getInputStream().read() >= 0, "This system allows no user namespaces");
            try (FileDisk disk = new FileDisk(Path.of("/proc/" + owner.pid() + "/root" + root.toRealPath()))) {
                assertThat(disk.spareBytes("stores")).isPositive();
                assertThatThrownBy(() -> IntStream.range(0, 100)
                                .forEach(number -> disk.open("file-" + number).close()))
                        .isInstanceOf(DiskFull.class);
                assertThat(disk.spareBytes("stores")).isNegative();
            }
        } finally {
            owner.destroy();
        }
    }

    /** A name that is taken stands in for the lack of room, since the error itself is not looked at. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFolderOrALinkThatCannotBeMadeOnAFullDiskIsPutDownToThat(boolean full, @TempDir Path root) {
        Class<?> expected = full ? DiskFull.class : StorageFailure.class;
        try (FileDisk disk = new FileDisk(root, _ -> full)) {
            disk.open("taken").close();
            assertThatThrownBy(() -> disk.open("taken/file")).isExactlyInstanceOf(expected);
            assertThatThrownBy(() -> disk.link("storage.lock", "taken")).isExactlyInstanceOf(expected);
        }
    }
}
