package larkspur.engine.gate;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import larkspur.engine.gate.Gate.Result;
import org.junit.jupiter.api.Test;

class RecentCallsTest {
    @Test
    void aFailureOutlastsTheLongestBackOffAndIsThenForgotten() {
        RecentCalls recent = new RecentCalls();
        for (Result result : Result.values()) {
            recent.record(result, SECONDS.toNanos(9));
        }
        assertThat(recent.calls(SECONDS.toNanos(89))).isEqualTo(3);
        assertThat(recent.failures(SECONDS.toNanos(89))).isOne();
        assertThat(recent.failures(SECONDS.toNanos(90))).isZero();

        recent.record(Result.ANSWERED, SECONDS.toNanos(95));
        assertThat(recent.calls(SECONDS.toNanos(95))).isOne();
        assertThat(recent.failures(SECONDS.toNanos(95))).isZero();
    }
}
