package larkspur.simulation;

import static larkspur.simulation.AbilitiesTest.AT_VERSION_5;
import static larkspur.simulators.Provider.PAYMENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import larkspur.api.Topology;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What keeps an earlier release from calls that it would misread. tests/upgrade/test shows that a real one is kept from them. */
class WayBackTest {
    private static final Duration BUDGET = Duration.ofMinutes(15);
    private static final Plan PLAN = Shop.small(BUDGET, Duration.ofSeconds(1), 4);

    @Test
    void everyAdapterHasEveryFamilysMarkOnceTheVersionIsRaised() {
        Shop.run(3, Map.of(), AT_VERSION_5, shop -> {
            assertThat(AbilitiesTest.upgradeAndRaise(shop)).isEqualTo(new Topology.Done());

            for (Provider provider : Provider.values()) {
                assertThat(shop.world.providers.fences(provider).toString())
                        .contains("/s0/cluster-version-6", "/s1/cluster-version-6", "/s2/cluster-version-6");
            }
        });
    }

    @Test
    void aRaiseThatANodeIsNotReadyForLeavesNoMark() {
        Shop.run(PLAN, AT_VERSION_5, shop -> {
            shop.world.fleet.upgrade(0);
            shop.idle(2);
            shop.awaitNodes();

            assertThat(AbilitiesTest.raise(shop)).asString().contains("node 1 runs release 0.5.0");
            assertThat(shop.world.providers.fences(PAYMENT).toString()).doesNotContain("cluster-version");
        });
    }

    @Test
    void theRaiseIsRefusedUnlessEveryAdapterTakesTheMark() {
        Shop.run(PLAN, AT_VERSION_5, shop -> {
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'refuse','operation':'fence'}]");

            assertThat(AbilitiesTest.upgradeAndRaise(shop)).asString().contains("an adapter has not recorded it");
            shop.heal();
        });
    }

    @Test
    void aRecoveryGivesTheMarkBackToAnAdapterThatHasLostItsFences() {
        Shop.run(PLAN, AT_VERSION_5, shop -> {
            AbilitiesTest.upgradeAndRaise(shop);
            shop.idle(3);
            shop.world.fleet.closures().giveCause();
            shop.world.providers.loseFences(PAYMENT, 0);
            shop.world.recoveries.recoverAll();
            shop.awaitRecovery();

            assertThat(shop.world.providers.fences(PAYMENT).toString()).contains("/s0/cluster-version-6");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShardIsClosedToEarlierReleasesUntilItsOrdersOfTheLaterVersionHaveFinished(boolean servicesApart) {
        Shop.run(servicesApart ? Shop.apart(BUDGET, 4) : PLAN, AT_VERSION_5, shop -> {
            SeenOrder order = goBackWithAnUnfinishedOrder(shop);
            assertThat(shop.place(1)).allMatch(placing -> placing.getHttpStatus() == 202);
            shop.world.fleet.restartAll();
            shop.awaitNodes();
            shop.idle(10);
            assertThat(shop.world.fleet.leaders().storedClosedReasons())
                    .isNotEmpty()
                    .allMatch(reason -> reason.contains("cluster version 6"));
            assertThat(shop.get("/v1/recovery").at("/shards/0/reason").asString())
                    .contains(order.getId());

            shop.intervene("replay", order);
            shop.awaitRest();
            shop.idle(3);

            assertThat(shop.executed()).containsOnlyOnce("dispatch");
            assertThat(shop.world.fleet.leaders().storedClosedReasons())
                    .isNotEmpty()
                    .allMatch(String::isEmpty);
            assertThat(shop.get("/v1/recovery").at("/shards/0/reason").isNull()).isTrue();
        });
    }

    @Test
    void soIsOneWhoseRaiseLeftNoMark() {
        Shop.run(PLAN, AT_VERSION_5, shop -> {
            for (Provider provider : Provider.values()) {
                shop.world.providers.rewriteAnswers(
                        provider, body -> body.replaceAll("\"fence\":\"cluster-version-6\",", "\"fence\":null,"));
            }
            SeenOrder order = goBackWithAnUnfinishedOrder(shop);

            assertThat(shop.world.fleet.leaders().storedClosedReasons())
                    .isNotEmpty()
                    .allMatch(reason -> reason.contains("cluster version 6"));
            shop.intervene("replay", order);
        });
    }

    private static SeenOrder goBackWithAnUnfinishedOrder(Shop shop) {
        Backups.Copy copy = shop.world.backups.take();
        assertThat(AbilitiesTest.upgradeAndRaise(shop)).isEqualTo(new Topology.Done());
        shop.idle(3);
        SeenOrder order = shop.placeHeldUpBy("refuse capture");
        shop.world.recoveries.leaveParked();
        shop.restore(copy);
        return order;
    }
}
