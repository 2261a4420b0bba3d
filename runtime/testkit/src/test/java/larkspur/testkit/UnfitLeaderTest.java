package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node with a slow disk or cold code votes, and leaves the lead to a peer that is better off. */
class UnfitLeaderTest {
    private final Office office = new Office(1, 3, Office.TINY);

    @ParameterizedTest
    @ValueSource(ints = {80, 400})
    void aSlowDiskLosesItsGroupsOnceAndGetsThemBackWhenItIsMended(int syncMillis) {
        office.awaitLeader(0);
        office.cluster.delaySyncs(0, Duration.ofMillis(syncMillis));
        office.run(5);
        office.awaitLeader(1);
        assertNoLeaderChanges();
        office.cluster.delaySyncs(0, Duration.ZERO);
        office.run(30);
        office.checkEveryReplica();
    }

    @ParameterizedTest
    @ValueSource(ints = {80, 400})
    void nothingMovesIfAllDisksAreSlow(int syncMillis) {
        office.nodes.forEach(node -> office.cluster.delaySyncs(node, Duration.ofMillis(syncMillis)));
        office.awaitLeader(0);
        office.run(5);
        assertNoLeaderChanges();
    }

    @Test
    void aNodeThatIsWarmingUpKeepsItsGroupsGoingThroughAPeersFreeze() {
        office.awaitLeader(0);
        office.cluster.kill(0);
        office.cluster.start(0);
        office.cluster.stores(0).setWarmingUp(true);
        office.awaitReady(0);
        office.awaitLeader(1);
        assertNoLeaderChanges();

        office.cluster.process(1).pause();
        assertThat(office.awaitAnswer(office.histories.getFirst())).isLessThan(Duration.ofSeconds(2));
        office.run(5);
        office.cluster.process(1).resume();
        office.cluster.stores(0).setWarmingUp(false);
        office.run(5);
        office.checkEveryReplica();
    }

    private void assertNoLeaderChanges() {
        List<Office.Shift> before = List.copyOf(office.shifts);
        office.run(30);
        assertThat(office.shifts).isEqualTo(before);
    }
}
