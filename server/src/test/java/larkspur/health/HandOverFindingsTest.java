package larkspur.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import larkspur.api.v1.Finding;
import org.junit.jupiter.api.Test;

class HandOverFindingsTest {
    private final Finding.Builder noBase = Alarm.BACKUP_LACKS_BASE.finding("");
    private final HandOverFindings findings = new HandOverFindings(Duration.ofNanos(4));

    @Test
    void aLeadersFindingOutlastsAHandOver() {
        findings.toReport(List.of(noBase, Alarm.NODE_NOT_READY.finding("")), 10);

        assertThat(findings.toReport(List.of(), 14)).containsExactly(noBase.build());
        assertThat(findings.toReport(List.of(), 15)).isEmpty();
    }

    @Test
    void aNewerFindingOfItsKindReplacesIt() {
        findings.toReport(List.of(noBase), 10);

        assertThat(findings.toReport(List.of(noBase.setCount(2)), 11)).containsExactly(noBase.build());
    }
}
