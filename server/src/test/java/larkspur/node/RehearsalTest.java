package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import larkspur.storage.FileDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RehearsalTest {
    private static final Duration LONGEST = Duration.ofMinutes(5);

    @TempDir
    Path dataDir;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRehearsalTakesOrdersAllTheWayAndLeavesNothingBehind(boolean secure) throws Exception {
        Files.createDirectories(dataDir.resolve("rehearsal/node-0/left-by-a-crash"));
        Files.writeString(dataDir.resolve("layout"), "the real node's");

        try (FileDisk disk = new FileDisk(dataDir)) {
            assertThat(Rehearsal.run(disk, dataDir, LONGEST, Rehearsal.Kind.BRIEF, secure, () -> true))
                    .isGreaterThanOrEqualTo(Rehearsal.Kind.BRIEF.orders);
        }

        assertThat(dataDir.toFile().list()).containsExactlyInAnyOrder("layout", "storage.lock");
    }

    @Test
    void aFullRehearsalStopsOnceTheDiskHasNoRoom() throws Exception {
        AtomicInteger looks = new AtomicInteger();

        try (FileDisk disk = new FileDisk(dataDir)) {
            assertThat(Rehearsal.run(
                            disk, dataDir, LONGEST, Rehearsal.Kind.FULL, false, () -> looks.incrementAndGet() < 10))
                    .isLessThan(Rehearsal.Kind.FULL.orders);
        }

        assertThat(looks).hasValue(10);
        assertThat(dataDir.toFile().list()).containsExactly("storage.lock");
    }
}
