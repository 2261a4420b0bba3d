package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import larkspur.simulators.v1.Call;
import larkspur.testkit.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes start at once with a large backlog, after a power cut or a restore. */
class RestartTest {
    private static final int SELLING_SECONDS = 15;
    private static final int CAPACITY = 200;

    /** With the short budget the backlog is stuck in the copy and replayed since, and with the long one it waits. */
    @ParameterizedTest
    @ValueSource(ints = {2, 900})
    void aBacklogIsRecoveredAtAPaceThatTheProvidersCanStand(int budgetSeconds) {
        Shop.run(plan(budgetSeconds), Plant.NONE, shop -> {
            List<Exchange> backlog = refusedBacklog(shop);
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("refuse reserve");
            shop.post("/v1/replays", "{}");
            shop.idle(70);

            restoreWithoutOverloadingTheProviders(shop, copy);

            Set<String> lookedUp = shop.world.providers.calls().stream()
                    .filter(call -> call.getResult().equals("looked_up"))
                    .map(Call::getOrder)
                    .collect(Collectors.toSet());
            List<SeenOrder> orders = shop.read(backlog);
            assertThat(orders)
                    .as("orders that were not looked up")
                    .filteredOn(order -> !lookedUp.contains(order.getId()))
                    .size()
                    .isZero();
            assertThat(orders).extracting(SeenOrder::getCharge).containsOnly("charged");
        });
    }

    @Test
    void aStuckBacklogStaysStuckAcrossARestore() {
        Shop.run(plan(2), Plant.NONE, shop -> {
            List<Exchange> backlog = refusedBacklog(shop);

            restoreWithoutOverloadingTheProviders(shop, shop.world.backups.take());

            assertStillStuck(shop, backlog);
        });
    }

    @Test
    void aStuckBacklogStaysStuckAcrossAPowerCutAndCostsNoCall() {
        Shop.run(plan(2), Plant.NONE, shop -> {
            List<Exchange> backlog = refusedBacklog(shop);
            int callsBefore = shop.world.providers.calls().size();

            shop.cutPower(shop::heal);
            shop.idle(120);

            assertStillStuck(shop, backlog);
            assertThat(shop.world.providers.calls().size()).as("calls").isEqualTo(callsBefore);
        });
    }

    private static List<Exchange> refusedBacklog(Shop shop) {
        shop.fail("refuse authorize");
        List<Exchange> backlog = shop.sell(SELLING_SECONDS);
        shop.idle(10);
        return backlog;
    }

    private static void assertStillStuck(Shop shop, List<Exchange> backlog) {
        assertThat(shop.read(backlog))
                .extracting(SeenOrder::getStatus, SeenOrder::getCharge)
                .containsOnly(tuple("stuck", "uncharged"));
        assertThat(shop.executed()).isEmpty();
    }

    private static void restoreWithoutOverloadingTheProviders(Shop shop, Backups.Copy copy) {
        shop.world.backups.restore(copy, () -> {
            shop.heal();
            for (Provider provider : Provider.values()) {
                shop.world.providers.put(
                        provider,
                        "settings",
                        "{'capacity':" + CAPACITY + ",'collapse':{'over_ratio':1.5,'for_s':3,'down_s':20}}");
            }
        });
        shop.awaitNodes();
        shop.idle(120);

        List<Call> calls = shop.world.providers.calls();
        assertThat(calls.stream()
                        .filter(call -> call.getResult().equals("throttled"))
                        .count())
                .as("calls that found no room")
                .isLessThan(calls.size() / 5);
        for (Provider provider : Provider.values()) {
            assertThat(shop.world.providers.get(provider, "stats").getFirst()).contains("\"collapses\":0");
            shop.world.providers.put(provider, "settings", "{'capacity':null,'collapse':null}");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 900})
    void aPowerCutInAnOutageHidesNoOrderAndCostsLookUpsOnlyForCallsInDoubt(int budgetSeconds) {
        Shop.run(plan(budgetSeconds), Plant.NONE, shop -> {
            shop.fail("hang authorize");
            List<Exchange> inDoubt = shop.place(5);
            shop.fail("refuse authorize", "refuse lookup", "refuse void");
            List<Exchange> backlog = shop.sell(5);
            shop.idle(10);
            long cutMicros = shop.world.story.micros();

            shop.cutPowerInAnOutageOf(Provider.PAYMENT);

            assertThat(backlog)
                    .allSatisfy(placing -> assertThat(
                                    shop.readOnce(placing.getOrders(0)).getOrdersList())
                            .extracting(SeenOrder::getCharge)
                            .containsExactly("uncharged"));
            shop.heal();
            shop.idle(70);
            assertThat(shop.world.providers.calls())
                    .filteredOn(call -> call.getOperation().equals("lookup") && call.getReceivedMicros() > cutMicros)
                    .extracting(Call::getOrder)
                    .isSubsetOf(inDoubt.stream()
                            .map(placing -> placing.getOrders(0).getId())
                            .toList());
        });
    }

    private static Plan plan(int budgetSeconds) {
        return Plan.scripted(
                List.of("", "", ""),
                3,
                1_000_000,
                Duration.ofSeconds(budgetSeconds),
                Duration.ofSeconds(1),
                SimulatedCluster.SMALL,
                SELLING_SECONDS * Shop.ORDERS_A_SECOND + 1);
    }
}
