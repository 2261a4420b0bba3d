package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SplitIT {
    @TempDir
    Path dir;

    @Test
    void shardsSplitUnderLoadByCommandAndByUpAndOutlastARestart() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=3")) {
            Process load = Run.command("load", "--dir=" + dir, "--rate=50", "--duration=1h")
                    .redirectErrorStream(true)
                    .redirectOutput(dir.resolve("load.log").toFile())
                    .start();
            try {
                MembershipIT.awaitStatus(
                        cluster, status -> status.at("/backlog/accepted").asLong(0) > 100);

                assertThat(cluster.run("shards", "split", "--to=5").succeeded().out())
                        .contains("Shards: 5.");
                assertThat(cluster.run("up", "--shards=7").succeeded().out()).contains("Shards: 7.");
                cluster.run("shards", "split", "--to=6").failedWith("can't be merged");
            } finally {
                load.destroy();
                assertThat(load.waitFor(Run.PATIENCE)).isTrue();
            }
            cluster.run("down").succeeded();
            cluster.run("up").succeeded();

            assertThat(cluster.run("shards", "show").succeeded().out()).contains("Shards: 7.");
            cluster.run("verify").succeeded();
        }
    }
}
