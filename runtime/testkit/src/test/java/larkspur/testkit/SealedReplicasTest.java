package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import larkspur.platform.FileAbsent;
import larkspur.platform.Loop;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Machine;
import larkspur.replication.Store;
import larkspur.replication.Stores;
import larkspur.spi.SealedTable;
import larkspur.spi.Table;
import larkspur.storage.Merges;
import larkspur.storage.SealedName;
import larkspur.storage.Sealing;
import larkspur.storage.SortedEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sealed files in a group of three. */
class SealedReplicasTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);
    private static final String ROWS = "stores/test-0/rows";

    private final Simulation simulation = new Simulation(1);
    private int fileBytes = 20_000;
    private final SimulatedCluster cluster = new SimulatedCluster(
            simulation,
            Office.TINY,
            machine -> sealing(machine, Diary.sealing(3L * fileBytes, fileBytes)),
            (process, stores) -> stores.place(
                    new GroupId("test", 0), Assignment.founding(NODES), store -> new Writer(store, process.loop())));
    private boolean writing = true;
    private int minute;
    private Store leader;

    private static Machine sealing(Machine machine, Sealing sealing) {
        Executor thread = machine.threads().apply("merges");
        return machine.with(new SortedEngine(machine.disk(), new Merges(thread, thread, _ -> false), sealing));
    }

    @Test
    void replicasSealTheSameFiles() {
        NODES.forEach(cluster::start);
        writeFor(20);

        assertThat(sealedOn(0)).hasSizeGreaterThan(20).isEqualTo(sealedOn(1)).isEqualTo(sealedOn(2));
    }

    @Test
    void aReplicaThatWasAwayCopiesOnlyTheFilesThatItLacks() {
        NODES.forEach(cluster::start);
        writeFor(60);
        cluster.kill(2);
        writeFor(12);
        long missedBytes = sizeOf(0, sealedOn(0)) - sizeOf(2, sealedOn(2));

        long sentBytes = bytesReadWhile(2, () -> cluster.start(2));

        // The sender reads a file once to check it, and once to send it.
        assertThat(sentBytes).isBetween(missedBytes, 3 * missedBytes).isLessThan(sizeOf(0, sealedOn(0)));
        assertThat(sealedOn(2)).isEqualTo(sealedOn(0));
    }

    @ParameterizedTest
    @ValueSource(strings = {"flipped bit", "emptied", "deleted", "deleted while down"})
    void aDamagedFileIsFetchedAloneWhileItsReplicaStaysReady(String damage) {
        NODES.forEach(cluster::start);
        writeFor(30);
        String name = sealedOn(2).iterator().next();
        if (damage.equals("flipped bit")) {
            cluster.disk(2).flipBit(ROWS + "/" + name, 9);
        } else if (damage.equals("deleted while down")) {
            cluster.kill(2);
            cluster.disk(2).takeAway(ROWS + "/" + name, false);
            cluster.start(2);
        } else {
            cluster.disk(2).takeAway(ROWS + "/" + name, damage.equals("emptied"));
        }

        simulation.runUntil(() -> awaitsCopy(2), Duration.ofMinutes(5));
        Duration taken = simulation.runUntil(() -> !awaitsCopy(2) || isLost(2), Office.PATIENCE);

        assertThat(isLost(2)).isFalse();
        assertThat(taken).isLessThan(Duration.ofSeconds(1));
        assertThat(cluster.disk(2).list("stores/test-0")).doesNotContain("incoming", "damaged");
        SealedName.verify(cluster.disk(2), ROWS, name);
    }

    @Test
    void aLeaderThatReadsADamagedRowFailsOnlyThatReadAndHasTheRowAMomentLater() {
        NODES.forEach(cluster::start);
        writeFor(10);
        int node = cluster.stores(0).status().getFirst().leadership().node();
        Store store = leader;
        ByteString row = store.get(Diary.entry(0, 1));
        Set<String> failing = new TreeSet<>();
        for (String name : sealedOn(node)) {
            cluster.disk(node).flipBit(ROWS + "/" + name, 9);
            if (catchThrowable(() -> store.get(Diary.entry(0, 1))) instanceof FileAbsent) {
                failing.add(name);
                assertThat(store.get(Diary.entry(7, minute))).isNotNull();
                simulation.runFor(Duration.ofSeconds(1));
            } else {
                cluster.disk(node).flipBit(ROWS + "/" + name, 9);
            }
        }

        assertThat(failing).hasSize(1);
        assertThat(store.get(Diary.entry(0, 1))).isNotNull().isEqualTo(row);
    }

    @Test
    void replicasThatAllHaveDamagedFilesMendEachOthers() {
        NODES.forEach(cluster::start);
        writeFor(10);
        List<String> paths = sealedOn(0).stream().map(name -> ROWS + "/" + name).toList();
        NODES.forEach(node -> cluster.disk(node).flipBit(paths.get(node), 9));
        cluster.disk(1).flipBit(paths.get(0), 11);

        runWithNoneLost(90);

        NODES.forEach(node -> sealedOn(node).forEach(name -> SealedName.verify(cluster.disk(node), ROWS, name)));
    }

    @Test
    void aGroupGoesOnWithoutAFileThatNoneHasUntilAnOperatorPutsItBackOnOneNode() {
        NODES.forEach(cluster::start);
        writeFor(10);
        String name = sealedOn(0).iterator().next();
        NODES.forEach(node -> cluster.disk(node).flipBit(ROWS + "/" + name, 9));
        runWithNoneLost(120);
        assertThat(NODES).allMatch(this::awaitsCopy);

        cluster.kill(0);
        cluster.disk(0).flipBit(ROWS + "/" + name, 9);
        cluster.start(0);
        runWithNoneLost(30);

        assertThat(NODES).noneMatch(this::awaitsCopy);
        NODES.forEach(node -> SealedName.verify(cluster.disk(node), ROWS, name));
    }

    @Test
    void replicasThatHaveGivenUpTheirRowsStillMendTheOnlyPeerThatCanSendThemNewOnes() {
        NODES.forEach(cluster::start);
        writeFor(30);
        List<String> names = List.copyOf(sealedOn(0));
        NODES.forEach(cluster::kill);
        cluster.disk(0).flipBit(ROWS + "/" + names.getLast(), 9);
        for (int node : List.of(1, 2)) {
            names.stream().limit(9).forEach(name -> cluster.disk(node).takeAway(ROWS + "/" + name, false));
        }
        cluster.disk(0).takeAway(ROWS + "/" + names.get(9), false);
        cluster.disk(1).flipBit(ROWS + "/" + names.get(9), 9);

        NODES.forEach(cluster::start);
        simulation.runUntil(() -> isLost(1) && isLost(2), Duration.ofSeconds(1));
        simulation.runFor(Duration.ofMinutes(2));

        assertThat(NODES).noneMatch(this::isLost).noneMatch(this::awaitsCopy);
        NODES.forEach(node -> sealedOn(node).forEach(name -> SealedName.verify(cluster.disk(node), ROWS, name)));
    }

    @Test
    void anEmptyPeerDoesNotMakeTheOthersGiveUpTheirRowsForAFileThatNoneHas() {
        NODES.forEach(cluster::start);
        writeFor(30);
        String name = sealedOn(0).iterator().next();
        NODES.forEach(node -> cluster.disk(node).flipBit(ROWS + "/" + name, 9));
        runWithNoneLost(120);

        cluster.kill(2);
        cluster.disk(2).wipe();
        cluster.start(2);
        runWithNoneLost(60);

        assertThat(List.of(0, 1)).allMatch(this::awaitsCopy);
    }

    @Test
    void aReplicaWhosePeersHaveGatheredTheDamagedFileTakesASnapshot() {
        NODES.forEach(cluster::start);
        writeFor(2);
        String name = sealedOn(2).iterator().next();
        cluster.disk(2).flipBit(ROWS + "/" + name, 9);

        writeFor(10);
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(sealedOn(2)).isEqualTo(sealedOn(0)).doesNotContain(name);
        assertThat(cluster.stores(2).status().getFirst().ready()).isTrue();
    }

    @Test
    void aReplicaThatLacksManyFilesServesNothingUntilItIsWhole() {
        NODES.forEach(cluster::start);
        writeFor(30);
        cluster.kill(2);
        sealedOn(2).stream().limit(9).forEach(name -> cluster.disk(2).takeAway(ROWS + "/" + name, false));

        cluster.start(2);
        simulation.runUntil(() -> isLost(2), Duration.ofSeconds(1));
        long sentBytes = bytesReadWhile(2, () -> {});

        assertThat(sentBytes).isLessThan(sizeOf(0, sealedOn(0)) / 2);
    }

    /** The trouble comes before each change of the disk in turn. */
    @ParameterizedTest
    @ValueSource(strings = {"power cut", "error", "full disk"})
    void troubleInAnyStepOfAMendingLosesNothing(String trouble) {
        NODES.forEach(cluster::start);
        writeFor(10);
        String name = sealedOn(2).iterator().next();
        for (int change = 1; change <= 8; change++) {
            cluster.kill(2);
            cluster.disk(2).takeAway(ROWS + "/" + name, false);
            cluster.start(2);
            simulation.runUntil(() -> awaitsCopy(2), Office.PATIENCE);
            switch (trouble) {
                case "power cut" -> cluster.losePowerAtChange(2, change);
                case "error" -> cluster.disk(2).failAtChange(change);
                default -> cluster.disk(2).setCapacity(cluster.disk(2).usedBytes() + change * 1000L);
            }
            simulation.runFor(Duration.ofSeconds(3));

            cluster.losePower(2);
            cluster.disk(2).failAtChange(0);
            cluster.disk(2).setCapacity(Long.MAX_VALUE);
            cluster.start(2);
            runWithNoneLost(70);

            SealedName.verify(cluster.disk(2), ROWS, name);
        }
    }

    private boolean awaitsCopy(int node) {
        return cluster.stores(node).absentFiles().damagedBytes() > 0;
    }

    private boolean isLost(int node) {
        return cluster.stores(node).status().stream().anyMatch(Stores.ReplicaStatus::damaged);
    }

    private void runWithNoneLost(int seconds) {
        for (int tenths = 0; tenths < 10 * seconds; tenths++) {
            simulation.runFor(Duration.ofMillis(100));
            assertThat(NODES).noneMatch(this::isLost);
        }
    }

    @Test
    void aDamagedFileIsNotPassedOn() {
        NODES.forEach(cluster::start);
        writeFor(20);
        cluster.kill(2);
        cluster.disk(2).wipe();
        simulation.runFor(Duration.ofSeconds(5));
        int leader = cluster.stores(0).status().getFirst().leadership().node();
        String name = sealedOn(leader).iterator().next();
        cluster.disk(leader).flipBit(ROWS + "/" + name, 9);

        cluster.start(2);
        simulation.runFor(Duration.ofSeconds(40));

        NODES.forEach(node -> SealedName.verify(cluster.disk(node), ROWS, name));
    }

    @Test
    void aChunkThatCouldNotBeWrittenIsFetchedAgain() {
        NODES.forEach(cluster::start);
        writeFor(10);
        for (int change = 1; change <= 6; change++) {
            cluster.kill(2);
            cluster.disk(2).wipe();
            cluster.start(2);
            simulation.runUntil(
                    () -> cluster.disk(2).list("stores/test-0/incoming").stream()
                            .anyMatch(SealedName::is),
                    Office.PATIENCE);

            cluster.disk(2).failAtChange(change);
            simulation.runUntil(
                    () -> !cluster.process(2).isAlive() || sealedOn(2).equals(sealedOn(0)), Office.PATIENCE);

            sealedOn(2).forEach(name -> SealedName.verify(cluster.disk(2), ROWS, name));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aRebuildGivesWayWhileItsSenderOrItsReaderIsBusy(int busyNode) {
        NODES.forEach(cluster::start);
        writeFor(60);

        Duration idle = rebuild(() -> {});
        Duration busy = rebuild(() -> cluster.process(busyNode).setSaturated(true));

        assertThat(busy).isGreaterThan(idle.multipliedBy(3));
    }

    private Duration rebuild(Runnable afterStart) {
        cluster.kill(2);
        cluster.disk(2).wipe();
        cluster.start(2);
        afterStart.run();
        return simulation.runUntil(() -> sealedOn(2).equals(sealedOn(0)), Office.PATIENCE);
    }

    @Test
    void aReplicaThatWasGivenAwayInItsAbsenceIsBuiltAgainFromItsOwnSealedFiles() {
        dismissInItsAbsence();

        long sentBytes = bytesReadWhile(2, () -> place(NODES, NODES, 2));

        assertThat(sentBytes).isLessThan(sizeOf(0, sealedOn(0)) / 2);
    }

    @Test
    void oneOfThoseThatIsDamagedIsFetched() {
        dismissInItsAbsence();
        String name = cluster.disk(2).list("stores/spare").stream()
                .filter(sealedOn(0)::contains)
                .findFirst()
                .orElseThrow();
        cluster.disk(2).flipBit("stores/spare/" + name, 9);

        place(NODES, NODES, 2);
        simulation.runUntil(() -> sealedOn(2).contains(name), Office.PATIENCE);

        SealedName.verify(cluster.disk(2), ROWS, name);
    }

    @Test
    void aFileThatIsResumedHalfwayIsCheckedAgain() {
        fileBytes = 400_000;
        NODES.forEach(cluster::start);
        writeFor(90);
        String name = sealedOn(0).stream()
                .max(Comparator.comparingLong(each -> sizeOf(0, Set.of(each))))
                .orElseThrow();
        int size = (int) sizeOf(0, Set.of(name));
        String incoming = "stores/test-0/incoming";
        cluster.kill(2);
        cluster.disk(2).wipe();
        cluster.start(2);
        simulation.runUntil(() -> cluster.disk(2).list(incoming).contains(name), Office.PATIENCE);
        assertThat(cluster.disk(2).open(incoming + "/" + name).size()).isLessThan(size / 2);

        for (int source : List.of(0, 1)) {
            cluster.kill(source);
            cluster.disk(source).flipBit(ROWS + "/" + name, size * 3 / 4);
            cluster.start(source);
        }
        simulation.runFor(Duration.ofSeconds(60));

        assertThat(sealedOn(2)).doesNotContain(name);
    }

    @Test
    void suchFilesGoAfterTenMinutes() {
        dismissInItsAbsence();

        simulation.runFor(Duration.ofMinutes(11));

        assertThat(cluster.disk(2).list("stores/spare")).isEmpty();
    }

    @Test
    void suchFilesGoWithAPurge() {
        dismissInItsAbsence();

        var _ = cluster.stores(2)
                .purgeWithin(() -> Duration.ofMinutes(1), () -> Instant.EPOCH.plusNanos(simulation.nowNanos()));
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(cluster.disk(2).list("stores/spare")).isEmpty();
    }

    private void dismissInItsAbsence() {
        NODES.forEach(cluster::start);
        writeFor(40);
        cluster.kill(2);
        place(List.of(0, 1), List.of(0, 1), 1);
        simulation.runFor(Duration.ofSeconds(10));
        cluster.start(2);
        place(List.of(2), List.of(0, 1), 1);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(cluster.disk(2).list("stores")).contains("spare").doesNotContain("test-0");
    }

    private void place(List<Integer> nodes, List<Integer> target, int plan) {
        Assignment assignment = new Assignment(
                target, plan, cluster.stores(0).status().getFirst().members());
        for (int each : nodes) {
            Loop loop = cluster.process(each).loop();
            cluster.stores(each).place(new GroupId("test", 0), assignment, store -> new Writer(store, loop));
        }
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 6));
    }

    /** The clerks replace and delete sealed rows all the time, and check every read. */
    @ParameterizedTest
    @MethodSource("seeds")
    void everyReplicaKeepsExactlyTheAcknowledgedRowsThroughPowerCutsAndLostDisks(int seed) {
        Sealing sealing = new Sealing(Map.of(1, new AnyRows(), 2, new AnyRows()), 20_000, 3, 5000);
        Office office = new Office(seed, 3, Office.TINY, machine -> sealing(machine, sealing));
        Random random = new Random(seed);
        for (int round = 0; round < 8; round++) {
            office.nodes.forEach(office::awaitReady);
            int node = random.nextInt(3);
            office.cluster.losePowerAtChange(node, random.nextInt(1, 1500));
            office.run(random.nextInt(2, 12));
            office.cluster.losePower(node);
            if (random.nextInt(4) == 0) {
                office.cluster.disk(node).wipe();
            }
            office.cluster.start(node);
        }

        office.checkEveryReplica();
        assertThat(office.cluster.disk(0).list(ROWS)).anyMatch(SealedName::is);
    }

    private void writeFor(int seconds) {
        writing = true;
        simulation.runFor(Duration.ofSeconds(seconds));
        writing = false;
        simulation.runFor(Duration.ofSeconds(8));
    }

    /** By the node's peers, until it has caught up. */
    private long bytesReadWhile(int node, Runnable start) {
        long before = cluster.disk(0).readBytes() + cluster.disk(1).readBytes();
        start.run();
        simulation.runUntil(
                () -> cluster.stores(node).status().getFirst().ready()
                        && sealedOn(node).equals(sealedOn(0)),
                Office.PATIENCE);
        return cluster.disk(0).readBytes() + cluster.disk(1).readBytes() - before;
    }

    private Set<String> sealedOn(int node) {
        return new TreeSet<>(
                cluster.disk(node).list(ROWS).stream().filter(SealedName::is).toList());
    }

    private long sizeOf(int node, Set<String> names) {
        return names.stream()
                .mapToLong(name -> cluster.disk(node).open(ROWS + "/" + name).size())
                .sum();
    }

    /** Writes about 50 KB of entries a second. */
    private final class Writer extends Idler {
        private final Store store;
        private final Loop loop;
        private final Random random = new Random(minute);
        private boolean deposed;

        Writer(Store store, Loop loop) {
            this.store = store;
            this.loop = loop;
            leader = store;
            work();
        }

        private void work() {
            if (deposed) {
                return;
            }
            store.cutIfDue();
            for (int writer = 0; writing && writer < 8; writer++) {
                store.insert(Diary.entry(writer, ++minute), Diary.row(Diary.FINISHED, 0, DiaryStore.text(random)));
            }
            loop.schedule(Duration.ofMillis(20), this::work);
        }

        @Override
        public void deposed() {
            deposed = true;
        }
    }

    /** Seals most rows, whatever they hold. */
    private static final class AnyRows implements SealedTable {
        @Override
        public Table<?> table() {
            return new Table<>('a', Empty.getDefaultInstance());
        }

        @Override
        public Facts examine(ByteString key, ByteString row) {
            return new Facts(row.size() % 8 != 0, row.size() % 8 == 1, 0, 0);
        }
    }
}
