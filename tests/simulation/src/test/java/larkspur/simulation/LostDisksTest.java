package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import larkspur.api.Topology;
import larkspur.directory.v1.NodeRecord;
import larkspur.testkit.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** A storm takes one disk at a time, and the next as soon as the promises allow. */
class LostDisksTest {
    private static final Plan FOUR = Plan.scripted(
            List.of("", "", "", ""), 1, 1000, Duration.ofSeconds(5), Duration.ofSeconds(1), SimulatedCluster.SMALL, 2);

    /** At cluster version 5, where the groups keep a silent node until it is lost or gone. */
    @Test
    void aReplacementThatIsDeclaredGoneIsALostDiskUntilItsGroupsHaveLeftIt() {
        Shop shop = new Shop(new World(1, FOUR, AbilitiesTest.AT_VERSION_5));
        Fleet fleet = shop.world.fleet;
        LostDisks disks = new LostDisks(fleet);
        shop.awaitNodes();
        assertThat(disks.take(0)).isTrue();
        fleet.rebuild(0);
        shop.awaitNodes();

        fleet.cluster().process(0).pause();
        shop.idle(5);
        fleet.cluster()
                .process(1)
                .loop()
                .execute(() -> fleet.node(1).cluster().act(0, Topology.Action.DECLARE_GONE, "", _ -> {}));
        shop.world.simulation.runUntil(
                () -> fleet.newestMap().seats().get(0).getState() == NodeRecord.State.GONE, Duration.ofMinutes(1));
        assertThat(disks.take(1)).isFalse();

        fleet.retire(0);
        shop.idle(30);
        assertThat(disks.take(1)).isTrue();
    }

    /** The node that is left can't know that the other two did not go on without it. Seed 9730687 ended so. */
    @Test
    void twoEmptyNodesGoOnAtAnOperatorsWord() {
        Shop.run(Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 40), Plant.NONE, shop -> {
            Fleet fleet = shop.world.fleet;
            shop.place(10);
            shop.idle(5);
            for (int node : List.of(1, 2)) {
                fleet.retire(node);
                shop.world.caretaker.wish(node, Caretaker.Wish.FORGOTTEN);
            }

            shop.idle(90);

            assertThat(shop.world.story.counts()).containsEntry("words for two lost disks", 1L);
            assertThat(fleet.leaders().isEveryGroupLed()).isTrue();
            shop.place(10);
        });
    }
}
