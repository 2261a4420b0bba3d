package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import larkspur.simulators.v1.Call;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Orders with a total of zero, which never call payment. The judge checks that in every run. */
class FreeOrdersTest {
    private static final Duration RETRY_BUDGET = Duration.ofSeconds(5);

    static Stream<Plan> plans() {
        return Stream.of(Shop.small(RETRY_BUDGET, Duration.ofSeconds(1), 2), Shop.apart(RETRY_BUDGET));
    }

    @ParameterizedTest
    @MethodSource("plans")
    void aFreeOrderIsConfirmedAndFinishedWhilePaymentIsDown(Plan plan) {
        Shop.run(plan, Plant.NONE, shop -> {
            shop.takeDown(Provider.PAYMENT);
            SeenOrder order = placeFree(shop).getOrders(0);
            shop.awaitRest();

            assertThat(stateOf(shop.read(order))).containsExactly("confirmed", "none", "uncharged");
            assertThat(shop.executed()).containsExactly("reserve", "book", "dispatch");
            shop.heal();
        });
    }

    @ParameterizedTest
    @MethodSource("plans")
    void aFreeOrderThatARestoreLostComesBackFromTheWarehouseWithItsKey(Plan plan) {
        Shop.run(plan, Plant.NONE, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            shop.awaitNodes();
            Exchange placing = placeFree(shop);
            shop.awaitRest();

            shop.restore(copy);

            SeenOrder again = shop.repeat(placing).getOrders(0);
            assertThat(again.getId()).isEqualTo(placing.getOrders(0).getId());
            assertThat(again.getBasketLost()).isTrue();
            assertThat(stateOf(again)).containsExactly("confirmed", "none", "uncharged");
            assertThat(shop.executed()).containsExactly("reserve", "book", "dispatch");
        });
    }

    @ParameterizedTest
    @MethodSource("plans")
    void theWarehousesNoteAloneKeepsAFreeOrderCancelledThroughARestore(Plan plan) {
        Shop.run(plan, Plant.NONE, shop -> {
            shop.fail("refuse book");
            SeenOrder order = placeFree(shop).getOrders(0);
            RestoreTest.awaitStuck(shop, order);
            Backups.Copy copy = shop.world.backups.take();
            shop.awaitNodes();
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);

            shop.restore(copy);
            shop.idle(5);

            assertThat(stateOf(shop.read(order))).containsExactly("cancelled", "none", "uncharged");
            assertThat(shop.executed()).containsExactly("reserve", "release");
            assertThat(shop.world.providers.calls())
                    .filteredOn(call -> !call.getReason().isEmpty())
                    .extracting(Call::getOperation)
                    .containsOnly("unbook");
        });
    }

    private static Exchange placeFree(Shop shop) {
        Exchange.Builder order =
                shop.world.shoppers.newOrder(shop.world.shoppers.customers().getLast());
        order.getPlaceBuilder().getContentsBuilder().getLinesBuilder(0).setUnitPrice(0);
        return shop.ask(order);
    }

    private static List<String> stateOf(SeenOrder order) {
        return List.of(order.getStatus(), order.getHold(), order.getCharge());
    }
}
