package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.simulators.Provider;
import larkspur.testkit.SimulatedCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A refusal says that its key has no order, which a shard can't know while it may be an old copy. */
class FullOldCopyTest {
    private static final int LIMIT = 20;
    private static final Plan PLAN = Plan.scripted(
            List.of("", "", ""), 1, LIMIT, Duration.ofMinutes(15), Duration.ofSeconds(1), SimulatedCluster.SMALL, 4);

    private final Shop shop = new Shop(new World(1, PLAN, Plant.NONE));

    @BeforeEach
    void start() {
        shop.awaitNodes();
    }

    @Test
    void aChargedOrdersKeyIsNotRefusedWhileBothProvidersAreDown() {
        Exchange lost = loseAnOrder(Provider.values());
        overfill();

        assertThat(repeatOnce(lost)).isEqualTo("unavailable");

        shop.heal();
        shop.awaitRecovery();
        assertThat(shop.repeat(lost).getOrders(0).getId())
                .isEqualTo(lost.getOrders(0).getId());
    }

    @Test
    void afterAPowerCutOneProviderIsEnoughForRefusals() {
        shop.cutPowerInAnOutageOf(PAYMENT);

        assertThat(overfill()).containsOnly("", "backlog_full");
    }

    @Test
    void withoutAColdStartRefusalsNeedNoProvider() {
        shop.takeDown(Provider.values());
        shop.deploy(false);

        assertThat(overfill()).containsOnly("", "backlog_full");
    }

    @Test
    void aKeyThatOnlyPaymentKnowsIsNotRefusedWhilePaymentIsDown() {
        shop.takeDown(Provider.WAREHOUSE);
        Exchange lost = loseAnOrder(PAYMENT);
        overfill();

        String problem = repeatOnce(lost);

        assertThat(problem).isEqualTo("unavailable");
    }

    private Exchange loseAnOrder(Provider... down) {
        Backups.Copy copy = shop.world.backups.take();
        Exchange placing = shop.place(1).getFirst();
        shop.idle(5);
        shop.world.backups.rollBack(copy, () -> shop.takeDown(down));
        shop.awaitNodes();
        return placing;
    }

    private List<String> overfill() {
        return Stream.generate(() ->
                        shop.askOnce(shop.world.shoppers.newOrder("alice")).getProblem())
                .limit(2 * LIMIT)
                .toList();
    }

    private String repeatOnce(Exchange placing) {
        return shop.askOnce(
                        Exchange.newBuilder().setCustomer(placing.getCustomer()).setPlace(placing.getPlace()))
                .getProblem();
    }
}
