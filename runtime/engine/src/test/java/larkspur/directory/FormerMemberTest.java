package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import larkspur.replication.Stores;
import larkspur.replication.v1.Membership;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node has been the directory's stand-in, and has deleted that replica. The leader still holds its ticket. Seed 10096606 hung so. */
class FormerMemberTest {
    private static final Integer[] ALL = {0, 1, 2, 3};

    private final Town town = new Town(1, 4, 1);
    private int leader;
    private int away;
    private int standIn;

    @BeforeEach
    void useTheStandInOnce() {
        town.awaitSettledOn(ALL);
        List<Integer> home = town.clusterMap(0).groupPlacement(Directory.GROUP).getTargetList();
        leader = home.getFirst();
        away = home.getLast();
        town.cluster.kill(away);
        town.run(6);
        standIn = members().getLearners(0);
        town.cluster.start(away);
        town.awaitSettledOn(ALL);
        town.run(5);
        assertThat(town.cluster.stores(standIn).holds(Directory.GROUP)).isFalse();
    }

    @Test
    void theDirectoryOutlivesItsLeadersDiskThoughNobodyHasHeardOfTheNextStandIn() {
        town.briefingsAreLost = true;
        town.cluster.kill(away);
        town.run(8);

        town.destroy(leader);
        town.briefingsAreLost = false;
        town.cluster.start(away);
        town.cluster.start(leader);

        town.awaitSettledOn(ALL);
    }

    /** Every start would wait for it, although all three voters were up. */
    @Test
    void itIsNotAddedOnceItHasDied() {
        town.cluster.kill(away);
        town.simulation.runUntil(
                () -> town.clusterMap(leader).groupPlacement(Directory.GROUP).getHomeCount() > 0, Town.REPAIR_AFTER);
        town.cluster.kill(standIn);
        town.run(2);

        assertThat(members().getVotersList()).contains(away);
    }

    private Membership members() {
        return town.cluster.stores(leader).status().stream()
                .filter(replica -> replica.id().equals(Directory.GROUP))
                .map(Stores.ReplicaStatus::members)
                .findAny()
                .orElseThrow();
    }
}
