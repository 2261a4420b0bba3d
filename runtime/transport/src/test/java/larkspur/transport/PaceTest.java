package larkspur.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PaceTest {
    private final Pace pace = new Pace();
    private long nowNanos = System.nanoTime();

    @Test
    void aSaleGetsTheUsualTicksHoweverCheapItIsAndAnIdleNodeNoWait() {
        assertThat(periodAfter(2000, 0.05)).isEqualTo(Duration.ofMillis(10));
        assertThat(periodAfter(0, 0.01)).isLessThan(Duration.ofNanos(100_000));
    }

    @Test
    void aFewRequestsWaitLittle() {
        assertThat(periodAfter(100, 0.05)).isCloseTo(Duration.ofMillis(1), Duration.ofNanos(100_000));
    }

    @Test
    void ticksGrowWithTheBusyShareUpToALimit() {
        assertThat(periodAfter(0, 0.55)).isEqualTo(Duration.ofMillis(10));
        assertThat(periodAfter(2000, 0.8)).isEqualTo(Duration.ofNanos(12_500_000));
        assertThat(periodAfter(2000, 1)).isEqualTo(Duration.ofMillis(20));
    }

    @Test
    void aCoreThatOthersFillGetsLongTicksButAnIdleNodeOnItNoWait() {
        pace.noteCores(new Pace.Cores(0.1, 0));
        assertThat(periodAfter(8000, 0.4)).isEqualTo(Duration.ofMillis(20));
        assertThat(periodAfter(0, 0.01)).isLessThan(Duration.ofNanos(100_000));
    }

    @Test
    void dearPacketsMakeTicksGrowSooner() {
        pace.noteCores(new Pace.Cores(0.25, 0.1));
        assertThat(periodAfter(8000, 0.5)).isEqualTo(Duration.ofMillis(12));
        pace.noteCores(new Pace.Cores(0.25, 0.25));
        assertThat(periodAfter(8000, 0.5)).isEqualTo(Duration.ofMillis(15));
    }

    @Test
    void aSaleSpendsWhatIsLeftOfTheLimitOnLongerTicks() {
        pace.noteAccepts(2100, Duration.ofMillis(10), 3);
        assertThat(periodAfter(8000, 0.3)).isEqualTo(Duration.ofMillis(24));
        pace.noteAccepts(2100, Duration.ofMillis(20), 3);
        assertThat(periodAfter(8000, 0.5)).isEqualTo(Duration.ofMillis(14));
        pace.noteAccepts(2100, Duration.ofMillis(90), 3);
        assertThat(periodAfter(8000, 0.3)).isEqualTo(Duration.ofMillis(10));
    }

    @Test
    void aLargerClusterKeepsATickBackForForwardedRequests() {
        pace.noteAccepts(2100, Duration.ofMillis(20), 18);
        assertThat(periodAfter(8000, 0.45)).isEqualTo(Duration.ofMillis(10));
    }

    @Test
    void aCoreThatIsSlowToCatchUpKeepsTheRestOfTheLimitForStalls() {
        pace.noteAccepts(5000, Duration.ofMillis(10), 3);
        assertThat(periodAfter(20_000, 0.75)).isEqualTo(Duration.ofMillis(10));
    }

    @Test
    void readersAloneKeepTheUsualTicksAndTheEndOfASaleIsFeltAtOnce() {
        pace.noteAccepts(0, Duration.ZERO, 3);
        assertThat(periodAfter(8000, 0.3)).isEqualTo(Duration.ofMillis(10));
        pace.noteAccepts(2100, Duration.ofMillis(10), 3);
        assertThat(periodAfter(0, 0.01)).isLessThan(Duration.ofNanos(100_000));
    }

    /** After three seconds of ticks, 10 ms apart. */
    private Duration periodAfter(int requestsASecond, double share) {
        for (int tick = 0; tick < 300; tick++) {
            nowNanos += 10_000_000;
            for (int request = 0; request < requestsASecond / 100; request++) {
                pace.countRequest();
            }
            var _ = pace.next(nowNanos, share);
        }
        return pace.next(nowNanos, share);
    }
}
