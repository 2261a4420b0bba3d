package larkspur.engine.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import larkspur.engine.gate.Gate.Lane;
import larkspur.engine.gate.OutageDetector.Watch;
import org.junit.jupiter.api.Test;

/** The detector begins with a patience of 500 ms. */
class OutageDetectorTest {
    private static final long MILLI = 1_000_000;

    private long readingNanos;
    private final OutageDetector detector = new OutageDetector(_ -> false, _ -> {}, () -> readingNanos);

    @Test
    void oneFalseAlarmDoesNotDelayTheNoticeOfAnOutage() {
        raiseFalseAlarm(0);

        sendRun(1000);

        assertThat(detector.holds(Lane.FIRST, 1520 * MILLI)).isTrue();
    }

    @Test
    void aSecondFalseAlarmTeachesThatTheProviderIsSlow() {
        raiseFalseAlarm(0);
        raiseFalseAlarm(1000);

        sendRun(2000);

        assertThat(detector.holds(Lane.FIRST, 2900 * MILLI)).isFalse();
    }

    @Test
    void answersThatAStallHasLeftUnreadAreNoSilence() {
        readingNanos = 40 * MILLI;
        Watch last = sendRun(0).getLast();

        assertThat(detector.holds(Lane.FIRST, 700 * MILLI)).isFalse();
        detector.answered(last, (OutageDetector.RUN - 1) * MILLI, false, false, 730 * MILLI);
        assertThat(detector.holds(Lane.FIRST, 800 * MILLI)).isFalse();
    }

    @Test
    void aSilenceCountsFromBeforeTheNodeHadReadItsAnswers() {
        readingNanos = 40 * MILLI;
        sendRun(0);

        assertThat(detector.holds(Lane.FIRST, 700 * MILLI)).isFalse();
        assertThat(detector.lengthNanos(740 * MILLI)).isEqualTo(40 * MILLI);
    }

    @Test
    void aQuickProviderMayStandStillForAMoment() {
        answerQuicklyUntil(10_000);
        sendEachMilli(10_000, 10_100);

        assertThat(detector.holds(Lane.FIRST, 10_100 * MILLI)).isFalse();
        sendEachMilli(10_100, 10_300);
        assertThat(detector.holds(Lane.FIRST, 10_300 * MILLI)).isFalse();
        assertThat(detector.lengthNanos(10_500 * MILLI)).isEqualTo(400 * MILLI);
    }

    @Test
    void aQuickProviderThatFailsItsCallsIsNoticedAtOnce() {
        answerQuicklyUntil(10_000);
        sendEachMilli(10_000, 10_100);
        detector.failed();

        assertThat(detector.holds(Lane.FIRST, 10_100 * MILLI)).isTrue();
    }

    private void answerQuicklyUntil(long endMillis) {
        for (long sentAt = 0; sentAt < endMillis * MILLI; sentAt += 10 * MILLI) {
            detector.answered(detector.watch(Lane.FIRST, sentAt), sentAt, true, false, sentAt + MILLI);
        }
    }

    /** The run's last call is answered after 800 ms. */
    private void raiseFalseAlarm(long fromMillis) {
        Watch last = sendRun(fromMillis).getLast();
        long sentAt = (fromMillis + OutageDetector.RUN - 1) * MILLI;
        assertThat(detector.holds(Lane.FIRST, sentAt + 790 * MILLI)).isTrue();
        assertThat(detector.answered(last, sentAt, false, false, sentAt + 800 * MILLI))
                .isPositive();
    }

    private List<Watch> sendRun(long fromMillis) {
        return sendEachMilli(fromMillis, fromMillis + OutageDetector.RUN);
    }

    private List<Watch> sendEachMilli(long fromMillis, long endMillis) {
        return LongStream.range(fromMillis, endMillis)
                .mapToObj(millis -> detector.watch(Lane.FIRST, millis * MILLI))
                .toList();
    }
}
