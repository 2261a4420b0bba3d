package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import larkspur.node.DiskRoom.Space;
import larkspur.replication.Limits;
import larkspur.storage.FileDisk;
import larkspur.storage.SpareSegments;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskRoomTest {
    private static final int MIB = 1 << 20;
    private static final OptionalLong LIMIT = OptionalLong.of(64 * MIB);

    @TempDir
    private Path root;

    private static void fill(Path folder, int mib) throws IOException {
        Files.write(Files.createDirectories(folder).resolve("file"), new byte[mib * MIB]);
    }

    @Test
    void theNodesOfAMachineDivideItsLimitAndTheFirstDoesNotCountTheOthersFolders(@TempDir Path machine)
            throws IOException {
        Files.write(Files.createDirectories(MachineShare.otherNodesIn(machine)).resolve("rows"), new byte[1 << 20]);
        DiskRoom room = new DiskRoom(machine, OptionalLong.of(256 << 20), 4);
        room.measure();

        assertThat(room.fullest()).isEqualTo(new DiskRoom.Space(64 << 20, 64 << 20));
    }

    @Test
    void guardsAFolderThatDidNotExistAtTheStart() throws IOException {
        Path folder = root.resolve("not/yet");
        DiskRoom room = new DiskRoom(folder, LIMIT);
        assertThat(room.isFilling()).isFalse();
        fill(folder.resolve("stores"), 50);
        room.measure();
        assertThat(room.isShort()).isTrue();
    }

    @Test
    void keepsRoomForMergingTheLargestStore() throws IOException {
        fill(root.resolve("stores"), 30);
        DiskRoom room = new DiskRoom(root, LIMIT);
        room.measure();
        assertThat(room.isShort()).isFalse();
        room.reserve(() -> 30 * MIB);
        assertThat(room.isShort()).isTrue();
    }

    @Test
    void countsALogThatIsKeptElsewhere() throws IOException {
        fill(root.resolve("other-disk"), 50);
        Path folder = Files.createDirectory(root.resolve("node"));
        Files.createSymbolicLink(folder.resolve("log"), root.resolve("other-disk"));
        DiskRoom room = new DiskRoom(folder, LIMIT);
        room.measure();
        assertThat(room.isShort()).isTrue();
    }

    /** Work stalls at a third of the log's size, which must not come before orders are refused. */
    @Test
    void aSmallDiskForTheRowsGetsASmallLogWhereverThatIs() {
        Space small = new Space(256 * MIB, 256 * MIB);
        Space large = new Space(100L << 30, 100L << 30);
        Limits limits =
                new DiskRoom(root, OptionalLong.empty(), path -> path.endsWith("stores") ? small : large).limits();
        assertThat(limits.segmentBytes() * limits.keptSegments()).isEqualTo(32 * MIB);
    }

    @Test
    void theLogIsApartOnlyIfItSharesNeitherAPoolNorALimitWithTheRows() {
        Space rows = new Space(100L << 30, 50L << 30);
        assertThat(isLogApart(OptionalLong.empty(), rows, new Space(10L << 30, 9L << 30)))
                .isTrue();
        assertThat(isLogApart(OptionalLong.empty(), rows, new Space(51L << 30, 50L << 30)))
                .isFalse();
        assertThat(isLogApart(LIMIT, rows, new Space(10L << 30, 9L << 30))).isFalse();
    }

    private boolean isLogApart(OptionalLong limit, Space rows, Space log) {
        return new DiskRoom(root, limit, path -> path.endsWith("stores") ? rows : log)
                .limits()
                .logIsApart();
    }

    @Test
    void roomThatOthersHaveTakenDoesNotMakeAnEmptyNodesDiskFillingUntilItIsNearlyShort() {
        DiskRoom room = new DiskRoom(root, OptionalLong.empty(), _ -> new Space(252L << 30, 24L << 30));
        assertThat(room.isFilling()).isFalse();
        assertThat(room.canSpare(1L << 30)).isTrue();
        assertThat(room.fullest()).isEqualTo(new Space(24L << 30, 24L << 30));

        room = new DiskRoom(root, OptionalLong.empty(), _ -> new Space(252L << 30, 1500 * MIB));
        assertThat(room.isFilling()).isTrue();
        assertThat(room.isShort()).isFalse();
    }

    @Test
    void aDiskIsFillingOnceTheNodeHasUsedHalfOfWhatItCan() throws IOException {
        try (RandomAccessFile rows = new RandomAccessFile(root.resolve("rows").toFile(), "rw")) {
            rows.setLength(13L << 30);
        }
        assertThat(new DiskRoom(root, OptionalLong.empty(), _ -> new Space(252L << 30, 11L << 30)).isFilling())
                .isTrue();
    }

    @Test
    void aStatedLimitDoesNotHideThatTheRealDiskIsShort() {
        assertThat(new DiskRoom(root, LIMIT, _ -> new Space(100L << 30, 200 * MIB)).isShort())
                .isTrue();
    }

    @Test
    void aStartWithoutAWarmUpDeletesTheSparesOfALargerLog() throws Exception {
        try (FileDisk disk = new FileDisk(root)) {
            SpareSegments.prepare(disk, 8 * MIB, 7, () -> true);
        }
        fill(root.resolve("log-spares"), 50);
        DiskRoom room = new DiskRoom(root, LIMIT);
        WarmUp.begin(root, room, Duration.ZERO, true, false, WarmUp.Start.JOINING);
        assertThat(room.isFilling()).isFalse();
    }
}
