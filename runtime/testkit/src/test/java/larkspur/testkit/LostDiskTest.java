package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import larkspur.replication.Limits;
import larkspur.storage.Corruption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LostDiskTest {
    private static final int A = 0;
    private static final int B = 1;
    private static final int C = 2;

    private static Office running(int size, Limits limits, double seconds) {
        Office office = new Office(1, size, limits);
        office.awaitLeader(A);
        office.run(seconds);
        return office;
    }

    /** Waits for a second write, since the first may have been on its way already. */
    private static void commitInBothStores(Office office) {
        for (History history : office.histories) {
            int before = history.acknowledgedWrites();
            office.simulation.runUntil(() -> history.acknowledgedWrites() >= before + 2, Office.PATIENCE);
        }
    }

    private static void assertWaits(Office office, int node, List<Integer> awaited) {
        int answers = office.answers();
        office.run(20);
        assertThat(office.answers()).isEqualTo(answers);
        assertThat(office.status(node)).allSatisfy(replica -> {
            assertThat(replica.ready()).isFalse();
            assertThat(replica.waitingFor()).isEqualTo(awaited);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForTheOnlyNodeThatStillHasACommit(boolean wiped) {
        Office office = running(3, Office.TINY, 1);
        SimulatedDisk backup = office.cluster.disk(B).backUp();
        office.simulation.network().isolate(C);
        office.run(2);
        office.cluster.kill(A);
        office.cluster.kill(B);
        office.cluster.disk(B).restore(backup);
        if (wiped) {
            office.cluster.disk(B).wipe();
        }
        office.simulation.network().heal();
        office.cluster.start(B);

        assertWaits(office, B, List.of(A));
        office.cluster.start(A);
        office.checkEveryReplica();
    }

    @Test
    @ExpectedToFail(
            value = "A replica that starts can't tell its disk from an old one, so it waits for every peer",
            withExceptions = KnownFailure.class)
    void aRestartOnASoundDiskWhileAPeerIsDownStopsNothing() {
        Office office = running(3, Office.TINY, 1);
        office.cluster.kill(C);
        office.run(2);
        office.cluster.kill(B);
        office.cluster.start(B);
        office.run(1);
        int answers = office.answers();
        office.run(20);
        KnownFailure.of(() -> assertThat(office.answers()).isGreaterThan(answers));
    }

    @Test
    void aLeaderIgnoresAFollowerWithALongerLogFromElsewhere() {
        SimulatedDisk foreign = running(3, Office.TINY, 20).cluster.disk(C).backUp();
        Office office = running(3, Office.TINY, 1);
        office.cluster.kill(C);
        office.cluster.disk(C).restore(foreign);
        office.cluster.start(C);
        office.run(3);
        office.awaitLeader(A);

        office.cluster.kill(C);
        office.cluster.disk(C).wipe();
        office.cluster.start(C);
        office.checkEveryReplica();
    }

    /** Leaves B behind its open gate with an empty disk, C lagging, and A dead just after it answered. */
    private static Office answeredAndDied() {
        Office office = running(3, Office.TINY, 1);
        office.simulation.network().cut(A, C);
        commitInBothStores(office);
        office.cluster.kill(B);
        office.cluster.disk(B).wipe();
        office.cluster.start(B);
        // B may have to ask twice, as it has forgotten its epoch. Entries would take one more round trip.
        office.simulation.runUntil(
                () -> office.status(B).stream()
                        .noneMatch(replica -> replica.waitingFor().contains(C)),
                Office.PATIENCE);
        office.simulation.runFor(Duration.ofNanos(100_000));
        office.cluster.kill(A);
        office.simulation.network().heal();
        return office;
    }

    @Test
    void votesForNoLogBelowItsFloor() {
        Office office = answeredAndDied();
        assertWaits(office, B, List.of(A));
        office.cluster.start(A);
        office.checkEveryReplica();
    }

    @Test
    void doesNotWaitForAnUncommittedEntryThatWentWithAPeersDisk() {
        Office office = running(3, Office.TINY, 1);
        office.simulation.network().cut(A, C);
        commitInBothStores(office);
        office.cluster.kill(B);
        office.run(0.3);
        office.cluster.start(B);
        office.simulation.runFor(Duration.ofNanos(600_000));
        office.cluster.kill(A);
        office.cluster.disk(A).wipe();
        office.simulation.network().heal();
        office.cluster.start(A);
        office.checkEveryReplica();
    }

    @Test
    void aWipedFollowerCatchesUpUnderTheSameLeader() {
        Office office = running(3, Office.TINY, 5);
        int shifts = office.shifts.size();
        office.cluster.kill(C);
        office.cluster.disk(C).wipe();
        office.cluster.start(C);
        assertThat(office.awaitReady(C)).isLessThan(Duration.ofSeconds(2));
        assertThat(office.shifts).hasSize(shifts);
        office.checkEveryReplica();
    }

    @Test
    void aTransferFinishesAlthoughItOutlastsTheLog() {
        // The log holds a few seconds of this load, and the snapshot takes over ten to send.
        Office office = running(3, new Limits(64 << 10, 6, 400 << 10, Duration.ofSeconds(2), 8 << 10, 100 << 10), 80);
        office.cluster.kill(C);
        office.cluster.disk(C).wipe();
        office.cluster.start(C);
        assertThat(office.awaitReady(C)).isGreaterThan(Duration.ofSeconds(10));
        office.checkEveryReplica();
        office.run(15);
        assertThat(office.cluster.disk(A).list("stores/test-0"))
                .map(name -> name.replaceFirst("^epoch-.*", "epoch"))
                .containsExactly("epoch", "rows");
        assertThat(office.cluster.disk(A).segments()).hasSizeLessThan(16);
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", "stores/test-0/rows"})
    void aReplicaWithABadChecksumIsRebuilt(String folder) {
        Office office = running(3, Office.TINY, 5);
        spoil(office, folder);
        office.cluster.start(A);
        office.checkEveryReplica();
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", "stores/test-0/rows"})
    void aLoneReplicaWithABadChecksumRefusesToStartEveryTime(String folder) {
        Office office = running(1, Office.TINY, 5);
        spoil(office, folder);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> office.cluster.start(A)).isInstanceOf(Corruption.class);
            office.cluster.kill(A);
        }
    }

    private static void spoil(Office office, String folder) {
        office.cluster.kill(A);
        SimulatedDisk disk = office.cluster.disk(A);
        disk.flipBit(folder + "/" + disk.list(folder).getFirst(), 20);
    }
}
