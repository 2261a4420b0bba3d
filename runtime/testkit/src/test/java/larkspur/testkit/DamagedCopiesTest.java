package larkspur.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import larkspur.platform.Disk;
import larkspur.replication.Limits;
import larkspur.storage.Checksum;
import larkspur.storage.Corruption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage on more than one disk of a group. The group may stop, but it never goes on without what it acknowledged. */
class DamagedCopiesTest {
    private static final String ROWS = "stores/test-0/rows";
    private static final List<String> MOUNTS = List.of("log", "stores");

    private final Office office = running(3);

    /** Long enough that the log no longer reaches back to the first entry. */
    private static Office running(int size) {
        Office started = new Office(1, size, Office.TINY);
        started.awaitLeader(0);
        started.run(30);
        return started;
    }

    private static String oldest(SimulatedDisk disk, String folder) {
        return folder + "/" + disk.list(folder).getFirst();
    }

    private void spoilRows(int node) {
        office.cluster.disk(node).flipBit(oldest(office.cluster.disk(node), ROWS), 20);
    }

    private void restartAll() {
        office.nodes.forEach(office.cluster::kill);
        office.nodes.forEach(office.cluster::start);
    }

    private void assertOnlyTheDamagedStoreStops() {
        office.run(1);
        int answers = office.histories.getFirst().answers();
        office.run(20);
        assertThat(office.histories.getFirst().answers()).isEqualTo(answers);
        office.awaitAnswer(office.histories.getLast());
        for (int node : office.nodes) {
            assertThat(office.status(node).getFirst().ready()).isFalse();
        }
    }

    @Test
    void aGroupWithNoSoundRowsStopsKeepsThemAndGoesOnOnceOneCopyIsMended() {
        office.nodes.forEach(this::spoilRows);
        for (int start = 0; start < 2; start++) {
            restartAll();
            assertOnlyTheDamagedStoreStops();
            assertThat(office.nodes)
                    .allMatch(node -> office.status(node).getFirst().damaged());
        }
        office.cluster.kill(2);
        spoilRows(2);
        office.cluster.start(2);
        office.checkEveryReplica();
    }

    @Test
    void rowsThatAreMissingOnEveryNodeStopTheGroup() {
        office.nodes.forEach(node -> office.cluster.disk(node).delete("stores/test-0"));
        restartAll();
        assertOnlyTheDamagedStoreStops();
    }

    @Test
    void anEmptyDiskDoesNotOutvoteTheLastCopyBecauseThatIsDamaged() {
        spoilRows(2);
        office.cluster.disk(0).wipe();
        office.cluster.disk(1).wipe();
        restartAll();
        office.run(20);
        assertThat(office.nodes)
                .noneMatch(node -> office.status(node).getFirst().ready());
        office.cluster.kill(2);
        spoilRows(2);
        office.cluster.start(2);
        office.checkEveryReplica();
    }

    @Test
    void theOnlySoundRowsGetTheLatestEntriesFromDamagedReplicas() {
        office.simulation.network().isolate(2);
        office.run(0.5);
        spoilRows(0);
        spoilRows(1);
        restartAll();
        office.simulation.network().heal();
        office.checkEveryReplica();
    }

    /** Reading a store through takes as long as it is large, and the node's other groups must not wait for that. */
    @Test
    void aStartDoesNotWaitUntilDamagedRowsHaveBeenReadThrough() {
        office.cluster.kill(0);
        SimulatedDisk disk = office.cluster.disk(0);
        disk.open("stores/test-0/damaged").close();
        office.cluster.start(0);
        assertThat(office.status(0).getFirst().damaged()).isTrue();
        office.simulation.network().isolate(0);
        office.run(1);
        assertThat(office.status(0).getFirst().damaged()).isFalse();
        office.simulation.network().heal();
        office.checkEveryReplica();
    }

    /** Leaves room for the log and checkpoints, but for only a part of a second copy of the rows. */
    private SimulatedDisk leaveNoRoomForACopy(int node) {
        SimulatedDisk disk = office.cluster.disk(node);
        long rowBytes = disk.list(ROWS).stream()
                .mapToLong(name -> disk.open(ROWS + "/" + name).size())
                .sum();
        disk.setCapacity((disk.usedBytes() + rowBytes * 3 / 4) * 10 / 9);
        return disk;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rowsThatAreDamagedOrFarBehindMakeRoomForTheirPeersCopy(boolean damaged) {
        office.run(60);
        office.cluster.kill(2);
        if (damaged) {
            spoilRows(2);
        } else {
            office.run(20);
        }
        SimulatedDisk disk = leaveNoRoomForACopy(2);
        office.cluster.start(2);
        office.run(5);
        assertThat(office.isReady(2)).isTrue();
        disk.setCapacity(Long.MAX_VALUE);
        office.checkEveryReplica();
    }

    @Test
    void damagedRowsAreKeptWhileOnlyOnePeerHasSoundOnes() {
        office.run(60);
        office.cluster.kill(1);
        office.cluster.kill(2);
        spoilRows(1);
        spoilRows(2);
        SimulatedDisk disk = leaveNoRoomForACopy(2);
        SimulatedDisk other = leaveNoRoomForACopy(1);
        List<String> files = disk.list(ROWS);
        office.cluster.start(1);
        office.cluster.start(2);
        office.run(10);
        assertThat(disk.list(ROWS)).isEqualTo(files);
        other.setCapacity(Long.MAX_VALUE);
        disk.setCapacity(Long.MAX_VALUE);
        office.checkEveryReplica();
    }

    @Test
    void aReadErrorThatPassesCostsNothing() {
        office.nodes.stream().map(office.cluster::disk).forEach(disk -> disk.makeUnreadable(oldest(disk, ROWS), 20));
        restartAll();
        assertOnlyTheDamagedStoreStops();
        office.nodes.forEach(node -> office.cluster.disk(node).makeAllReadable());
        restartAll();
        office.checkEveryReplica();
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", ROWS})
    void anUnreadableSectorIsMadeGoodByThePeers(String folder) {
        office.cluster.kill(0);
        office.cluster.disk(0).makeUnreadable(oldest(office.cluster.disk(0), folder), 20);
        office.cluster.start(0);
        office.checkEveryReplica();
    }

    @Test
    void logsThatCannotBeReadForOneStartAreKept() {
        office.nodes.forEach(office.cluster::kill);
        for (int node : office.nodes) {
            SimulatedDisk disk = office.cluster.disk(node);
            List<String> segments = disk.list("log");
            segments.forEach(name -> disk.makeUnreadable("log/" + name));
            assertThatThrownBy(() -> office.cluster.start(node)).hasMessageContaining("can't be read");
            assertThat(disk.list("log")).isEqualTo(segments);
            disk.makeAllReadable();
        }
        office.nodes.forEach(office.cluster::start);
        office.checkEveryReplica();
    }

    @Test
    void aLoneReplicaStartsOnceItsWholeLogIsPutBack() {
        Office lone = running(1);
        lone.cluster.kill(0);
        SimulatedDisk disk = lone.cluster.disk(0);
        SimulatedDisk backup = disk.backUp();
        disk.delete("log");
        assertThatThrownBy(() -> lone.cluster.start(0)).hasMessageContaining("The log is missing");
        lone.cluster.kill(0);
        disk.overlay(backup);
        lone.cluster.start(0);
        lone.checkEveryReplica();
    }

    @Test
    void nodesWhoseLogsAreNotMountedDoNotServeFromTheirCheckpoints() {
        office.nodes.forEach(office.cluster::kill);
        for (int node : office.nodes) {
            SimulatedDisk disk = office.cluster.disk(node);
            SimulatedDisk backup = disk.backUp();
            disk.delete("log");
            for (int start = 0; start < 2; start++) {
                assertThatThrownBy(() -> office.cluster.start(node)).hasMessageContaining("The log is missing");
            }
            disk.overlay(backup);
        }
        office.nodes.forEach(office.cluster::start);
        office.checkEveryReplica();
    }

    /** The log under the mount point was begun by starts without any mount, or left there when the log was moved. */
    @ParameterizedTest
    @CsvSource({"true, 10", "false, 10", "false, 0.5"})
    void nodesDoNotServeFromAnotherLogThatLayUnderTheMount(boolean begunAnew, double secondsSinceTheMove) {
        List<SimulatedDisk> hidden = backUpAll();
        restartAll();
        office.run(secondsSinceTheMove);
        office.nodes.forEach(office.cluster::kill);
        List<SimulatedDisk> mounted = backUpAll();
        if (begunAnew) {
            office.started = true;
            office.nodes.forEach(node -> office.cluster.disk(node).wipe());
            for (int start = 0; start < 4; start++) {
                restartAll();
                office.run(1);
            }
            office.nodes.forEach(office.cluster::kill);
            hidden = backUpAll();
        }
        for (int node : office.nodes) {
            SimulatedDisk disk = office.cluster.disk(node);
            disk.restore(mounted.get(node));
            disk.delete("log");
            hidden.get(node).delete("stores");
            disk.overlay(hidden.get(node));
            for (int start = 0; start < 3; start++) {
                assertThatThrownBy(() -> office.cluster.start(node)).hasMessageContaining("is not the one");
            }
            disk.restore(mounted.get(node));
        }
        office.nodes.forEach(office.cluster::start);
        office.checkEveryReplica();
    }

    /** Both were copied to other disks, and the originals agree with each other. */
    @Test
    void nodesDoNotServeFromAnOldLogAndOldStoresThatLayUnderTwoMounts() {
        List<SimulatedDisk> hidden = backUpAll();
        restartAll();
        office.run(5);
        office.nodes.forEach(office.cluster::kill);
        for (int node : office.nodes) {
            SimulatedDisk disk = office.cluster.disk(node);
            SimulatedDisk mounted = disk.backUp();
            MOUNTS.forEach(disk::delete);
            hidden.get(node).delete("log-id");
            disk.overlay(hidden.get(node));
            for (int start = 0; start < 2; start++) {
                assertThatThrownBy(() -> office.cluster.start(node)).hasMessageContaining("is not the one");
            }
            disk.restore(mounted);
        }
        office.nodes.forEach(office.cluster::start);
        office.checkEveryReplica();
    }

    /** The log is of a future that a restore has given up, and so has later epochs and terms than any other. */
    @ParameterizedTest
    @CsvSource({"false, is not the one", "true, another data folder"})
    void oneNodeDoesNotStartOnALogOfAnotherHistory(boolean folderIsEmpty, String refusal) {
        Office future = running(3);
        for (int start = 0; start < 3; start++) {
            future.nodes.forEach(future.cluster::kill);
            future.nodes.forEach(future.cluster::start);
            future.run(3);
        }
        SimulatedDisk hidden = future.cluster.disk(2).backUp();
        List.of("stores", "log-id").forEach(hidden::delete);
        office.cluster.kill(2);
        SimulatedDisk disk = office.cluster.disk(2);
        SimulatedDisk mounted = disk.backUp();
        if (folderIsEmpty) {
            disk.wipe();
        }
        disk.delete("log");
        disk.overlay(hidden);
        for (int start = 0; start < 2; start++) {
            assertThatThrownBy(() -> office.cluster.start(2)).hasMessageContaining(refusal);
        }
        disk.restore(mounted);
        office.cluster.start(2);
        office.checkEveryReplica();
    }

    /** The rows are an earlier cluster's, or there are none. The log has later epochs than they name, and the same terms. */
    @ParameterizedTest
    @CsvSource({"false, is not the one", "true, other stores"})
    void oneNodeDoesNotStartOnStoresOfAnotherHistory(boolean bare, String refusal) {
        Office trial = new Office(2, 3, Office.TINY);
        trial.run(10);
        SimulatedDisk hidden = trial.cluster.disk(2).backUp();
        List.of("log", "log-id").forEach(hidden::delete);
        restartAll();
        office.run(3);
        office.cluster.kill(2);
        SimulatedDisk disk = office.cluster.disk(2);
        SimulatedDisk mounted = disk.backUp();
        disk.delete("stores");
        if (!bare) {
            disk.overlay(hidden);
        }
        for (int start = 0; start < 2; start++) {
            assertThatThrownBy(() -> office.cluster.start(2)).hasMessageContaining(refusal);
        }
        disk.restore(mounted);
        office.cluster.start(2);
        office.checkEveryReplica();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneNodeDoesNotStartOnAnOldLogThatLacksASegmentOrWasCopiedWhileItRan(boolean lacksASegment) {
        SimulatedDisk disk = office.cluster.disk(2);
        SimulatedDisk stale = disk.backUp();
        List.of("stores", "log-id").forEach(stale::delete);
        if (lacksASegment) {
            stale.delete("log/" + stale.list("log").get(1));
            restartAll();
        }
        office.run(5);
        office.cluster.stores(2).handOver(() -> {});
        office.cluster.kill(2);
        disk.delete("log");
        disk.overlay(stale);

        assertThatThrownBy(() -> office.cluster.start(2)).hasMessageContaining("is not the one");
    }

    /** Every start finds that damage again, but the log's number was written after it. */
    @Test
    void oneNodeDoesNotStartOnAnOldLogThatWasDamagedBeforeItWasCopied() {
        Office young = young(3);
        SimulatedDisk disk = stop(young, 2);
        disk.flipBit(oldest(disk, "log"), 100 * 512 + 20);
        young.cluster.start(2);
        young.awaitReady(2);
        SimulatedDisk stale = stop(young, 2).backUp();
        List.of("stores", "log-id").forEach(stale::delete);
        young.cluster.start(2);
        young.awaitReady(2);
        young.run(3);
        SimulatedDisk mounted = stop(young, 2).backUp();
        disk.delete("log");
        disk.overlay(stale);

        assertThatThrownBy(() -> young.cluster.start(2)).hasMessageContaining("is not the one");
        disk.restore(mounted);
        young.cluster.start(2);
        young.checkEveryReplica();
    }

    @Test
    void aLogThatIsCutShortAfterAnOrderlyStopIsMadeGoodByThePeers() {
        loseTheLogsEndAfterAnOrderlyStop(true);
    }

    @Test
    void aLogWhoseLastPageReadsAsZerosIsMadeGoodByThePeers() {
        loseTheLogsEndAfterAnOrderlyStop(false);
    }

    private static void loseTheLogsEndAfterAnOrderlyStop(boolean cut) {
        Office young = young(3);
        loseTheLogsEnd(stop(young, 2), cut);

        assertThatCode(() -> young.cluster.start(2)).doesNotThrowAnyException();
        young.checkEveryReplica();
        stop(young, 2);
        young.cluster.start(2);
        young.awaitReady(2);
    }

    @Test
    void aLoneReplicaRefusesALogThatIsCutShortAtEveryStart() {
        Office lone = young(1);
        loseTheLogsEnd(stop(lone, 0), false);
        for (int start = 0; start < 2; start++) {
            assertThatThrownBy(() -> lone.cluster.start(0)).hasMessageContaining("no peer has a copy");
            lone.cluster.kill(0);
        }
    }

    /** A bad last frame passes for a torn one, so nothing outside the log may depend on that frame. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBadBitInAnyOfTheFramesOfAStartIsMadeGood(boolean onAnEmptyDisk) {
        Office young = young(3);
        young.cluster.kill(2);
        SimulatedDisk disk = young.cluster.disk(2);
        if (onAnEmptyDisk) {
            disk.wipe();
        }
        young.simulation.network().isolate(2);
        young.cluster.start(2);
        if (!onAnEmptyDisk) {
            young.run(0.2);
        }
        young.cluster.kill(2);
        SimulatedDisk sound = disk.backUp();
        String path = oldest(disk, "log");
        int lastSector = (writtenBytes(disk, path) - 1) / 512;
        for (int sector = Math.max(0, lastSector - 4); sector <= lastSector; sector++) {
            disk.restore(sound);
            disk.flipBit(path, sector * 512 + 1);
            assertThatCode(() -> young.cluster.start(2)).doesNotThrowAnyException();
            young.cluster.kill(2);
        }
        young.simulation.network().heal();
        young.cluster.start(2);
        young.checkEveryReplica();
    }

    private static int writtenBytes(SimulatedDisk disk, String path) {
        byte[] bytes = disk.open(path).read(0, (int) disk.open(path).size());
        int end = bytes.length;
        while (bytes[end - 1] == 0) {
            end--;
        }
        return end;
    }

    /** Each differs from the rest of the folder by just the one change of the log's number that the stop made. */
    @ParameterizedTest
    @ValueSource(strings = {"an earlier log", "an earlier log, copied over", "a later log"})
    void aLogFromTheOtherSideOfAStopDoesNotPassForOneThatLostItsEnd(String stray) {
        Office young = young(3);
        SimulatedDisk earlier = young.cluster.disk(2).backUp();
        young.run(1);
        SimulatedDisk disk = stop(young, 2);
        List<String> rest = List.of("stores", "log-id");
        if (stray.equals("a later log")) {
            rest.forEach(disk::delete);
            earlier.delete("log");
        } else {
            rest.forEach(earlier::delete);
        }
        if (stray.equals("an earlier log")) {
            disk.delete("log");
        }
        disk.overlay(earlier);

        assertThatThrownBy(() -> young.cluster.start(2)).hasMessageContaining("is not the one");
    }

    /** Its log has one segment. */
    private static Office young(int size) {
        Office young = new Office(1, size, new Limits(8 << 20, 32, 64 << 20, Duration.ofSeconds(2), 1 << 16, 48 << 20));
        young.awaitLeader(0);
        young.run(2);
        return young;
    }

    private static SimulatedDisk stop(Office office, int node) {
        office.cluster.stores(node).handOver(() -> {});
        office.cluster.kill(node);
        return office.cluster.disk(node);
    }

    private static void loseTheLogsEnd(SimulatedDisk disk, boolean cut) {
        String path = oldest(disk, "log");
        byte[] bytes = disk.open(path).read(0, (int) disk.open(path).size());
        int end = writtenBytes(disk, path);
        disk.delete(path);
        try (Disk.File segment = disk.open(path)) {
            segment.write(
                    0,
                    ByteBuffer.allocate(cut ? end - 4096 : bytes.length)
                            .put(bytes, 0, end - 4096)
                            .rewind());
            segment.sync();
        }
    }

    /** What it would rebuild there could pass for its state at any later start before the mounts. */
    @Test
    void aNodeIsNotRebuiltUnderItsBareMountPoints() {
        office.cluster.kill(0);
        SimulatedDisk disk = office.cluster.disk(0);
        SimulatedDisk mounted = disk.backUp();
        MOUNTS.forEach(disk::delete);
        for (int start = 0; start < 2; start++) {
            assertThatThrownBy(() -> office.cluster.start(0)).hasMessageContaining("The log is missing");
        }
        disk.overlay(mounted);
        office.cluster.start(0);
        office.checkEveryReplica();
    }

    /** Of a store that has long been idle, a log of version 1 keeps only a vote and a head, which has no commit index. */
    @Test
    void anIdleStoreOfAnEarlierReleaseDoesNotBeginAgainWithoutItsRows() {
        String name = "06" + HexFormat.of().formatHex("test-0".getBytes(UTF_8));
        String records = name + "01" + "00000003" + "00000000" + name + "04" + "00000003" + "0000000000000064";
        byte[] body = HexFormat.of().parseHex("00000000" + "0000000000000007" + "01" + "00000000" + records);
        ByteBuffer.wrap(body).putInt(Integer.BYTES + body.length);
        for (int node : office.nodes) {
            office.cluster.kill(node);
            SimulatedDisk disk = office.cluster.disk(node);
            disk.wipe();
            try (Disk.File segment = disk.open("log/000000000007.log")) {
                segment.write(
                        0,
                        ByteBuffer.allocate(4096)
                                .putInt(Checksum.of(body))
                                .put(body)
                                .rewind());
                segment.sync();
            }
        }
        office.nodes.forEach(office.cluster::start);

        for (int node : office.nodes) {
            assertThat(office.status(node).getFirst().damaged()).isTrue();
            assertThat(office.status(node).getFirst().commitIndex()).isEqualTo(100);
        }
    }

    private List<SimulatedDisk> backUpAll() {
        return office.nodes.stream()
                .map(node -> office.cluster.disk(node).backUp())
                .toList();
    }

    @Test
    void aLoneReplicaThatHasHeldDataDoesNotBeginAgainOnEmptyMounts() {
        Office lone = running(1);
        lone.cluster.kill(0);
        lone.started = true;
        SimulatedDisk disk = lone.cluster.disk(0);
        SimulatedDisk backup = disk.backUp();
        disk.wipe();
        for (int start = 0; start < 2; start++) {
            assertThatThrownBy(() -> lone.cluster.start(0)).hasMessageContaining("has held data");
            lone.cluster.kill(0);
        }
        disk.overlay(backup);
        lone.cluster.start(0);
        lone.checkEveryReplica();
    }

    @ParameterizedTest
    @ValueSource(strings = {"lost+found/fragment", ".snapshot/hourly-0/file", ".keep", "README"})
    void aLoneReplicaBeginsOnAFreshMountForItsStores(String stray) {
        Office lone = new Office(1, 1, Office.TINY);
        lone.cluster.kill(0);
        SimulatedDisk disk = lone.cluster.disk(0);
        disk.delete("log");
        disk.delete("stores");
        disk.open("stores/" + stray).close();
        lone.cluster.start(0);

        lone.checkEveryReplica();
    }

    @Test
    void aBadFrameInEveryLogLosesNothingThatFollowsIt() {
        office.nodes.stream().map(office.cluster::disk).forEach(disk -> disk.flipBit(oldest(disk, "log"), 20));
        restartAll();
        office.checkEveryReplica();
    }

    /** What is left of the log begins after the node's own checkpoint, and after those of its peers. */
    @Test
    void aDamagedLogIsMadeGoodWithoutWaitingUntilAPeersCheckpointIsDue() {
        Office unhurried = new Office(1, 3, new Limits(8 << 20, 32, 64 << 20, Duration.ofHours(1), 1 << 16, 48 << 20));
        unhurried.awaitLeader(0);
        unhurried.run(5);
        unhurried.cluster.kill(2);
        SimulatedDisk disk = unhurried.cluster.disk(2);
        disk.flipBit(oldest(disk, "log"), 100 * 512 + 20);
        unhurried.cluster.start(2);
        assertThat(unhurried.status(2).getFirst().damaged()).isTrue();

        assertThat(unhurried.awaitReady(2)).isLessThan(Duration.ofSeconds(10));
        unhurried.checkEveryReplica();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void damageThatNobodyReadsIsFoundAndMendedWithoutARestart(int node) {
        spoilRows(node);
        office.run(45);
        SimulatedDisk disk = office.cluster.disk(node);
        new MemoryEngine(disk).verify(ROWS, () -> {});
        assertThat(disk.list("stores/test-0")).doesNotContain("damaged");
        office.checkEveryReplica();
    }

    @Test
    void aSourceThatFindsItsSnapshotDamagedGivesWayToTheSoundCopy() {
        spoilRows(0);
        office.cluster.kill(1);
        spoilRows(1);
        office.cluster.start(1);
        office.run(20);
        office.checkEveryReplica();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.5, 30})
    void aLoneReplicaRefusesToStartWithoutItsLastSegmentUntilThatIsPutBack(double seconds) {
        Office lone = new Office(1, 1, Office.TINY);
        lone.run(seconds);
        lone.cluster.kill(0);
        SimulatedDisk disk = lone.cluster.disk(0);
        // This start deletes the spare, which has a later name than the last segment in use.
        lone.cluster.start(0);
        lone.cluster.kill(0);
        SimulatedDisk backup = disk.backUp();
        disk.delete("log/" + disk.segments().getLast());
        for (int start = 0; start < 2; start++) {
            assertThatThrownBy(() -> lone.cluster.start(0))
                    .isInstanceOf(Corruption.class)
                    .hasMessageContaining("no peer has a copy");
            lone.cluster.kill(0);
        }
        disk.overlay(backup);
        lone.cluster.start(0);
        lone.checkEveryReplica();
    }
}
