package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import larkspur.api.Topology;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cold starts at cluster version 5, where adapters and leaders may keep no leases, and the raise to 6. */
class LeaseUpgradeTest {
    private static final Duration BUDGET = Duration.ofMinutes(15);
    private static final Plan TOGETHER = Shop.small(BUDGET, Duration.ofSeconds(1), 4);
    private static final Plan APART = Shop.apart(BUDGET, 4);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void adaptersWithoutLeasesMustAllAnswerAfterAPowerCut(boolean servicesApart) {
        Shop.run(servicesApart ? APART : TOGETHER, AbilitiesTest.AT_VERSION_5, shop -> {
            for (Provider provider : Provider.values()) {
                shop.world.providers.put(provider, "settings", "{'lacks':['lease']}");
            }
            SeenOrder order = shop.placeHeldUpBy();

            shop.cutPowerInAnOutageOf(PAYMENT);
            assertThat(shop.readOnce(order).getHttpStatus()).isEqualTo(503);

            shop.heal();
            shop.idle(3);
            assertThat(shop.readOnce(order).getHttpStatus()).isEqualTo(200);
        });
    }

    @Test
    void aRaiseGivesIntakeItsOwnWitnessesWithNoRestart() {
        Shop.run(APART, AbilitiesTest.AT_VERSION_5, shop -> {
            SeenOrder order = shop.placeHeldUpBy();
            assertThat(AbilitiesTest.upgradeAndRaise(shop)).isEqualTo(new Topology.Done());
            shop.idle(10);

            shop.cutPowerInAnOutageOf(PAYMENT);

            assertThat(shop.readOnce(order).getHttpStatus()).isEqualTo(200);
            shop.heal();
        });
    }

    /** The recovery at version 5 finds the names that the groups took after the first raise, and puts a fence on them. */
    @Test
    void aSecondRaiseAfterARestoreFromBeforeTheFirstClosesNothing() {
        Shop.run(APART, AbilitiesTest.AT_VERSION_5, shop -> {
            SeenOrder order = shop.placeHeldUpBy();
            Backups.Copy copy = shop.world.backups.take();
            assertThat(AbilitiesTest.upgradeAndRaise(shop)).isEqualTo(new Topology.Done());
            shop.idle(10);
            shop.restore(copy);

            assertThat(AbilitiesTest.upgradeAndRaise(shop)).isEqualTo(new Topology.Done());
            shop.idle(10);
            shop.cutPower(() -> {});

            assertThat(shop.readOnce(order).getHttpStatus()).isEqualTo(200);
        });
    }
}
