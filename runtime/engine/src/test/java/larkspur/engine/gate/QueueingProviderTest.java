package larkspur.engine.gate;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.engine.gate.ModelProvider.Fault;
import larkspur.engine.gate.ModelProvider.Op;
import larkspur.testkit.KnownFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A provider that sends no 429, and whose answers slow down with its queue. */
class QueueingProviderTest {
    private static Model afterOutage(Model model) {
        model.run(1).provider.faults = (_, _) -> Fault.REFUSE;
        model.run(30).provider.faults = ModelProvider.HEALTHY;
        return model;
    }

    private static void assertFullAndInTime(Model model, int seconds) {
        long answers = model.provider.answers;
        long timeOuts = model.provider.timeOuts;
        model.run(seconds);
        double most = seconds * model.provider.speed;
        assertThat((model.provider.answers - answers) / most).isGreaterThan(0.9);
        assertThat((model.provider.timeOuts - timeOuts) / most).isLessThan(0.01);
    }

    @ParameterizedTest
    @CsvSource({"3, 30", "3, 300", "48, 500"})
    void thatIsTooSlowForASaleStillAnswersInTime(int nodes, int rate) {
        Model model = Model.warehouse(nodes, rate).run(5);
        model.provider.speed = rate;
        model.run(40).sawDown = false;

        assertFullAndInTime(model, 70);
        assertThat(model.sawDown).isFalse();
    }

    @Test
    void thatHasFallenBehindCatchesUpOnceItIsQuickAgain() {
        Model model = Model.warehouse(12, 300).run(5);
        model.provider.speed = 150;
        model.run(30).provider.speed = 900;

        assertThat(model.run(80).unfinished()).isLessThan(300);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 48})
    void isNotBuriedByTheBacklogAsItReturns(int nodes) {
        Model model = afterOutage(Model.payment(nodes, 300));
        model.provider.speed = 600;
        long timeOuts = model.provider.timeOuts;

        assertFullAndInTime(model.run(15), 45);
        assertThat(model.provider.timeOuts - timeOuts).isLessThan(100);
    }

    @ParameterizedTest
    @CsvSource({"3000, false", "8000, false", "3000, true", "8000, true"})
    void oneThatIsSlowWithoutAQueueIsNotHeldBack(int delayMillis, boolean returns) {
        Model model = returns
                ? afterOutage(Model.warehouse(3, 300))
                : Model.warehouse(3, 300).run(5);
        model.provider.delayMillis = delayMillis;

        assertThat(model.run(45).stations(Op.RESERVE)).allMatch(station -> station.firsts.size() < 10);
    }

    @ParameterizedTest
    @CsvSource({"5000, 3000, 5, 0", "5000, 3000, 5, 100", "4000, 5000, 10, 100", "5000, 3000, 1, 0"})
    void oneThatIsSlowAndUnevenIsNotHeldBack(int delayMillis, int spreadMillis, int rate, int rush) {
        Model model = Model.payment(1, rate).run(5);
        model.provider.delayMillis = delayMillis;
        model.provider.spreadMillis = spreadMillis;
        model.provider.faults = (_, luck) -> luck < 0.01 ? Fault.HANG : Fault.NONE;
        model.burst(rush, false);

        assertThat(model.run(300).takeLongestWaitMillis(model.stations())).isLessThan(2000);
    }

    @Test
    void oneThatIsUnevenAndAlsoQueuesIsHeldBack() {
        Model model = Model.warehouse(3, 300).run(5);
        model.provider.speed = 300;
        model.provider.spreadMillis = 3000;

        assertFullAndInTime(model.run(90), 70);
    }

    @ParameterizedTest
    @ValueSource(ints = {2000, 4500, 8000})
    void theLimitEndsIfTheProviderStaysSlowAfterItsQueueHasGone(int delayMillis) {
        Model model = Model.warehouse(3, 300).run(5);
        model.provider.speed = 300;
        model.run(40).provider.speed = Double.POSITIVE_INFINITY;
        model.provider.delayMillis = delayMillis;

        assertThat(model.run(90).stations()).allMatch(station -> station.firsts.size() < 10);
    }

    @Test
    @ExpectedToFail(value = "Under a limit, noise still passes for a queue", withExceptions = KnownFailure.class)
    void theLimitEndsIfTheProviderStaysUnevenAfterItsQueueHasGone() {
        Model model = Model.warehouse(3, 300).run(5);
        model.provider.speed = 300;
        model.run(60).provider.speed = Double.POSITIVE_INFINITY;
        model.provider.delayMillis = 4000;
        model.provider.spreadMillis = 5000;
        model.run(120);

        KnownFailure.of(() -> assertThat(model.stations()).allMatch(station -> station.firsts.size() < 10));
    }

    @Test
    void aQuietShopSoonNoticesASecondOutage() {
        Model model = afterOutage(Model.warehouse(3, 3)).run(30);
        model.provider.faults = (_, _) -> Fault.HANG;

        assertThat(model.run(35).downCount(Op.RESERVE)).isEqualTo(3);
    }

    @Test
    void ordersThatHangDoNotFillTheWindow() {
        Model model = afterOutage(Model.payment(3, 300));
        model.provider.faults = (_, luck) -> luck < 0.5 ? Fault.HANG : Fault.NONE;

        assertThat(model.run(20).stations(Op.AUTHORIZE)).allMatch(station -> station.firsts.size() < 10);
    }
}
