package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.replication.Stores;
import larkspur.testkit.SimulatedDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster of two nodes, where nobody else would know that a process has been replaced. */
class SoleWitnessTest {
    private static final int SHARDS = 2;

    private final Town town = new Town(1, 2, SHARDS);

    @BeforeEach
    void leaveTheWordToTheTest() {
        town.trustsEveryPeer = false;
    }

    private void assertWaitsForTheWord() {
        town.run(30);
        assertThat(town.cluster.stores(1).status())
                .filteredOn(replica -> !replica.id().equals(Directory.GROUP))
                .hasSize(SHARDS)
                .noneMatch(Stores.ReplicaStatus::ready);
        assertThat(town.directory(1).doubt()).get().asString().contains("Only nodes [0]");
    }

    @Test
    void anEmptyDiskIsRebuiltAtAnOperatorsWord() {
        town.destroy(1);
        town.cluster.start(1);
        assertWaitsForTheWord();

        town.trustOnePeer(1);

        town.awaitSettledOn(0, 1);
        assertThat(town.directory(1).doubt()).isEmpty();
        assertThat(town.cluster.disk(1).list("one-peer")).isEmpty();
    }

    @Test
    void aWordThatComesWithAnOldDiskDoesNotCount() {
        town.trustOnePeer(1);
        SimulatedDisk old = town.cluster.disk(1).backUp();
        town.run(3);
        town.cluster.kill(1);
        town.cluster.disk(1).restore(old);
        town.cluster.start(1);
        assertWaitsForTheWord();

        town.trustOnePeer(1);

        town.awaitSettledOn(0, 1);
    }

    /** A folder that has gone back to the moment at which the peer was replaced looks just like this one. */
    @Test
    void aRestartOnASoundDiskWaitsForTheWordAndThenHasTheProvidersAsked() {
        town.run(3);
        town.startedCold.clear();
        town.cluster.losePower(1);
        town.cluster.start(1);
        assertWaitsForTheWord();

        town.trustOnePeer(1);

        town.awaitSettledOn(0, 1);
        assertThat(town.startedCold).hasSize(SHARDS);
    }
}
