package larkspur.engine.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import larkspur.engine.gate.ModelProvider.Fault;
import larkspur.engine.gate.ModelProvider.Op;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class PartialTroubleTest {
    @ParameterizedTest
    @EnumSource(names = {"REFUSE", "HANG"})
    void oneOperationDownLeavesTheOthersAlone(Fault fault) {
        Model model = Model.warehouse(12, 3000).run(2);
        model.provider.faults = (op, _) -> op == Op.BOOK ? fault : Fault.NONE;
        assertThat(model.run(15).nodes.getFirst().gate.status().downOperations())
                .containsExactly("BOOK");
        assertThat(model.takeLongestWaitMillis(model.stations(Op.RESERVE))).isLessThan(10);

        model.provider.faults = ModelProvider.HEALTHY;
        assertThat(model.run(10).unfinished()).isLessThan(3000);
        assertThat(model.takeLongestWaitMillis(model.stations(Op.RESERVE))).isLessThan(200);
    }

    /** Unlike a stretched latency, a delay leaves no quick answers, and many more probes are sent before the first is back. */
    @ParameterizedTest
    @CsvSource({"3, 60, 0", "3, 3000, 0", "12, 25000, 0", "3, 60, 20", "12, 3000, 20"})
    void aProviderThatAnswersEverythingLateIsUsedInFull(int nodes, int rate, int outageSeconds) {
        Model model = Model.payment(nodes, rate).run(5);
        model.provider.faults = (_, _) -> Fault.REFUSE;
        model.run(outageSeconds).provider.faults = ModelProvider.HEALTHY;
        model.provider.delayMillis = 2500;
        model.run(25).takeLongestWaitMillis(model.stations());
        model.sawDown = false;

        assertThat(model.run(10).takeLongestWaitMillis(model.stations())).isLessThan(250);
        assertThat(model.sawDown).isFalse();
    }

    /**
     * With a steady latency this holds for any seed. With the usual long tail it holds for nearly all, since every probe of a
     * short return may draw a latency that outlasts it.
     */
    @ParameterizedTest
    @CsvSource({
        "3, 300, 2, true",
        "12, 3000, 2, true",
        "12, 3000, 5, true",
        "3, 300, 2, false",
        "12, 3000, 2, false",
        "12, 3000, 5, false"
    })
    void aFlappingProviderIsUsedWheneverItIsUp(int nodes, int rate, int seconds, boolean steadyLatency) {
        for (Fault fault : List.of(Fault.REFUSE, Fault.HANG)) {
            Model model = Model.payment(nodes, rate);
            if (steadyLatency) {
                model.provider.slowness = 0;
                model.provider.delayMillis = 400;
            }
            model.run(2);
            for (int flap = 0; flap < 4; flap++) {
                model.provider.faults = (_, _) -> fault;
                model.run(seconds).provider.faults = ModelProvider.HEALTHY;
                model.run(seconds);
            }
            assertThat(model.takeLongestWaitMillis(model.stations(Op.AUTHORIZE)))
                    .as("no order sits out a second flap")
                    .isLessThan(2000 * seconds);
        }
    }

    @ParameterizedTest
    @CsvSource({"12, 300, 0.5", "3, 300, 0.3", "3, 3000, 0.01", "12, 3000, 0.3", "3, 3000, 0.5", "12, 25000, 0.5"})
    void ordersThatAlwaysFailDelayNoOthers(int nodes, int rate, double share) {
        for (Fault fault : List.of(Fault.REFUSE, Fault.HANG)) {
            Model model = Model.payment(nodes, rate);
            model.provider.faults = (_, luck) -> luck < share ? fault : Fault.NONE;
            model.run(15);

            assertThat(model.takeLongestWaitMillis(model.stations())).isLessThan(500);
            assertThat(model.sawDown).isFalse();
            assertThat(model.retriesSent / 15.0).as("retries a second").isStrictlyBetween(0.0, 0.2 * rate + 10 * nodes);
        }
    }

    @ParameterizedTest
    @CsvSource({"12, 300, 0.5", "3, 3000, 0.3", "12, 3000, 0.5"})
    void retriesThatSucceedGetAllTheyNeed(int nodes, int rate, double share) {
        Model model = Model.payment(nodes, rate);
        var dice = new SplittableRandom(1);
        model.provider.faults = (_, _) -> dice.nextDouble() < share ? Fault.REFUSE : Fault.NONE;
        model.run(20);

        assertThat(model.stations()).allMatch(station -> station.retries.size() < 20);
        assertThat(model.takeLongestWaitMillis(model.stations())).isLessThan(500);
        assertThat(model.sawDown).isFalse();
    }

    @Test
    void failingRetriesNeitherCloseTheGateNorStarve() {
        Model model = Model.payment(3, 3000);
        model.provider.faults = (_, luck) -> luck < 0.3 ? Fault.REFUSE : Fault.NONE;
        model.run(5).ordersPerSecond = 0;
        long retries = model.run(30).retriesSent;
        assertThat(model.run(10).retriesSent - retries).isBetween(15L, 100L);

        model.nodes.getFirst().order(0.9);
        assertThat(model.run(0.01).stations()).allMatch(station -> station.firsts.isEmpty());
        assertThat(model.sawDown).isFalse();

        model.provider.faults = ModelProvider.HEALTHY;
        assertThat(model.run(20).unfinished()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"5, REFUSE", "5, HANG", "40, REFUSE", "40, HANG"})
    void aFewFailingOrdersDoNotKeepAHealthyOneWaiting(int failing, Fault fault) {
        Model model = Model.payment(1, 0);
        model.provider.faults = (_, luck) -> luck == 0 ? fault : Fault.NONE;
        for (int i = 0; i < failing; i++) {
            model.nodes.getFirst().order(0);
        }
        model.run(20).nodes.getFirst().order(0.9);

        // Forty failures and no answer look like an outage, so then the order goes as the next probe.
        assertThat(model.run(3).takeLongestWaitMillis(model.stations())).isLessThan(failing < 16 ? 10 : 1700);
    }
}
