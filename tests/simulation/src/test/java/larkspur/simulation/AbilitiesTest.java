package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import larkspur.api.SettingsAccess;
import larkspur.api.Topology;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.v1.Release;
import larkspur.simulators.Provider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What cluster version 6 requires of the adapters. */
class AbilitiesTest {
    static final Plant AT_VERSION_5 = new Plant() {
        @Override
        public Release firstRelease() {
            return Upgrade.EARLIER;
        }
    };

    private static final Plan PLAN = Shop.small(Duration.ofSeconds(20), Duration.ofSeconds(1), 3);

    @ParameterizedTest
    @CsvSource({
        "WAREHOUSE, dispatch",
        "WAREHOUSE, last_guard",
        "PAYMENT, last_guard",
        "PAYMENT, memo",
        "PAYMENT, erasures",
        "WAREHOUSE, erasures",
        "PAYMENT, lease"
    })
    void theRaiseIsRefusedUntilBothAdaptersDeclareWhatItRequires(Provider provider, String ability) {
        Shop.run(PLAN, AT_VERSION_5, shop -> {
            shop.world.providers.put(provider, "settings", "{'lacks':['" + ability + "']}");
            assertThat(upgradeAndRaise(shop))
                    .isInstanceOf(Topology.Refused.class)
                    .asString()
                    .contains("the " + provider + " adapter does not declare " + ability + ",");
            shop.place(1);
            shop.awaitRest();
            assertThat(shop.executed()).containsExactly("authorize", "reserve", "book", "capture");

            shop.world.providers.put(provider, "settings", "{'lacks':[]}");
            assertThat(raise(shop)).isEqualTo(new Topology.Done());
        });
    }

    @Test
    void theRaiseIsRefusedWhileAnAdapterDoesNotAnswer() {
        Shop.run(PLAN, AT_VERSION_5, shop -> {
            shop.takeDown(PAYMENT);
            assertThat(upgradeAndRaise(shop)).asString().contains("the payment adapter has not declared its abilities");
            shop.heal();
        });
    }

    /** The adapter lacks the ability from the cluster's first start, or loses it later. */
    @ParameterizedTest
    @CsvSource({"true", "false"})
    void anAdapterThatLacksAnAbilityGetsNoCallAndItsOrdersSayWhy(boolean fromTheStart) {
        SeedsTest.assertPassed(Run.of(1, PLAN, Plant.NONE, world -> {
            Shop shop = new Shop(world);
            if (!fromTheStart) {
                shop.awaitNodes();
            }
            world.providers.put(WAREHOUSE, "settings", "{'lacks':['dispatch']}");
            shop.awaitNodes();
            shop.idle(fromTheStart ? 0 : 31);

            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(30);
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            assertThat(shop.get("/v1/dead-letters").toString())
                    .contains("the warehouse adapter does not declare dispatch");
            assertThat(shop.executed()).containsExactly("authorize");

            world.providers.put(WAREHOUSE, "settings", "{'lacks':[]}");
            shop.intervene("replay", order);
            shop.awaitRest();
            assertThat(shop.executed()).endsWith("capture", "dispatch");
        }));
    }

    static Topology.Result upgradeAndRaise(Shop shop) {
        for (int node : shop.world.plan.founders()) {
            shop.world.fleet.upgrade(node);
            shop.idle(2);
            shop.awaitNodes();
        }
        return raise(shop);
    }

    static Topology.Result raise(Shop shop) {
        return change(shop, "cluster_version", "6");
    }

    static Topology.Result change(Shop shop, String setting, String value) {
        Fleet fleet = shop.world.fleet;
        return shop.world.insist(
                "a change of " + setting,
                then -> fleet.cluster()
                        .process(0)
                        .loop()
                        .execute(() -> fleet.node(0)
                                .cluster()
                                .settingsAccess()
                                .change(Map.of(setting, value), SettingsAccess.Requester.UNNAMED, then)));
    }
}
