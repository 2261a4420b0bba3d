package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DisksTest {
    @Test
    void aFileThatHasOnlyBeenCreatedIsNotYetThereToDamage(@TempDir Path folder) throws IOException {
        Path file = Files.createFile(folder.resolve("1.sst"));
        assertThat(Disks.holds(folder, "*.sst")).isFalse();

        Files.writeString(file, "rows");
        assertThat(Disks.holds(folder, "*.sst")).isTrue();
    }
}
