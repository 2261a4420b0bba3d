package larkspur.engine.calls;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverdueBoundsTest {
    private final OverdueBounds bounds = new OverdueBounds();

    @Test
    void noCallIsOverdueAmongNone() {
        assertThat(bounds.mostFailingMillis(1_000_000, 900_000)).isZero();
        assertThat(bounds.mayHaveExpired(Long.MAX_VALUE)).isFalse();
    }

    @Test
    void aCallThatHasNotFailedGoesByTheOutageClock() {
        bounds.include(0, CallTrouble.NONE, 7000);
        bounds.include(0, CallTrouble.NONE, 2000);
        bounds.include(0, CallTrouble.NONE, 9000);

        assertThat(bounds.mostFailingMillis(1_000_000, 10_000)).isEqualTo(8000);
    }

    @Test
    void aCallThatHasFailedGoesByItsFirstFailure() {
        bounds.include(0, CallTrouble.NONE.failing(995_000, "refused"), 0);
        bounds.include(0, CallTrouble.NONE, 9000);

        assertThat(bounds.mostFailingMillis(1_000_000, 10_000)).isEqualTo(5000);
        assertThat(bounds.mostFailingMillis(1_000_000, 20_000)).isEqualTo(11_000);
    }

    @Test
    void theEarliestDeadlineCounts() {
        bounds.include(9000, CallTrouble.NONE, 0);
        bounds.include(5000, CallTrouble.NONE, 0);
        bounds.include(0, CallTrouble.NONE, 0);

        assertThat(bounds.mayHaveExpired(4999)).isFalse();
        assertThat(bounds.mayHaveExpired(5000)).isTrue();
    }
}
