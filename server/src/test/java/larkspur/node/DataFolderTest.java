package larkspur.node;

import static larkspur.archive.Syncs.syncedBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import larkspur.archive.FolderObjectStore;
import larkspur.directory.ClusterId;
import larkspur.directory.History;
import larkspur.directory.MapFile;
import larkspur.directory.v1.News;
import larkspur.platform.ClusterSecret;
import larkspur.storage.FileDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
    @TempDir
    Path folder;

    private void writeLog() throws IOException {
        Files.writeString(Files.createDirectories(folder.resolve("log")).resolve("000000000001.log"), "entries");
    }

    @Test
    void aFoundedFolderKeepsItsIdUntilAllItsReplicasAreGone() throws IOException {
        String id = DataFolder.found(folder);
        assertThat(DataFolder.identify(folder).cluster()).isEqualTo(id);
        Files.delete(folder.resolve("stores"));
        assertThat(DataFolder.identify(folder).cluster()).isEqualTo(ClusterId.NONE);
    }

    /** The operator has made the upper folder, and synced nothing. */
    @Test
    void aFoundedFoldersNameAndThoseAboveItAreSynced() throws IOException {
        Path upper = Files.createDirectory(folder.toRealPath().resolve("upper"));
        Path syncs = folder.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            DataFolder.found(upper.resolve("data"));
            recording.dump(syncs);
        }
        assertThat(RecordingFile.readAllEvents(syncs))
                .map(sync -> Path.of(sync.getString("path")))
                .contains(folder.toRealPath(), upper, upper.resolve("data"));
    }

    @Test
    void aStartWhileTheReplicasAreNotMountedDeletesNothing() throws IOException {
        try (FileDisk disk = new FileDisk(folder)) {
            MapFile.save(
                    disk, News.newBuilder().setCluster("ours").setVersion(5).build());
        }
        assertThat(DataFolder.identify(folder)).isEqualTo(new History("ours", List.of(), 5));
        Files.createSymbolicLink(folder.resolve("log"), folder.resolve("unmounted"));
        assertThatThrownBy(() -> DataFolder.identify(folder)).hasMessageContaining("can't be listed");
    }

    @Test
    void onlyAFolderThatAnEarlierReleaseWroteMayStartWithoutAnId() throws IOException {
        writeLog();
        assertThat(DataFolder.identify(folder).cluster()).isEqualTo(ClusterId.NONE);
        LayoutFile.check(folder, "node 0", ClusterSecret.of("secret"));
        assertThat(DataFolder.identify(folder).cluster()).isEqualTo(ClusterId.NONE);
        Files.writeString(folder.resolve("layout"), "a release after 0.1.0, node 0\n");
        confirm();
        assertThat(DataFolder.identify(folder).cluster()).isEqualTo(ClusterId.UPGRADED);
        LayoutFile.check(folder, "node 0", ClusterSecret.of("secret"));
        assertThat(DataFolder.identify(folder).cluster()).isEqualTo(ClusterId.UPGRADED);
    }

    @Test
    void anUpgradeWaitsForItsVolumes() throws IOException {
        Files.writeString(folder.resolve("layout"), "a release after 0.1.0, node 0\n");
        assertThatThrownBy(() -> DataFolder.identify(folder)).hasMessageContaining("Mount their disks");
        writeLog();
        confirm();
        assertThat(DataFolder.identify(folder).cluster()).isEqualTo(ClusterId.UPGRADED);
    }

    /** A start that is refused for want of its log leaves a blank segment under the mount point. */
    @Test
    void anUpgradeWaitsForItsVolumesAfterAFirstStartThatFailed() throws IOException {
        Files.writeString(folder.resolve("layout"), "a release after 0.1.0, node 0\n");
        writeLog();
        confirm();
        DataFolder.identify(folder);
        LayoutFile.check(folder, "node 0", ClusterSecret.of("secret"));
        Files.move(folder.resolve("log"), folder.resolve("mounted"));
        assertThatThrownBy(() -> DataFolder.identify(folder)).hasMessageContaining("Mount their disks");
        writeBlankLog();
        assertThatThrownBy(() -> DataFolder.identify(folder)).hasMessageContaining("Mount their disks");
        writeLog();
        confirm();
        assertThat(DataFolder.identify(folder).cluster()).isEqualTo(ClusterId.UPGRADED);
    }

    @Test
    void aNodeThatHasNeverHeldAReplicaUpgradesWithoutWaitingForVolumes() throws IOException {
        Files.writeString(folder.resolve("layout"), "a release after 0.1.0, node 0\n");
        writeBlankLog();
        confirm();
        for (int start = 0; start < 2; start++) {
            assertThat(DataFolder.identify(folder).cluster()).isEqualTo(ClusterId.UPGRADED);
            LayoutFile.check(folder, "node 0", ClusterSecret.of("secret"));
        }
    }

    @Test
    void aFolderOfTheFirstReleasesOpensOnlyWithTheLogAndStoresThatWereConfirmed() throws IOException {
        Files.writeString(folder.resolve("layout"), "a release after 0.1.0, node 0\n");
        writeLog();
        Instant written = Instant.parse("2027-01-02T03:04:05Z");
        Files.setLastModifiedTime(folder.resolve("log/000000000001.log"), FileTime.from(written));
        assertThatThrownBy(() -> DataFolder.identify(folder)).hasMessageContaining("larkspur migrate");
        assertThat(FirstReleaseFolder.unconfirmedParts(folder))
                .containsExactly(new FirstReleaseFolder.Part(folder.resolve("log"), written));
        confirm();
        assertThat(DataFolder.identify(folder).cluster()).isEqualTo(ClusterId.UPGRADED);
        LayoutFile.check(folder, "node 0", ClusterSecret.of("secret"));

        // That start failed, and the next finds an old copy under the mount point.
        Files.move(folder.resolve("log"), folder.resolve("mounted"));
        writeLog();

        assertThatThrownBy(() -> DataFolder.identify(folder)).hasMessageContaining("larkspur migrate");
    }

    private void confirm() throws IOException {
        for (FirstReleaseFolder.Part part : FirstReleaseFolder.unconfirmedParts(folder)) {
            FirstReleaseFolder.confirm(part);
        }
    }

    private void writeBlankLog() throws IOException {
        Files.write(Files.createDirectories(folder.resolve("log")).resolve("000000000001.log"), new byte[4096]);
    }

    @Test
    void aWatchNoticesThatTheLogIsGone() throws IOException {
        writeLog();
        FolderWatch watch = new FolderWatch(folder);
        assertThat(watch.isIntact()).isTrue();
        Files.move(folder.resolve("log"), folder.resolve("elsewhere"));
        writeLog();
        assertThat(watch.isIntact()).isFalse();
    }

    @Test
    void aWatchNoticesThatTheStoresAreGoneEvenIfTheyCameAfterTheStart() throws IOException {
        FolderWatch watch = new FolderWatch(folder);
        Files.createDirectory(folder.resolve("stores"));
        assertThat(watch.isIntact()).isTrue();
        Files.move(folder.resolve("stores"), folder.resolve("elsewhere"));
        Files.createDirectory(folder.resolve("stores"));
        assertThat(watch.isIntact()).isFalse();
    }

    @Test
    void strayNamesInBareMountPointsAreNoReplicas() throws IOException {
        Files.writeString(folder.resolve("layout"), "a release after 0.1.0, node 0\n");
        Files.createDirectories(folder.resolve("log/.snapshot"));
        Files.createDirectories(folder.resolve("stores/NOT_MOUNTED"));
        assertThatThrownBy(() -> DataFolder.identify(folder)).hasMessageContaining("Mount their disks");
    }

    @Test
    void anArchiveThatIsUsedOrCannotBeListedForbidsANewCluster() throws IOException {
        Files.createDirectory(folder.resolve("lost+found"));
        assertThatCode(() -> InitCommand.requireUnused(new FolderObjectStore(folder)))
                .doesNotThrowAnyException();
        Files.createDirectory(folder.resolve("0123456789abcdef"));
        assertThatThrownBy(() -> InitCommand.requireUnused(new FolderObjectStore(folder)))
                .hasMessageContainingAll("0123456789abcdef", "backup", "empty folder or prefix");
        assertThatThrownBy(() -> InitCommand.requireUnused(new FolderObjectStore(folder.resolve("unmounted"))))
                .hasMessageContaining("can't be listed");
    }

    @Test
    void aCopyIsMadeDurableWhenItIsMarked(@TempDir Path copy, @TempDir Path otherDisk) throws IOException {
        Path rows = Files.createDirectories(copy.resolve("stores/orders-0/rows"));
        Path file = Files.write(rows.resolve("000000000001.sst"), new byte[1]);
        Path log = Files.createSymbolicLink(copy.resolve("log"), Files.createDirectory(otherDisk.resolve("log")));
        Path segment = Files.write(log.resolve("000000000001.log"), new byte[1]);

        assertThat(syncedBy(() -> DataFolder.markRestored(copy), otherDisk))
                .contains(file, rows, copy.resolve("stores"), segment, log, copy);
    }
}
