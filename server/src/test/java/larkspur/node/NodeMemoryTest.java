package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import larkspur.replication.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeMemoryTest {
    @Test
    void aSmallHeapKeepsFewerRecentRows() {
        assertThat(new NodeMemory(4L << 30, 1536L << 20).fit(Limits.PRODUCTION)).isEqualTo(Limits.PRODUCTION);
        assertThat(new NodeMemory(2L << 30, 819L << 20).fit(Limits.PRODUCTION).recentRowsBytes() >> 20)
                .isEqualTo(38);
    }

    @ParameterizedTest
    @CsvSource({"1280, 512, 32", "2048, 820, 147", "4096, 1536, 480", "65536, 1536, 2048"})
    void indexesGetAQuarterOfWhatTheJvmLeaves(long totalMib, long heapMib, long indexMib) {
        assertThat(new NodeMemory(totalMib << 20, heapMib << 20).indexBytes()).isEqualTo(indexMib << 20);
    }

    @ParameterizedTest
    @CsvSource({"1024, 410, 1114", "4096, 3584, 4288"})
    void aNodeThatCannotFitSaysWhatItNeeds(long totalMib, long heapMib, long neededMib) {
        assertThatThrownBy(() -> new NodeMemory(totalMib << 20, heapMib << 20).indexBytes())
                .hasMessageContainingAll("has " + totalMib + " MiB", "needs " + neededMib);
    }
}
