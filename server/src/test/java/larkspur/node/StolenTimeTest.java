package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StolenTimeTest {
    @Test
    void theShareLeavesOutIdleTimeAndWhatWasStolenBeforeTheStart() {
        StolenTime time = new StolenTime();
        assertThat(time.shareAfter("cpu  100 0 100 100 100 0 0 9000 0 0")).isZero();
        assertThat(time.shareAfter("cpu  110 0 105 170 110 0 0 9005 0 0")).isEqualTo(0.25);
    }
}
