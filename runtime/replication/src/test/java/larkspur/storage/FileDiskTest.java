package larkspur.storage;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import larkspur.platform.StorageFailure;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileDiskTest {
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
