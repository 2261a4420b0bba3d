package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.load.v1.SeenShipment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A shipment that was answered comes back from the warehouse's notes. */
class ShipmentRestoreTest {
    /** What the copy has of the order. */
    enum InTheCopy {
        NOTHING,
        ITS_ROW,
        ITS_PLACE_IN_THE_ARCHIVE
    }

    @ParameterizedTest
    @EnumSource
    void shipmentsFromAfterTheCopyAreBackInTheirOrderAndWithTheirKeys(InTheCopy kept) {
        Shop.run(shop -> {
            confirmed(shop);
            Backups.Copy copy = shop.world.backups.take();
            SeenOrder order = confirmed(shop);
            shop.decide(Clients.shipping(order, "c"));
            if (kept == InTheCopy.ITS_PLACE_IN_THE_ARCHIVE) {
                ArchiveTest.archiveAfter(shop, Optional.of(Duration.ofSeconds(2)));
                ArchiveTest.awaitOrdersOnNodes(shop, 0);
            }
            if (kept != InTheCopy.NOTHING) {
                copy = shop.world.backups.take();
            }
            Exchange.Builder longest = Clients.shipping(order, "b");
            longest.getReadBuilder()
                    .getShipmentBuilder()
                    .getParcelBuilder()
                    .setCarrier("運".repeat(255))
                    .setTrackingNumber("9".repeat(255));
            shop.decide(longest);
            List<SeenShipment> told =
                    shop.decide(Clients.shipping(order, "a")).getOrders(0).getShipmentsList();

            shop.restore(copy);

            assertThat(shop.read(order).getShipmentsList()).hasSize(3).isEqualTo(told);
            assertThat(shop.decide(Clients.shipping(order, "a")).getReplayed()).isTrue();
            assertThat(shop.decide(Clients.shipping(order, "d")).getOrders(0).getShipmentsList())
                    .hasSize(4);
        });
    }

    @Test
    void whileTheWarehouseIsDownAShipmentIsUndecidedAndLaterItIsAddedUnasked() {
        Shop.run(shop -> {
            SeenOrder order = confirmed(shop);
            shop.fail("refuse unbook");

            assertThat(shop.world
                            .<Exchange>insist(
                                    "a shipment", then -> shop.world.clients.shop(Clients.shipping(order, "a"), then))
                            .getHttpStatus())
                    .isEqualTo(503);
            assertThat(shop.read(order).getShipmentsList()).isEmpty();

            shop.cutPower(shop::heal);
            shop.idle(60);
            assertThat(shop.read(order).getShipmentsList()).hasSize(1);
        });
    }

    private static SeenOrder confirmed(Shop shop) {
        SeenOrder order = shop.ask(shop.world.shoppers.newOrder("customer-1")).getOrders(0);
        shop.awaitRest();
        return order;
    }
}
