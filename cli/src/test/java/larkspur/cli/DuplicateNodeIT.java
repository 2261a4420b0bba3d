package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two processes that claim one node's number. */
class DuplicateNodeIT {
    @TempDir
    Path dir;

    @Test
    void ofTwoProcessesOfOneNodeTheEarlierStopsAndSaysWhy(@TempDir Path otherFolder) throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1")) {
            cluster.kill(2);
            Process earlier = cluster.startByHand(2);
            cluster.awaitReady(2);
            // As in any copy of its folder.
            Files.copy(
                    Path.of(cluster.node(2).path("data_dir").asString(), "layout"),
                    Files.createDirectory(otherFolder.resolve("data")).resolve("layout"));
            Process later = nodeTwoElsewhere(cluster, otherFolder)
                    .redirectErrorStream(true)
                    .redirectOutput(otherFolder.resolve("log").toFile())
                    .start();
            try {
                assertThat(earlier.waitFor(Run.PATIENCE)).isTrue();
                assertThat(earlier.exitValue()).isEqualTo(78);
                assertThat(Path.of(cluster.node(2).path("log").asString()))
                        .content()
                        .contains("hears another process as node 2");
                URI readyz = URI.create("http://127.0.0.2:" + cluster.url(2).getPort() + "/readyz");
                await().atMost(Run.PATIENCE).until(() -> Api.isOk(readyz));
            } finally {
                later.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    void aFounderOnANewFolderDoesNotTakeTheNumberOfOneThatRuns(@TempDir Path otherFolder) throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1", "--warm-up=0s")) {
            Path log = otherFolder.resolve("log");
            Process mistyped = nodeTwoElsewhere(cluster, otherFolder)
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile())
                    .start();
            try {
                await().atMost(Run.PATIENCE)
                        .until(() ->
                                !mistyped.isAlive() || Files.readString(log).contains("Started node 2"));
                assertThat(log).content().contains("already answers at " + cluster.url(2), "its own --id");
                assertThat(mistyped.waitFor()).isEqualTo(78);
                assertThat(otherFolder.resolve("data/layout")).doesNotExist();
                cluster.awaitReady(2);
            } finally {
                mistyped.destroyForcibly().waitFor();
            }
        }
    }

    private static ProcessBuilder nodeTwoElsewhere(TestCluster cluster, Path otherFolder) throws Exception {
        List<String> elsewhere = new ArrayList<>();
        cluster.node(2).path("command").forEach(word -> elsewhere.add(word.asString()));
        elsewhere.set(
                elsewhere.indexOf("--data-dir") + 1, otherFolder.resolve("data").toString());
        elsewhere.set(
                elsewhere.indexOf("--pid-file") + 1, otherFolder.resolve("pid").toString());
        elsewhere.add("--listen=127.0.0.2");
        return new ProcessBuilder(elsewhere);
    }
}
