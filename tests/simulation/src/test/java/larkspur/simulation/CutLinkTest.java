package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import larkspur.load.v1.Exchange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CutLinkTest {
    private static final List<Integer> INTAKE = List.of(0, 1, 2);
    private static final List<Integer> PAYMENT = List.of(3, 4, 5);

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void ordersSettleWhileTheLinkBetweenTwoServicesLeadersIsCut(boolean there, boolean back) {
        Shop.run(6, Map.of("intake", INTAKE, "payment", PAYMENT), shop -> {
            int intake = leaderOf(shop, "intake", INTAKE);
            int payment = leaderOf(shop, "payment", PAYMENT);
            if (there) {
                shop.world.simulation.network().cut(intake, payment);
            }
            if (back) {
                shop.world.simulation.network().cut(payment, intake);
            }
            List<Exchange> placed = shop.place(30);
            shop.idle(10);

            assertThat(shop.read(placed)).allMatch(order -> order.getCharge().equals("charged"));
            shop.world.simulation.network().heal();
        });
    }

    static int leaderOf(Shop shop, String service, List<Integer> nodes) {
        return nodes.stream()
                .filter(node -> shop.world.fleet.leaders().leads(node, shop.world.plan.groupOf(service, 0)))
                .findFirst()
                .orElseThrow();
    }
}
