package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A draining node dies. It has more groups than may move at a time, and none of those moves ends. */
class DeathInADrainTest {
    private static final int LEAVING = 2;
    private static final int SUCCESSOR = 3;

    @Test
    void anotherNodeRestartsBeforeAllGroupsHaveHadTheirTurn() {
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
