package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import larkspur.load.history.History;
import larkspur.load.history.HistoryWriter;
import larkspur.load.v1.Fault;
import larkspur.load.v1.FaultRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagedSaleTest {
    private final StringWriter out = new StringWriter();

    @TempDir
    Path histories;

    @Test
    void aSaleWithSpareCpuIsJudgedByItsFaultsAndItsColdStart() throws IOException {
        assertThat(faultsAfterALagOf(5).orElseThrow().getFaultsList())
                .extracting(Fault::getVictim)
                .containsExactly(Fault.Victim.NODES);
        assertThat(out.toString()).isEmpty();
    }

    @Test
    void aMachineThatWasShortOfCpuVouchesForNoNode() throws IOException {
        assertThat(faultsAfterALagOf(700)).isEmpty();
        assertThat(out.toString()).contains("short of CPU");
    }

    @Test
    void aSaleHasBegunThoughAShardIsSlowToAnswer() {
        String cluster = "{\"backlog\": {\"accepted\": null, \"at_least\": {\"accepted\": %d}}}";

        assertThat(StagedSale.hasBegun(Json.MAPPER.readTree(cluster.formatted(0))))
                .isFalse();
        assertThat(StagedSale.hasBegun(Json.MAPPER.readTree(cluster.formatted(7))))
                .isTrue();
    }

    private Optional<FaultRecord> faultsAfterALagOf(int millis) throws IOException {
        try (var history = new HistoryWriter(
                histories, larkspur.load.v1.Run.newBuilder().setSeed(1).build())) {
            Files.writeString(
                    history.folder().resolve("summary.json"),
                    "{\"latency\": {\"send_lag\": {\"p99_ms\": %d}}}".formatted(millis));
        }
        StagedSale.saveFaultLog(StagedSale.beginFaultLog(), histories, new PrintWriter(out));
        return History.all(histories).getLast().faults();
    }
}
