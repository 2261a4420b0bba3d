package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import larkspur.directory.RestoreCount;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.testkit.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** What closes a shard, and what a closed shard does while no operator comes. */
class ClosedShardTest {
    @Test
    void oneMarkedFolderClosesEveryShardAndOnlyOnce() {
        Plan twoTrios = Plan.scripted(
                Collections.nCopies(6, ""),
                2,
                1000,
                Duration.ofSeconds(5),
                Duration.ofSeconds(1),
                SimulatedCluster.SMALL,
                9);
        Shop.run(twoTrios, Plant.NONE, shop -> {
            List<Exchange> placed = shop.place(8);
            shop.awaitRest();
            shop.world.recoveries.stayAway();
            Backups.Copy copy = shop.world.backups.take();
            RestoreCount.mark(copy.disks().get(5));
            shop.world.backups.rollBack(copy, () -> {});
            shop.awaitNodes();
            assertThat(shop.world.fleet.closures().closedShards()).containsExactly(0, 1);

            shop.world.recoveries.attend();
            shop.awaitRecovery();
            shop.cutPower(() -> {});
            assertThat(shop.world.fleet.closures().closedShards()).isEmpty();
            assertThat(shop.read(placed)).extracting(SeenOrder::getCharge).containsOnly("charged");
        });
    }

    /** The copy has an order that is due to be booked. Only payment has heard anything since, so the warehouse takes the fence. */
    @Test
    void aShardThatOneProviderHasClosedCallsNeitherAndGivesNoOrderUp() {
        Shop.run(Shop.small(Duration.ofSeconds(20), Duration.ofSeconds(1), 3), Plant.NONE, shop -> {
            shop.fail("refuse book");
            SeenOrder waiting = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            shop.world.recoveries.stayAway();
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("refuse book", "refuse reserve");
            shop.place(1);
            shop.idle(1);
            shop.world.backups.rollBack(copy, shop::heal);
            int calls = shop.world.providers.calls().size();
            shop.awaitNodes();
            shop.idle(60);

            assertThat(shop.readOnce(waiting).getHttpStatus()).isEqualTo(503);
            assertThat(shop.world.providers.calls()).hasSize(calls);

            shop.world.recoveries.attend();
            shop.awaitRecovery();
            shop.awaitRest();
            assertThat(shop.read(waiting).getCharge()).isEqualTo("charged");
        });
    }
}
