package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 leads, and its disk stalls while its loop goes on. */
class StalledSyncTest {
    private final Office office = new Office(1, 3, Office.TINY);

    @BeforeEach
    void awaitLeader() {
        office.awaitLeader(0);
        office.run(1);
    }

    @Test
    void twoFollowersCommitWithoutTheLeadersDiskAndKeepWhatItLoses() {
        stall(0);
        assertThat(answersIn(0.5)).isGreaterThan(50);

        office.nodes.forEach(office.cluster::losePower);
        office.cluster.delaySyncs(0, Duration.ZERO);
        office.nodes.forEach(office.cluster::start);
        office.checkEveryReplica();
    }

    @Test
    void theLeadersUnsyncedCopyMakesNoMajorityWithOneFollower() {
        office.cluster.kill(2);
        stall(0);
        assertThat(answersIn(0.5)).isZero();
    }

    @Test
    void aFollowerAcknowledgesNothingThatItHasNotSynced() {
        office.cluster.kill(2);
        stall(1);
        assertThat(answersIn(0.5)).isZero();
    }

    /** At some of these times the rows are frozen during the stall. At others they were before, and lose the rows that it deletes. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 1, 2, 3})
    void noCheckpointGetsAheadOfTheSyncedLog(double afterSeconds) {
        office.run(afterSeconds);
        stall(0);
        long unsynced = office.status(0).getFirst().commitIndex();
        long checkpoint = office.status(0).getFirst().checkpointIndex();
        office.run(1.5);
        office.simulation.network().isolate(0);
        office.run(10);

        assertThat(office.status(0).getFirst().commitIndex()).isGreaterThan(unsynced);
        assertThat(office.status(0).getFirst().checkpointIndex())
                .isLessThan(unsynced)
                .isEqualTo(checkpoint);
    }

    @Test
    void aLeaderWhoseDiskHangsIsReplaced() {
        stall(0);
        office.awaitLeader(1);
        assertThat(answersIn(0.5)).isGreaterThan(50);
    }

    private void stall(int node) {
        office.cluster.delaySyncs(node, Duration.ofHours(1));
        office.run(0.2);
    }

    private int answersIn(double seconds) {
        History busy = office.histories.getFirst();
        int before = busy.answers();
        office.run(seconds);
        return busy.answers() - before;
    }
}
