package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import org.junit.jupiter.api.Test;

/** Limits for each customer. */
class ClaimsTest {
    @Test
    void eightTabsGetNoMoreThanTheLimitAndRepeatsAreNeverRefused() {
        Shop.run(shop -> {
            List<Exchange> answers = new ArrayList<>();
            for (int tab = 0; tab < 8; tab++) {
                shop.world.clients.shop(claiming(shop, 0, 1), answers::add);
            }
            shop.idle(2);
            List<Exchange> decided = List.copyOf(answers).stream()
                    .map(first -> shop.decide(Exchange.newBuilder()
                            .setCustomer(first.getCustomer())
                            .setPlace(first.getPlace())))
                    .toList();

            assertThat(decided)
                    .filteredOn(answer -> answer.getHttpStatus() == 202)
                    .hasSize(3);
            assertThat(decided)
                    .filteredOn(answer -> answer.getProblem().equals("limit_reached"))
                    .hasSize(5);
            assertThat(shop.decide(claiming(shop, 1, 3)).getHttpStatus())
                    .as("another customer")
                    .isEqualTo(202);
        });
    }

    @Test
    void aRejectionAndACancellationGiveTheUnitsBack() {
        Shop.run(shop -> {
            Exchange.Builder declined = claiming(shop, 0, 3);
            declined.getPlaceBuilder().setPaymentToken("tok_decline");
            shop.decide(declined);
            shop.idle(1);

            shop.fail("refuse book");
            SeenOrder held = shop.decide(claiming(shop, 0, 3)).getOrders(0);
            assertThat(shop.decide(claiming(shop, 0, 1)).getProblem()).isEqualTo("limit_reached");
            shop.intervene("cancel", held);
            shop.heal();

            assertThat(shop.decide(claiming(shop, 0, 3)).getHttpStatus()).isEqualTo(202);
        });
    }

    @Test
    void theUnitsOfAnArchivedOrderCountThroughAPowerCutAndARestoreUntilTheirEnd() {
        Shop.run(shop -> {
            Exchange.Builder first = claiming(shop, 0, 3);
            long endMillis = shop.world.story.now().plusSeconds(300).toEpochMilli();
            first.getPlaceBuilder().getClaimsBuilder(0).setUntilMicros(endMillis * 1000);
            shop.decide(first);
            ArchiveTest.archiveAfter(shop, Optional.of(Duration.ofSeconds(2)));
            ArchiveTest.awaitOrdersOnNodes(shop, 0);
            shop.cutPower(() -> {});
            shop.restore(shop.world.backups.take());

            assertThat(shop.decide(claiming(shop, 0, 1)).getProblem()).isEqualTo("limit_reached");
            shop.idle(300);
            assertThat(shop.decide(claiming(shop, 0, 3)).getHttpStatus()).isEqualTo(202);
        });
    }

    /** The restore loses both orders. Only the booked one stands, and its units count again by its booking's memo. */
    @Test
    void aLostOrderThatARecoveryConfirmsKeepsItsUnits() {
        Shop.run(shop -> {
            Backups.Copy copy = shop.world.backups.take();
            shop.decide(claiming(shop, 0, 2));
            shop.idle(1);
            shop.fail("refuse book");
            shop.decide(claiming(shop, 0, 1));
            shop.idle(1);

            shop.restore(copy);
            shop.awaitRest();

            assertThat(shop.decide(claiming(shop, 0, 2)).getProblem()).isEqualTo("limit_reached");
            assertThat(shop.decide(claiming(shop, 0, 1)).getHttpStatus()).isEqualTo(202);
        });
    }

    @Test
    void whileALostOrderIsUndecidedOnlyItsCustomersClaimsWait() {
        Shop.run(Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 3), Plant.NONE, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            SeenOrder lost = shop.decide(claiming(shop, 1, 3)).getOrders(0);
            shop.idle(1);

            shop.world.backups.restore(copy, () -> shop.fail("garbage lookup"));
            shop.world.lookUps.expect(List.of(lost), () -> {
                shop.idle(60);
                Exchange.Builder more = claiming(shop, 1, 1);
                assertThat(shop.askOnce(more).getHttpStatus()).isEqualTo(503);
                assertThat(shop.askOnce(claiming(shop, 2, 1)).getHttpStatus()).isEqualTo(202);
                assertThat(shop.askOnce(shop.world.shoppers.newOrder(lost.getCustomer()))
                                .getHttpStatus())
                        .isEqualTo(202);

                shop.heal();
                shop.awaitRecovery();
                assertThat(shop.decide(more).getProblem()).isEqualTo("limit_reached");
            });
        });
    }

    private static Exchange.Builder claiming(Shop shop, int customer, int units) {
        Exchange.Builder order =
                shop.world.shoppers.newOrder(shop.world.shoppers.customers().get(customer));
        order.getPlaceBuilder().addClaims(Checkouts.ONE_OF_THREE.toBuilder().setQuantity(units));
        return order;
    }
}
