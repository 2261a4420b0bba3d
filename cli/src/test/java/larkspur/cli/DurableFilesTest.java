package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import larkspur.certs.Authority;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file that is renamed into place outlives a loss of power only once its folder is synced. */
class DurableFilesTest {
    @Test
    void theKeysOfAClusterAndOfItsCaAreSyncedIntoTheirFolders(@TempDir Path dir) throws IOException {
        Path cluster = Files.createDirectory(dir.resolve("cluster"));
        Path syncs = dir.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            ClusterFile.writePrivately(ClusterFile.in(cluster), "{}");
            var _ = new Authority(dir.resolve("certs"));
            recording.dump(syncs);
        }
        assertThat(RecordingFile.readAllEvents(syncs))
                .map(sync -> Path.of(sync.getString("path")))
                .contains(cluster, dir.resolve("certs"));
    }
}
