package larkspur.node;

import static larkspur.api.v1.Finding.Severity.CRITICAL;
import static larkspur.api.v1.Finding.Severity.NOTICE;
import static larkspur.api.v1.Finding.Severity.WARNING;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import larkspur.api.v1.Finding;
import larkspur.api.v1.NodeReport;
import larkspur.health.Findings;
import larkspur.transport.ChainEnd;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ProcessChecksTest {
    private static final long GIB = 1L << 30;
    private static final Instant NOW = Instant.parse("2027-01-05T00:00:00Z");

    @Test
    void aHeapThatStaysFullIsCritical() {
        assertThat(severities(findings -> ProcessChecks.judgeHeap(GIB, 2 * GIB, findings)))
                .isEmpty();
        assertThat(severities(findings -> ProcessChecks.judgeHeap(8 * GIB, 10 * GIB, findings)))
                .containsExactly(CRITICAL);
    }

    @Test
    void soIsAProcessThatFillsItsMachineOutsideTheHeap() {
        assertThat(severities(findings -> ProcessChecks.judgeResident(3 * GIB, 4 * GIB, findings)))
                .isEmpty();
        assertThat(severities(findings -> ProcessChecks.judgeResident(7 * GIB / 2, 4 * GIB, findings)))
                .containsExactly(CRITICAL);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theProcesssOwnMemoryIsRead() {
        assertThat(ProcessChecks.anonymousBytes().orElseThrow()).isGreaterThan(10 << 20);
    }

    @Test
    void aDiskWithLessThanAQuarterFreeIsCriticalUnlessThatIsStillAmple() {
        assertThat(ofDisk(100, 30)).isEmpty();
        assertThat(ofDisk(100, 20)).containsExactly(CRITICAL);
        assertThat(ofDisk(1000, 200)).containsExactly(NOTICE);
    }

    @Test
    void theNodesChainAndEachProvidersAreJudgedByTheirOwnEnds() {
        assertThat(ofCertificates(31, 400)).isEmpty();
        assertThat(ofCertificates(29, 400)).containsExactly(WARNING);
        assertThat(ofCertificates(400, 3)).containsExactly(CRITICAL);
        assertThat(ofCertificates(29, -1)).containsExactly(WARNING, CRITICAL);
    }

    private static List<Finding.Severity> ofDisk(long totalGib, long freeGib) {
        return severities(
                findings -> ProcessChecks.judgeDisk(new DiskRoom.Space(totalGib * GIB, freeGib * GIB), findings));
    }

    private static List<Finding.Severity> ofCertificates(int ownDays, int providersDays) {
        CertificateCheck check = new CertificateCheck(
                InstantSource.fixed(NOW),
                Optional.of(endIn(ownDays)),
                () -> Map.of("payment:443", endIn(providersDays)));
        return severities(findings -> check.look(NodeReport.getDefaultInstance(), findings));
    }

    private static ChainEnd endIn(int days) {
        return new ChainEnd(NOW.plus(Duration.ofDays(days)), "CN=test");
    }

    private static List<Finding.Severity> severities(Consumer<Findings> check) {
        Findings findings = new Findings();
        check.accept(findings);
        return findings.found().stream().map(Finding.Builder::getSeverity).toList();
    }
}
