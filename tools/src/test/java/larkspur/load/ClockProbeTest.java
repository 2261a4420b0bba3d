package larkspur.load;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.load.v1.ClockOffset;
import org.junit.jupiter.api.Test;

class ClockProbeTest {
    private static final ClockOffset EARLIER = offset(0, 900, 1_100);

    @Test
    void aSlowTripKeepsWhatAnEarlierOneShowedLessItsDrift() {
        assertThat(ClockProbe.narrowed(offset(1_000_000, -40_000, 1_150), EARLIER))
                .isEqualTo(offset(1_000_000, 800, 1_150));
    }

    @Test
    void aTripThatContradictsAnEarlierOneStands() {
        ClockOffset restarted = offset(1_000_000, 5_000, 9_000);
        assertThat(ClockProbe.narrowed(restarted, EARLIER)).isEqualTo(restarted);
    }

    private static ClockOffset offset(long at, long least, long most) {
        return ClockOffset.newBuilder()
                .setAtMicros(at)
                .setLeastMicros(least)
                .setMostMicros(most)
                .build();
    }
}
