package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import larkspur.certs.Authority;
import larkspur.cli.Storefront.Basket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the shell, the clock and the log's reader may do to a node. Each test starts the cluster's one node in its own way. */
@Execution(ExecutionMode.SAME_THREAD) // The tests share one cluster.
class NodeEnvironmentIT {
    private static TestCluster cluster;

    @BeforeAll
    static void up(@TempDir Path dir) throws Exception {
        cluster = TestCluster.up(dir, "--nodes=1", "--shards=1");
    }

    @AfterAll
    static void down() {
        cluster.close();
    }

    @BeforeEach
    void stopTheNode() {
        Path pidFile = Member.pidFolder(cluster.dir()).resolve("node-0.pid");
        PidFile.holder(pidFile).ifPresent(ProcessHandle::destroyForcibly);
        await().atMost(Run.PATIENCE).until(() -> PidFile.holder(pidFile).isEmpty());
    }

    @Test
    void aHangUpDoesNotStopANode() throws Exception {
        Process node = cluster.startByHand(0);
        cluster.awaitReady(0);

        Run.of(new ProcessBuilder("sh", "-c", "kill -HUP " + node.pid()), "").succeeded();

        Run.of(Run.command("status", "--dir=" + cluster.dir()), "").succeeded();
        assertThat(node.isAlive()).isTrue();
    }

    @Test
    void aNodeServesAndStopsWhileNothingReadsItsLog() throws Exception {
        Stream<String> filler = Stream.of("sh", "-c", "head -c 2000000 /dev/zero >&2 & exec \"$@\"", "sh");
        Process node = new ProcessBuilder(
                        Stream.concat(filler, cluster.command(0).stream()).toList())
                .start();
        cluster.awaitReady(0);

        requireService();
        // Process.destroy would also close the pipe.
        node.toHandle().destroy();

        assertThat(node.waitFor(Run.PATIENCE)).isTrue();
        assertThat(node.exitValue()).isZero();
    }

    @Test
    void aNodesCommandTakesNoOptionFromAVariable() throws Exception {
        cluster.startByHand(0, Map.of("LARKSPUR_OPERATOR_KEY", "of-another-cluster"));
        cluster.awaitReady(0);

        cluster.run("status").succeeded();
    }

    @Test
    void anEmptyLogLevelIsTheDefaultOne() throws Exception {
        Path log = Files.writeString(Path.of(cluster.node(0).path("log").asString()), "");
        Process node = cluster.startByHand(0, Map.of("LARKSPUR_LOG_LEVEL", "", "LARKSPUR_RAFT_LOG_LEVEL", ""));
        cluster.awaitReady(0);
        requireService();
        node.destroy();

        assertThat(node.waitFor(Run.PATIENCE)).isTrue();
        assertThat(log).content().contains("Started node 0", "Stopped").doesNotContain("DEBUG");
    }

    @ParameterizedTest
    @ValueSource(strings = {"LARKSPUR_LOG_LEVEL", "LARKSPUR_RAFT_LOG_LEVEL", "LARKSPUR_KAFKA_LOG_LEVEL"})
    void anUnknownLogLevelIsRefused(String variable) throws Exception {
        var command = Run.command("--version");
        command.environment().put(variable, "WARNING");

        Run.of(command, "").failedWith(variable, "warn, error or off");
    }

    /** To the node that is the same as a clock that is years behind, or ahead. Exit code 2 would keep it stopped. */
    @ParameterizedTest
    @ValueSource(ints = {1000, -1000})
    void aNodeWhoseCertificateIsOutsideItsDatesMayBeStartedAgain(int days, @TempDir Path certs) throws Exception {
        Instant from = Instant.now().plus(Duration.ofDays(days));
        Path tls = new Authority(certs).issue(List.of(ClusterPlan.HOST), from, from.plus(Duration.ofDays(10)));
        URI url = cluster.url(0);
        Stream<String> command = cluster.command(0).stream()
                .map(word -> word.equals("--nodes=" + url) ? word.replace("http:", "https:") : word);

        Run run = Run.of(
                new ProcessBuilder(
                        Stream.concat(command, Stream.of("--tls-dir=" + tls)).toList()),
                "");

        run.failedWith(days > 0 ? "not valid yet" : "has expired");
        assertThat(run.exitCode()).isEqualTo(1);
    }

    @Test
    void aNodeWithAWrongOptionForItsFolderStaysStopped() throws Exception {
        List<String> command = cluster.command(0).stream()
                .map(word -> word.replace("--shards=1", "--shards=2"))
                .toList();

        Run run = Run.of(new ProcessBuilder(command), "");

        run.failedWith("1 shards", "2 shards");
        assertThat(run.exitCode()).isEqualTo(2);
    }

    private static void requireService() {
        Storefront shop = cluster.storefront(0);
        shop.awaitField(shop.place("alice", Basket.PLAIN), "charge", "charged");
    }
}
