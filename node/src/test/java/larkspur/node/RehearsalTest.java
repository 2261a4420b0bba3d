package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RehearsalTest {
    @TempDir
    Path dataDir;

    @Test
    void itTakesOrdersAllTheWayAndLeavesNothingBehind() throws Exception {
        Files.createDirectories(dataDir.resolve("rehearsal/node-0/left-by-a-crash"));
        Files.writeString(dataDir.resolve("layout"), "the real node's");

        assertThat(Rehearsal.run(dataDir, Duration.ofSeconds(12))).isPositive();

        assertThat(dataDir.toFile().list()).containsExactlyInAnyOrder("layout", "storage.lock");
    }
}
