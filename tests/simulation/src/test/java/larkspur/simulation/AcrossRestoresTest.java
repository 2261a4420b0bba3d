package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An order's version rises in a restore, whatever the nodes' clocks tell and whichever provider is silent. */
class AcrossRestoresTest {
    private static final Plan SMALL = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 3);

    @Test
    void aVersionDoesNotFallThoughClocksWereAheadBeforeTheRestore() {
        assertThat(versionsAcrossAClockStep("refuse authorize")).isSorted();
    }

    @Test
    void aVersionDoesNotFallWhilePaymentIsSilent() {
        assertThat(versionsAcrossAClockStep("hang authorize", "hang capture", "hang void", "hang lookup"))
                .isSorted();
    }

    /** The order changes in the silence, as its attempts fail. */
    @ParameterizedTest
    @ValueSource(ints = {0, 400})
    void aVersionDoesNotFallWhileBothProvidersAreSilent(int silentSeconds) {
        List<Long> versions = BeyondARestoreTest.outcome(SMALL, Plant.NONE, shop -> {
            shop.fail("refuse authorize");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            Backups.Copy copy = shop.world.backups.take();
            List<Long> shown = new ArrayList<>();
            for (int hours : List.of(1, -1)) {
                SMALL.founders().forEach(node -> shop.world.fleet.stepClock(node, hours));
                shop.world.backups.restore(
                        copy,
                        () -> Stream.of(Provider.values())
                                .forEach(provider ->
                                        shop.world.providers.put(provider, "faults", "[{'fault':'hang'}]")));
                shop.awaitNodes();
                shop.idle(hours > 0 ? silentSeconds : 0);
                Stream.of(shop.readOnce(order), shop.intervene("replay", order))
                        .flatMap(answer -> answer.getOrdersList().stream())
                        .forEach(seen -> shown.add(seen.getVersion()));
                shop.fail("refuse authorize");
                shop.idle(20);
                shown.add(shop.read(order).getVersion());
            }
            return shown;
        });

        assertThat(versions).isSorted();
    }

    private static List<Long> versionsAcrossAClockStep(String... faults) {
        return BeyondARestoreTest.outcome(SMALL, Plant.NONE, shop -> {
            shop.fail(faults);
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            Backups.Copy copy = shop.world.backups.take();
            SMALL.founders().forEach(node -> shop.world.fleet.stepClock(node, 1));
            shop.world.fleet.restartAll();
            shop.awaitNodes();
            long before = shop.read(order).getVersion();
            SMALL.founders().forEach(node -> shop.world.fleet.stepClock(node, -1));
            shop.world.backups.restore(copy);
            shop.awaitNodes();
            assertThat(shop.readOnce(order).getOrdersList()).allMatch(seen -> seen.getVersion() > before);
            shop.heal();
            shop.awaitRecovery();
            return List.of(before, shop.read(order).getVersion());
        });
    }
}
