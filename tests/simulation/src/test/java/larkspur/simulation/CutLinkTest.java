package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import larkspur.load.v1.Exchange;
import larkspur.testkit.KnownFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @Test
    @ExpectedToFail(
            value = "An order at the old leader crosses its link several times",
            withExceptions = KnownFailure.class)
    void noAcceptTakesTwoSecondsThoughTheLeadersLinkTurnsSlow() {
        Plan plan = Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(10), 2 * Shop.ORDERS_A_SECOND + 1);
        Function<Shop, Long> slowestAccept = shop -> {
            shop.sell(1);
            int leader = leaderOf(shop, "intake", INTAKE);
            shop.world.simulation.network().delay(leader, Duration.ofMillis(400));
            shop.sell(1);
            shop.idle(5);
            shop.world.simulation.network().delay(leader, Duration.ZERO);
            return shop.world.clients.history().stream()
                    .filter(placing -> placing.getHttpStatus() == 202)
                    .mapToLong(placing -> placing.getAnsweredMicros() - placing.getSentMicros())
                    .max()
                    .orElseThrow();
        };
        // Whether an order meets the worst moment depends on the run.
        long slowestMicros = LongStream.rangeClosed(1, 4)
                .map(seed -> Shop.outcome(seed, plan, Plant.NONE, slowestAccept))
                .max()
                .orElseThrow();

        KnownFailure.of(() -> assertThat(slowestMicros).isLessThan(2_000_000));
    }

    static int leaderOf(Shop shop, String service, List<Integer> nodes) {
        return nodes.stream()
                .filter(node -> shop.world.fleet.leaders().leads(node, shop.world.plan.groupOf(service, 0)))
                .findFirst()
                .orElseThrow();
    }
}
