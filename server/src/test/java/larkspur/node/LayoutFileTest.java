package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import larkspur.directory.Founding;
import larkspur.directory.v1.Profile;
import larkspur.platform.ClusterSecret;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.DefaultLocale;

class LayoutFileTest {
    @TempDir
    Path folder;

    @Test
    void aFolderServesOnlyItsOwnNodeOfItsOwnCluster() throws IOException {
        LayoutFile.check(folder, "node 0", ClusterSecret.of("secret"));
        assertThatThrownBy(() -> LayoutFile.check(folder, "node 1", ClusterSecret.of("secret")))
                .hasMessageContaining("belongs to 'node 0'");
        assertThatThrownBy(() -> LayoutFile.check(folder, "node 0", ClusterSecret.of("other")))
                .hasMessageContaining("another --cluster-secret");
        assertThatCode(() -> LayoutFile.check(folder, "node 0", ClusterSecret.of("secret")))
                .doesNotThrowAnyException();

        Files.delete(folder.resolve("cluster"));
        assertThatCode(() -> LayoutFile.check(folder, "node 0", ClusterSecret.of("other")))
                .doesNotThrowAnyException();
    }

    /** That release compares the whole text, and so refuses the folder from then on. */
    @Test
    void aFolderOfTheFirstReleaseIsTakenOver() throws IOException {
        Files.writeString(folder.resolve("layout"), "node 0\n");
        assertThatThrownBy(() -> LayoutFile.check(folder, "node 1", ClusterSecret.of("secret")))
                .hasMessageContaining("belongs to 'node 0'");
        assertThat(folder.resolve("layout")).hasContent("node 0");

        LayoutFile.check(folder, "node 0", ClusterSecret.of("secret"));
        LayoutFile.check(folder, "node 0", ClusterSecret.of("secret"));
        assertThat(folder.resolve("layout")).content().startsWith("a release after 0.2.0, node 0\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"layout", "cluster"})
    void damageToAnyByteOfAFileIsMended(String name) throws IOException {
        LayoutFile.check(folder, "node 0", ClusterSecret.of("secret"));
        byte[] sound = Files.readAllBytes(folder.resolve(name));
        for (int offset = 0; offset < sound.length; offset++) {
            byte[] damaged = sound.clone();
            damaged[offset] ^= (byte) (1 << (offset % 8));
            Files.write(folder.resolve(name), damaged);
            LayoutFile.check(folder, "node 0", ClusterSecret.of("secret"));
            assertThat(folder.resolve(name)).hasBinaryContent(sound);
        }
    }

    @Test
    @DefaultLocale("ar-EG")
    void theMachinesLanguageIsNoPartOfALayout() throws IOException {
        String layout = "node 1 in "
                + new Founding(List.of(Profile.getDefaultInstance()), 24, List.of(), Map.of()).fingerprint();
        assertThat(layout).contains("1 founders, 24 shards");
        Files.writeString(folder.resolve("layout"), "a release after 0.1.0, " + layout.replace("24", "٢٤") + "\n");
        LayoutFile.check(folder, layout, ClusterSecret.of("secret"));
        assertThat(LayoutFile.nodeOf(folder)).contains(1);
    }

    @Test
    void aNewDataFolderIsSyncedIntoItsParents() throws IOException {
        Path syncs = folder.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            LayoutFile.check(folder.resolve("new/data"), "node 0", ClusterSecret.of("secret"));
            recording.dump(syncs);
        }
        assertThat(RecordingFile.readAllEvents(syncs))
                .map(sync -> Path.of(sync.getString("path")))
                .contains(folder, folder.resolve("new"), folder.resolve("new/data"));
    }
}
