package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AcrossRestoresTest {
    private static final Plan SMALL = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 3);

    @Test
    void theJudgeCatchesWhatOnlyAForgottenAnswerContradicts() {
        Shop shop = new Shop(new World(1, SMALL, Plant.NONE));
        shop.awaitNodes();
        Backups backups = shop.world.backups;
        Backups.Copy copy = backups.take();
        Exchange.Builder told = answer(copy.micros() + 1, 9, "confirmed");
        backups.restore(copy);
        long now = shop.world.story.micros();
        var judge = new AcrossRestores(backups, List.of(), shop.world.story);

        assertThat(judge.judge(
                        List.of(told.build(), answer(now, 10, "confirmed").build())))
                .isEmpty();
        assertThat(List.of(answer(now, 8, "confirmed"), answer(now, 9, "stuck"), answer(now, 10, "cancelled")))
                .extracting(later ->
                        judge.judge(List.of(told.build(), later.build())).getFirst())
                .satisfiesExactly(
                        flaw -> assertThat(flaw).contains("its version went back"),
                        flaw -> assertThat(flaw).contains("one version names two states"),
                        flaw -> assertThat(flaw).contains("a final status changed"));
    }

    @Test
    void aVersionDoesNotFallThoughClocksWereAheadBeforeTheRestore() {
        assertThat(versionsAcrossAClockStep("refuse authorize")).isSorted();
    }

    @Test
    void norDoesItWhilePaymentIsSilent() {
        assertThat(versionsAcrossAClockStep("hang authorize", "hang capture", "hang void", "hang lookup"))
                .isSorted();
    }

    /** The order changes in the silence, as its attempts fail. */
    @ParameterizedTest
    @ValueSource(ints = {0, 400})
    void norWhileBothProvidersAre(int silentSeconds) {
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
            return List.of(before, shop.read(order).getVersion());
        });
    }

    private static Exchange.Builder answer(long micros, long version, String status) {
        return Exchange.newBuilder()
                .setSentMicros(micros)
                .setAnsweredMicros(micros)
                .addOrders(SeenOrder.newBuilder()
                        .setId("ord_1")
                        .setVersion(version)
                        .setStatus(status));
    }
}
