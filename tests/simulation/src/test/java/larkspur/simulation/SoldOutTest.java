package larkspur.simulation;

import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each script begins after one buyer has had a hold and a void for an item that is sold out. */
@ParameterizedClass(name = "services apart: {0}")
@ValueSource(booleans = {false, true})
record SoldOutTest(boolean apart) {
    private static final Duration BUDGET = Duration.ofMinutes(1);

    @Test
    void laterBuyersAreRejectedWithoutAHold() {
        run(shop -> {
            List<Exchange> late = List.of(buy(shop, "GONE"), buy(shop, "MUG", "GONE"));
            shop.awaitRest();

            assertThat(shop.read(late)).allSatisfy(SoldOutTest::isSoldOut);
            assertThat(shop.executed()).containsExactly("authorize", "void");
        });
    }

    @Test
    void anOrderThatWaitsForADeliveryIsNotCheckedBeforeThat() {
        run(shop -> {
            Exchange.Builder request = WaitsTest.waiting(shop, "customer-1", "stock", Duration.ofDays(3), "cancel");
            request.getPlaceBuilder()
                    .getContentsBuilder()
                    .clearLines()
                    .addLinesBuilder()
                    .setSku("GONE")
                    .setQuantity(1)
                    .setUnitPrice(900);
            SeenOrder order = shop.ask(request).getOrders(0);
            shop.idle(3);
            stock(shop, 1);

            assertThat(WaitsTest.pass(shop, order).getHttpStatus()).isEqualTo(202);
            shop.awaitRest();
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }

    @Test
    void theFirstBuyerAfterARestockGetsTheItem() {
        run(shop -> {
            stock(shop, 1);
            Exchange buyer = buy(shop, "GONE");
            shop.awaitRest();

            assertThat(shop.read(buyer.getOrders(0)).getCharge()).isEqualTo("charged");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"hang", "refuse", "reset"})
    void anOrderGoesOnWhileItsCheckFails(String fault) {
        run(shop -> {
            stock(shop, 1);
            shop.fail(fault + " check");
            SeenOrder order = buy(shop, "GONE").getOrders(0);
            shop.idle(3);
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");

            // The late check finds the order's own unit gone.
            shop.heal();
            shop.idle(10);
            assertThat(shop.read(order).getStatus()).isEqualTo("confirmed");
        });
    }

    @Test
    void anOrderThatWaitsForItsCheckOutlastsAPowerCut() {
        run(shop -> {
            stock(shop, 1);
            shop.fail("hang check");
            SeenOrder order = buy(shop, "GONE").getOrders(0);

            shop.cutPower(shop::heal);
            shop.awaitRest();

            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }

    @Test
    void anOrderThatWaitedForItsCheckInTheCopyKeepsItsCard() {
        run(shop -> {
            stock(shop, 1);
            shop.fail("hang check", "refuse authorize");
            SeenOrder order = buy(shop, "GONE").getOrders(0);

            shop.restore(shop.world.backups.take());
            shop.awaitRest();

            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }

    @Test
    void aRejectionByACheckOutlastsARestoreAndARestock() {
        run(shop -> {
            Backups.Copy copy = shop.world.backups.take();
            Exchange late = buy(shop, "GONE");
            shop.awaitRest();
            stock(shop, 1);

            shop.restore(copy);
            shop.awaitRest();

            SeenOrder again = shop.repeat(late).getOrders(0);
            isSoldOut(again);
            assertThat(again.getId()).isEqualTo(late.getOrders(0).getId());
            assertThat(shop.executed()).containsExactly("authorize", "void");
        });
    }

    @Test
    void anOrderThatIsCancelledDuringItsCheckGetsNoHold() {
        run(shop -> {
            stock(shop, 1);
            shop.fail("hang check");
            SeenOrder order = buy(shop, "GONE").getOrders(0);

            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            shop.heal();
            shop.idle(10);

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getHold)
                    .containsExactly("cancelled", "none");
            assertThat(shop.executed()).containsExactly("authorize", "void");
        });
    }

    @Test
    void aCheckIsNotSentOnceItsOrderHasGoneOn() {
        run(shop -> {
            stock(shop, 1);
            shop.fail("refuse check");
            buy(shop, "GONE");
            shop.awaitRest();
            int calls = shop.world.providers.calls().size();

            shop.heal();
            shop.idle(30);

            assertThat(shop.world.providers.calls()).hasSize(calls);
        });
    }

    private void run(Consumer<Shop> script) {
        Shop.run(apart ? Shop.apart(BUDGET) : Shop.small(BUDGET, Duration.ofSeconds(2), 3), Plant.NONE, shop -> {
            stock(shop, 0);
            buy(shop, "GONE");
            shop.awaitRest();
            script.accept(shop);
        });
    }

    private static void isSoldOut(SeenOrder order) {
        assertThat(order)
                .extracting(SeenOrder::getStatus, SeenOrder::getReason, SeenOrder::getHold)
                .containsExactly("rejected", "out_of_stock", "none");
    }

    private static void stock(Shop shop, int units) {
        shop.world.providers.put(WAREHOUSE, "stock/GONE", "{'units':" + units + "}");
    }

    private static Exchange buy(Shop shop, String... skus) {
        Exchange.Builder order =
                shop.world.shoppers.newOrder(shop.world.shoppers.customers().get(1));
        var contents = order.getPlaceBuilder().getContentsBuilder().clearLines();
        for (String sku : skus) {
            contents.addLinesBuilder().setSku(sku).setQuantity(1).setUnitPrice(99_900);
        }
        return shop.ask(order);
    }
}
