package larkspur.intake.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import larkspur.intake.feed.Sequences;
import larkspur.intake.orders.Versions;
import org.junit.jupiter.api.Test;

class VersionsTest {
    @Test
    void anUpgradeRaisesAVersionAboveAnyTimeThatTheLastReleaseLeaptTo() {
        assertThat(Versions.raised(7, 1))
                .isGreaterThan(Instant.parse("2100-01-01T00:00:00Z").toEpochMilli());
    }

    @Test
    void eachTimelineLiesAboveAllThatTheOneBeforeCanCount() {
        assertThat(Versions.raised(7, 3)).isGreaterThan(Versions.raised(7, 2) + Integer.MAX_VALUE);
        assertThat(Sequences.jump(7, 3)).isGreaterThan(Sequences.jump(7, 2) + 100_000);
    }

    @Test
    void aSettledOrderIsShownAboveWhatAnEarlierRecoveryGaveItAndStillCountsOn() {
        assertThat(Versions.shown(5, 0)).isEqualTo(5);
        assertThat(Versions.shown(5, 2)).isGreaterThan(Versions.raised(5, 1) + Integer.MAX_VALUE);
        assertThat(Versions.shown(6, 2)).isEqualTo(Versions.shown(5, 2) + 1);
    }

    @Test
    void recoveryRaisesAVersionAboveWhatWasShownInItsTimeline() {
        long stored = Versions.raised(5, 1) + 3;

        assertThat(Versions.raised(stored, 2)).isGreaterThan(Versions.shown(stored, 2));
    }

    @Test
    void versionsStayExactInJavaScriptAndSequencesFitAnIntegerOnAnyTimeline() {
        assertThat(Versions.raised(7, Integer.MAX_VALUE) + Integer.MAX_VALUE).isBetween(1L << 52, 1L << 53);
        assertThat(Sequences.jump(7, Integer.MAX_VALUE) + 100_000).isGreaterThan(1 << 30);
    }
}
