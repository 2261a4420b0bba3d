package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LineupTest {
    /** A cold JVM holds its first orders for up to a second, so a rolling restart then misses its 250 ms. */
    @Test
    void aFounderThatIsRestartedWarmsUpBeforeItTakesOrders(@TempDir Path dir) {
        Lineup lineup = new Lineup(dir, ClusterPlan.founding(3, 8080, 24, ClusterPlan.HOST, Map.of()));
        assertThat(lineup.node(0).options()).doesNotContain("--warm-up=0s").contains("--warm-up=6s");
    }
}
