package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import larkspur.simulators.Provider;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Folders from before a cluster's first start, such as those of a machine's image, look like a cluster that has yet to be founded. */
class EmptyFoldersTest {
    private static final Duration BUDGET = Duration.ofMinutes(15);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyFoldersAcceptNothingWhileNoProviderAnswers(boolean servicesApart) {
        run(servicesApart, (shop, empty) -> {
            assertThat(answersAfterARollback(shop, empty, "[{'fault':'hang'}]")).containsOnly(503);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyFoldersAcceptNothingBeforeTheProvidersHaveAnswered(boolean servicesApart) {
        run(servicesApart, (shop, empty) -> {
            assertThat(answersAfterARollback(shop, empty, "[{'fault':'slow','delay_ms':800}]"))
                    .containsOnly(503);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClusterThatIsFoundedWhilePaymentIsDownAcceptsOrders(boolean servicesApart) {
        run(servicesApart, (shop, _) -> {
            shop.takeDown(PAYMENT);
            shop.awaitNodes();

            assertThat(statusOfAnOrder(shop)).isEqualTo(202);
            shop.heal();
        });
    }

    private static List<Integer> answersAfterARollback(Shop shop, Backups.Copy empty, String faults) {
        shop.awaitNodes();
        shop.placeHeldUpBy();
        shop.awaitRest();
        shop.world.recoveries.stayAway();
        shop.world.backups.rollBack(empty, () -> {
            for (Provider provider : Provider.values()) {
                shop.world.providers.put(provider, "faults", faults);
            }
        });
        List<Integer> answers = new ArrayList<>();
        long endMicros = shop.world.story.micros() + 10_000_000;
        while (shop.world.story.micros() < endMicros) {
            answers.add(statusOfAnOrder(shop));
            shop.world.simulation.runFor(Duration.ofMillis(100));
        }
        shop.heal();
        shop.world.recoveries.attend();
        shop.awaitRecovery();
        return answers;
    }

    private static int statusOfAnOrder(Shop shop) {
        return shop.askOnce(shop.world.shoppers.newOrder(
                        shop.world.shoppers.customers().getLast()))
                .getHttpStatus();
    }

    private static void run(boolean servicesApart, BiConsumer<Shop, Backups.Copy> script) {
        Plan plan = servicesApart ? Shop.apart(BUDGET, 4) : Shop.small(BUDGET, Duration.ofSeconds(1), 4);
        SeedsTest.assertPassed(
                Run.of(1, plan, Plant.NONE, world -> script.accept(new Shop(world), world.backups.take())));
    }
}
