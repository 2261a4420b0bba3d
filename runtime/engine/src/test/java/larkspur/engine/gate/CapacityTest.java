package larkspur.engine.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import larkspur.engine.gate.ModelProvider.Fault;
import larkspur.engine.gate.ModelProvider.Limiter;
import larkspur.engine.gate.ModelProvider.Op;
import larkspur.testkit.KnownFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CapacityTest {
    private static Model returnsAfterOutage(Model model, double capacity) {
        model.run(1).provider.faults = (_, _) -> Fault.REFUSE;
        model.run(90).provider.faults = ModelProvider.HEALTHY;
        model.provider.capacity = capacity;
        return model;
    }

    private static void assertFullButStanding(Model model, int seconds) {
        model.run(seconds);
        assertThat(model.provider.collapses).isZero();
        assertThat(model.provider.used(seconds)).isGreaterThan(0.9);
    }

    @ParameterizedTest
    @CsvSource({
        "3, 300, 100",
        "12, 300, 100",
        "12, 300, 3000",
        "3, 3000, 30000",
        "12, 3000, 2000",
        "12, 25000, 60000",
        "3, 25000, 10000",
        "1000, 3000, 10000"
    })
    void isFoundWithinTenSecondsOfAReturn(int nodes, int rate, int capacity) {
        assertFullButStanding(
                returnsAfterOutage(Model.payment(nodes, rate), capacity).run(10), 5);
    }

    @ParameterizedTest
    @EnumSource
    void isNotOverrunByALargeFleetWithTwoCallsASecondForEachNode(Limiter limiter) {
        Model model = Model.payment(500, 700);
        model.provider.limiter = limiter;
        returnsAfterOutage(model, 1000).run(10);
        assertFullButStanding(model, 10);
        assertThat(model.provider.peakOffered(20)).isLessThan(1.6);
        assertThat(model.provider.peakOffered(10)).isLessThan(1.35);
    }

    @ParameterizedTest
    @CsvSource({"3, 20", "6, 20", "12, 50"})
    void isNotOverrunThoughItIsTiny(int nodes, int capacity) {
        assertFullButStanding(
                returnsAfterOutage(Model.payment(nodes, 1.5 * capacity), capacity)
                        .run(10),
                20);
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 9})
    void isApproachedSlowlyAfterAShortCollapse(int seconds) {
        Model model = returnsAfterOutage(Model.warehouse(3, 100), 30).run(20);
        model.provider.faults = (_, _) -> Fault.REFUSE;
        model.provider.capacity = Double.POSITIVE_INFINITY;
        model.run(seconds).provider.faults = ModelProvider.HEALTHY;
        model.provider.capacity = 30;

        assertThat(model.run(10).provider.peakOffered(10)).isLessThan(2);
        assertFullButStanding(model, 10);
    }

    @Test
    @ExpectedToFail(value = "The gates' first calls add up", withExceptions = KnownFailure.class)
    void isNotOverrunAsItReturnsToAThousandNodes() {
        Model model = Model.payment(1000, 1000);
        model.run(1).provider.faults = (_, _) -> Fault.REFUSE;
        model.run(30).provider.faults = ModelProvider.HEALTHY;
        model.provider.capacity = 500;

        double peak = model.run(5).provider.peakOffered(5);

        KnownFailure.of(() -> assertThat(peak).isLessThan(1.6));
    }

    @ParameterizedTest
    @EnumSource
    void isUsedUntilTheBacklogIsGoneAndThenTheLimitLifts(Limiter limiter) {
        Model model = Model.payment(12, 300);
        model.provider.limiter = limiter;
        returnsAfterOutage(model, 1500).run(10);
        while (model.unfinished() > 5000) {
            assertFullButStanding(model, 3);
            assertThat(model.time.second()).isLessThan(180);
        }
        model.run(25);
        assertThat(model.nodes)
                .allMatch(node -> Double.isInfinite(node.gate.status().callsPerSecond()));
    }

    @ParameterizedTest
    @CsvSource({"1, 2000, 4000", "1, 1000, 3000", "3, 6000, 15000"})
    void staysFullThoughOnlyTheLastOperationOfEachBatchIsThrottled(int nodes, int rate, int capacity) {
        Model model = Model.payment(nodes, rate);
        model.batched = true;
        returnsAfterOutage(model, capacity).run(10);
        for (int span = 0; span < 10; span++) {
            assertFullButStanding(model, 3);
        }
    }

    @Test
    void jitteredBackOffAloneCollapsesTheProvider() {
        Model model = Model.payment(12, 300);
        model.gated = false;
        assertThat(returnsAfterOutage(model, 750).run(30).provider.collapses).isPositive();
    }

    @Test
    void withoutALimitTheBacklogGoesAtOnce() {
        Model model = returnsAfterOutage(Model.payment(12, 1000), Double.POSITIVE_INFINITY)
                .run(11);
        assertThat(model.stations(Op.AUTHORIZE)).allMatch(station -> station.firsts.size() < 10);
    }

    @ParameterizedTest
    @CsvSource({"3", "12"})
    void isSharedFairlyAndTakenOverFromNodesThatFinish(int nodes) {
        Model model = returnsAfterOutage(Model.payment(nodes, 3000), 6000).run(30);
        model.nodes.forEach(node -> node.answers = 0);
        model.run(10);
        assertThat(model.nodes)
                .allSatisfy(node -> assertThat(node.answers * nodes / 60_000.0).isBetween(0.5, 1.5));

        model.ordersPerSecond = 0;
        model.stations(Op.AUTHORIZE).skip(nodes / 3).forEach(station -> station.firsts.clear());
        assertFullButStanding(model.run(4), 3);
    }

    @ParameterizedTest
    @EnumSource
    void isFollowedAsItFallsAndRises(Limiter limiter) {
        Model model = Model.payment(12, 3000);
        model.provider.limiter = limiter;
        returnsAfterOutage(model, 5000).run(10);
        for (int capacity : List.of(500, 4000, 2500)) {
            model.provider.capacity = capacity;
            assertFullButStanding(model.run(5), 5);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "3, 100, false, 1",
        "12, 1000, false, 1",
        "12, 1000, false, 100",
        "12, 5000, true, 1",
        "3, 1000, true, 1"
    })
    void survivesABurstAfterAQuietTime(int nodes, int capacity, boolean inDoubt, int refusalMillis) {
        Model model = Model.payment(nodes, 10);
        model.provider.capacity = capacity;
        model.provider.refusalMillis = refusalMillis;
        model.run(30).burst(30 * capacity / nodes, inDoubt);
        assertFullButStanding(model.run(10), 5);
    }

    @Test
    void goesToUrgentCallsFirstThoughTheyAskLast() {
        Model model = returnsAfterOutage(Model.payment(3, 3000), 2000).run(15);
        model.takeLongestWaitMillis(model.stations());
        model.run(5);
        assertThat(model.takeLongestWaitMillis(model.stations(Op.CAPTURE))).isLessThan(100);
        assertThat(model.takeLongestWaitMillis(model.stations(Op.VOID))).isLessThan(100);
    }

    @Test
    void isNotAllTakenByTheOperationThatAsksFirst() {
        Model model = returnsAfterOutage(Model.warehouse(3, 3000), 2000).run(10);
        model.takeLongestWaitMillis(model.stations());
        assertFullButStanding(model, 10);
        assertThat(model.takeLongestWaitMillis(model.stations(Op.BOOK))).isLessThan(1000);
    }
}
