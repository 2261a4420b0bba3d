package larkspur.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
    @Test
    void aUsersOtherFilesAreLeftAloneAndSoIsTheFolderThatHoldsThem(@TempDir Path folder) throws IOException {
        Path log = Files.createDirectory(folder.resolve("log"));
        Path segment = Files.createFile(log.resolve("1.log"));
        Path notes = Files.createFile(folder.resolve("notes"));
        Files.createSymbolicLink(log.resolve("link"), notes);
        for (Path path : List.of(folder, log, segment, notes)) {
            Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
        }

        PrivateFiles.restrictContents(folder, "log");

        assertThat(List.of(mode(log), mode(segment))).containsOnly("rwx------");
        assertThat(List.of(mode(folder), mode(notes))).containsOnly("rwxr-xr-x");

        Files.delete(notes);
        PrivateFiles.restrictContents(folder, "log");

        assertThat(mode(folder)).isEqualTo("rwx------");
    }

    private static String mode(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }
}
