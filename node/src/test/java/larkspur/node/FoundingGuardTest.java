package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import larkspur.archive.FolderVault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoundingGuardTest {
    private static final String ID = "0123456789abcdef";

    @TempDir
    Path archive;

    @Test
    void aPlaceThatNoClusterHasUsedAllowsANewOne() throws Exception {
        Files.createDirectory(archive.resolve("lost+found"));

        assertThatCode(() -> FoundingGuard.await(new FolderVault(archive), () -> false, Duration.ZERO))
                .doesNotThrowAnyException();
    }

    @Test
    void anArchiveThatIsUsedOrCannotBeListedForbidsANewCluster() throws Exception {
        Files.createDirectory(archive.resolve(ID));

        assertThatThrownBy(() -> FoundingGuard.await(new FolderVault(archive), () -> false, Duration.ZERO))
                .hasMessageContainingAll(ID, "backup", "--join", "empty folder or prefix");
        assertThatThrownBy(() ->
                        FoundingGuard.await(new FolderVault(archive.resolve("unmounted")), () -> false, Duration.ZERO))
                .hasMessageContaining("can't be listed");
    }

    @Test
    void aWipedFounderWaitsForOneThatStartsLater() throws Exception {
        Files.createDirectory(archive.resolve(ID));
        AtomicInteger asked = new AtomicInteger();

        FoundingGuard.await(new FolderVault(archive), () -> asked.incrementAndGet() == 2, Duration.ofHours(1));

        assertThat(asked).hasValue(2);
    }
}
