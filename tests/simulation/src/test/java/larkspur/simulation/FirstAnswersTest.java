package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long shoppers wait for providers that don't answer a shard's request for its fence. */
class FirstAnswersTest {
    private static final Duration HELD = Duration.ofMillis(1500);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailoverLongAfterAColdStartHoldsNoOrderForTheProviders(boolean servicesApart) {
        runWithUnansweredFences(servicesApart, shop -> {
            shop.world.fleet.cluster().kill(leader(shop));
            assertThat(timeToAccept(shop)).isLessThan(HELD);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNextColdStartHoldsOrdersForTheProvidersAgain(boolean servicesApart) {
        runWithUnansweredFences(servicesApart, shop -> {
            restartUntilLed(shop);
            assertThat(timeToAccept(shop)).isGreaterThan(HELD);
        });
    }

    /** An old copy would otherwise serve as soon as its first leader had handed over or died. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailoverJustAfterAColdStartStillHoldsOrdersForTheProviders(boolean servicesApart) {
        runWithUnansweredFences(servicesApart, shop -> {
            restartUntilLed(shop);
            shop.world.fleet.cluster().kill(leader(shop));
            assertThat(timeToAccept(shop)).isGreaterThan(HELD);
        });
    }

    private static void runWithUnansweredFences(boolean servicesApart, Consumer<Shop> script) {
        Plan plan = Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(30), 2)
                .with(servicesApart ? Map.of("intake", List.of(0, 1, 2)) : Map.of(), List.of());
        Shop.run(plan, Plant.NONE, shop -> {
            shop.cutPower(() -> shop.fail("hang fence"));
            script.accept(shop);
            shop.heal();
            shop.world.plan.founders().forEach(shop.world.fleet::startIfDead);
            shop.idle(30);
        });
    }

    private static void restartUntilLed(Shop shop) {
        Fleet fleet = shop.world.fleet;
        fleet.inService().forEach(fleet.cluster()::losePower);
        fleet.inService().forEach(fleet::startIfDead);
        shop.world.simulation.runUntil(
                () -> fleet.inService().stream().allMatch(fleet::isReady), Duration.ofMinutes(1));
    }

    private static int leader(Shop shop) {
        return CutLinkTest.leaderOf(shop, "intake", shop.world.plan.founders());
    }

    private static Duration timeToAccept(Shop shop) {
        long began = shop.world.story.micros();
        shop.place(1);
        return Duration.ofNanos(1000 * (shop.world.story.micros() - began));
    }
}
