package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import larkspur.api.Topology;
import larkspur.directory.v1.DirectoryMessage;
import larkspur.directory.v1.NodeRecord;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.replication.GroupId;
import larkspur.replication.Stores;
import larkspur.testkit.SimulatedCluster;
import larkspur.testkit.Tap;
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

    /** An operator replaces the next disk once the last node is ready. Seed 10086073 lost two of a new shard's three copies so. */
    @Test
    void anEmptiedNodeIsNotReadyBeforeItHasAShardThatTheMapLacks() {
        GroupId child = new GroupId("orders", 1);
        AtomicBoolean keptOutOfTheMap = new AtomicBoolean();
        Plant unreported = new Plant() {
            @Override
            public Network network(int node, Network network, Loop loop) {
                return new Tap(
                        network,
                        (_, _, message) -> keptOutOfTheMap.get()
                                        && message instanceof DirectoryMessage known
                                        && known.hasHeartbeat()
                                ? known.toBuilder()
                                        .setHeartbeat(
                                                known.getHeartbeat().toBuilder().clearReports())
                                        .build()
                                : message);
            }
        };
        Shop.run(Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 40), unreported, shop -> {
            Fleet fleet = shop.world.fleet;
            shop.place(3);
            shop.idle(3);
            keptOutOfTheMap.set(true);
            shop.askForShards(2);
            shop.world.simulation.runUntil(
                    () -> fleet.cluster().stores(1).hasForkCommitted(child), Duration.ofMinutes(1));
            shop.idle(1);

            fleet.cluster().kill(1);
            fleet.rebuild(1);
            fleet.cluster().delaySyncs(1, Duration.ofMillis(50));
            shop.world.simulation.runUntil(
                    () -> !fleet.replicas(1).isEmpty() && fleet.isReady(1), Duration.ofMinutes(1));

            assertThat(fleet.newestMap().shardMap().count()).isEqualTo(1);
            assertThat(fleet.replicas(1)).extracting(Stores.ReplicaStatus::id).contains(child);
            fleet.cluster().delaySyncs(1, Duration.ZERO);
            keptOutOfTheMap.set(false);
            shop.awaitShards(2);
        });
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
