package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import larkspur.testkit.KnownFailure;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node dies during a drain, none of whose moves ends. */
class DeathInADrainTest {
    private static final int LEAVING = 2;
    private static final int SUCCESSOR = 3;

    @Test
    @ExpectedToFail(value = "A draining node is never chosen as a stand-in", withExceptions = KnownFailure.class)
    void theDrainingNodeStandsInIfNoOtherMachineIsLeft() {
        Town town = new Town(1, 4, 4);
        town.trustsEveryPeer = false;
        town.neverCaughtUp.addAll(List.of(0, 1, 2, 3));
        DirectoryTest.drain(town, 0, 3);
        town.neverCaughtUp.removeAll(List.of(0, 1));
        town.cluster.losePower(2);
        town.run(8);
        assertThat(town.clusterMap(0).hasLeft(3)).isFalse();

        town.cluster.losePower(1);
        town.cluster.start(1);
        town.run(2);

        boolean led = town.cluster.stores(0).leadership(Directory.GROUP) != null;
        KnownFailure.of(() -> assertThat(led).isTrue());
    }

    /** It has more groups than may move at a time. */
    @Test
    void aNodeRestartsBeforeTheDeadDrainingNodesGroupsHaveHadTheirTurns() {
        Town town = new Town(1, 3, 20);
        town.idle = true;
        town.trustsEveryPeer = false;
        town.neverCaughtUp.add(SUCCESSOR);
        town.join(0, SUCCESSOR);
        DirectoryTest.drain(town, 0, LEAVING);
        town.cluster.losePower(LEAVING);
        town.run(7);

        town.cluster.losePower(1);
        town.cluster.start(1);
        town.run(2);

        assertThat(List.of(0, 1))
                .flatMap(node -> town.cluster.stores(node).status())
                .isNotEmpty()
                .allMatch(replica -> replica.leadership() != null);
    }
}
