package larkspur.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PaceTest {
    private long nowNanos;
    private long cpuNanos;
    private final Pace pace = new Pace(() -> nowNanos, () -> cpuNanos);

    @Test
    void aSaleGetsTheLongestTicksHoweverCheapItIsAndAnIdleNodeNoWait() {
        assertThat(periodAfter(2000, 0.05)).isEqualTo(Duration.ofMillis(12));
        assertThat(periodAfter(0, 0.01)).isLessThan(Duration.ofNanos(100_000));
    }

    @Test
    void aFewRequestsWaitLittle() {
        assertThat(periodAfter(100, 0.05)).isBetween(Duration.ofMillis(1), Duration.ofMillis(2));
    }

    @Test
    void aFullLoopGetsTheLongestTicksWithoutRequests() {
        assertThat(periodAfter(0, 0.6)).isEqualTo(Duration.ofMillis(12));
    }

    /** After three seconds of ticks, 10 ms apart. */
    private Duration periodAfter(int requestsASecond, double share) {
        for (int tick = 0; tick < 300; tick++) {
            nowNanos += 10_000_000;
            cpuNanos += (long) (10_000_000 * share);
            for (int request = 0; request < requestsASecond / 100; request++) {
                pace.countRequest();
            }
            var _ = pace.get();
        }
        return pace.get();
    }
}
