package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import larkspur.cli.Storefront.Basket;
import larkspur.node.NodeSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What a start refuses, and what it lets other users of the machine read. */
class StartingIT {
    @TempDir
    Path dir;

    @Test
    void oneEmptyFolderRejoinsButAllOfThemFoundNothing() throws Exception {
        Path archive = dir.resolve("archive");
        try (var cluster = TestCluster.up(dir.resolve("shop"), "--shards=3", "--archive=" + archive)) {
            JsonNode order = cluster.storefront(0).place("alice", Basket.PLAIN);
            await().atMost(Run.PATIENCE).until(() -> archive.toFile().list().length > 0);

            cluster.kill(0);
            Disks.delete(data(cluster, 0));
            cluster.run("up").succeeded();
            cluster.storefront(0).awaitField(order, "charge", "charged");

            cluster.run("down").succeeded();
            Path backup = Files.move(cluster.dir().resolve("data"), dir.resolve("backup"));
            cluster.run("up").failedWith("cluster.json", "backup", "another --dir");
            Run.larkspur(
                            "up",
                            "--dir=" + dir.resolve("other"),
                            "--port=" + cluster.url(0).getPort(),
                            "--archive=" + archive)
                    .failedWith("archive of an existing cluster", "empty folder");
            Run.larkspur("init", "--data-dir=" + data(cluster, 0), "--archive=" + archive)
                    .failedWith("Refusing to found a new cluster", archive.toString());

            // None of them has left anything in the backup's way.
            Files.move(backup, cluster.dir().resolve("data"));
            cluster.run("up").succeeded();
            cluster.storefront(0).awaitField(order, "charge", "charged");
        }
    }

    @Test
    void onlyInitFoundsAClusterAndItsNodesTakeNoFolderOfAnother() throws Exception {
        try (var cluster = TestCluster.up(dir.resolve("shop"), "--shards=1")) {
            Run.larkspur("init", "--data-dir=" + data(cluster, 0)).failedWith("belongs to a cluster already");
            List<Process> nodes = new ArrayList<>();
            cluster.run("down").succeeded();
            Path old = Files.move(cluster.dir().resolve("data"), dir.resolve("old"));
            for (int id = 0; id < TestCluster.NODES; id++) {
                nodes.add(cluster.startByHand(id));
            }
            for (int id = 0; id < TestCluster.NODES; id++) {
                Path log = Path.of(cluster.node(id).path("log").asString());
                await().atMost(Run.PATIENCE).until(() -> Files.readString(log).contains("run `larkspur init`"));
                assertThat(Api.isOk(cluster.url(id).resolve("/readyz"))).isFalse();
            }
            Run.larkspur("init", "--data-dir=" + data(cluster, 1)).succeeded();
            List.of(0, 1, 2).forEach(cluster::awaitReady);

            Files.move(data(cluster, 2), dir.resolve("moved"));
            assertThat(nodes.get(2).waitFor(Run.PATIENCE)).isTrue();
            assertThat(nodes.get(2).exitValue()).isEqualTo(70);

            Run foreign = Run.of(
                    node(
                            cluster,
                            2,
                            option -> option.replace(
                                    data(cluster, 2).toString(),
                                    old.resolve("node-2").toString())),
                    "");
            foreign.failedWith("belongs to the cluster");
            assertThat(foreign.exitCode()).isEqualTo(78);
        }
    }

    @Test
    void aNodeWithOtherRegionsIsRefusedButOneWithANewAddressIsNot() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=3")) {
            UnaryOperator<String> twoRegions = option -> option.replaceAll("--payment-url=(.*)", "$0,$1");
            cluster.kill(0);
            // By its own folder, and then, as on a folder of 0.1.0, by its peers.
            requireRefusal(cluster, twoRegions, "those in " + data(cluster, 0));
            Files.delete(data(cluster, 0).resolve("regions"));
            requireRefusal(cluster, twoRegions, "running nodes");

            start(cluster, 0, option -> option.replace("payment-url=http://127.0.0.1", "payment-url=http://localhost"));
            cluster.awaitReady(0);

            // With nothing stored and nobody to ask it starts, but its peers don't connect to it.
            cluster.run("down").succeeded();
            Files.delete(data(cluster, 0).resolve("regions"));
            start(cluster, 0, twoRegions);
            await().atMost(Run.PATIENCE).until(() -> Api.isOk(cluster.url(0).resolve("/livez")));
            cluster.startByHand(1);
            cluster.startByHand(2);
            Path log = Path.of(cluster.node(1).path("log").asString());
            await().atMost(Run.PATIENCE)
                    .until(() -> Files.readString(log).contains("regions in --payment-url is 1 here and 2 there"));
            assertThat(Api.isOk(cluster.url(0).resolve("/readyz"))).isFalse();
        }
    }

    /** Only one node has called the providers, so the others know that call from it. */
    @Test
    void anAddressThatLeadsToOtherRecordsIsRefused() throws Exception {
        try (var cluster = TestCluster.up(dir.resolve("shop"), "--shards=1");
                var staging = TestCluster.up(dir.resolve("staging"), "--nodes=1", "--shards=1")) {
            Run.of(Run.command("load", "--dir=" + cluster.dir(), "--rate=1", "--duration=1s"), "")
                    .succeeded();
            for (int node = 0; node < 3; node++) {
                Path regions = data(cluster, node).resolve("regions");
                await().atMost(Run.PATIENCE)
                        .until(() -> Files.readString(regions, StandardCharsets.ISO_8859_1)
                                .contains("-authorize-try"));
            }
            cluster.kill(0);
            String elsewhere = node(staging, 0, option -> option).command().stream()
                    .filter(option -> option.startsWith("--payment-url="))
                    .findFirst()
                    .orElseThrow();
            requireRefusal(
                    cluster, option -> option.startsWith("--payment-url=") ? elsewhere : option, "-authorize-try");
        }
    }

    @Test
    void foundersDoNotChangeToOtherRecordsWhileANodeThatJoinedCallsTheOldOnes() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1")) {
            cluster.run("up", "--nodes=4").succeeded();
            for (int node = 0; node < 3; node++) {
                cluster.kill(node);
                Files.delete(data(cluster, node).resolve("regions"));
            }
            requireRefusal(
                    cluster,
                    option -> option.startsWith("--payment-url=") ? option + ",http://127.0.0.1:1" : option,
                    "of the running nodes");
        }
    }

    @Test
    void aMistypedAddressThatNoCallReachedCanBeCorrected() throws Exception {
        try (var cluster = TestCluster.up(dir, "--nodes=1", "--shards=1")) {
            cluster.kill(0);
            Files.delete(data(cluster, 0).resolve("regions"));
            Process mistyped = start(
                    cluster,
                    0,
                    option -> option.startsWith("--payment-url=") ? "--payment-url=http://127.0.0.1:1" : option);
            cluster.awaitReady(0);
            JsonNode order = cluster.storefront(0).place("ada", Storefront.Basket.PLAIN);
            cluster.storefront(0).awaitField(order, "reason", "payment_unavailable");
            mistyped.destroyForcibly().waitFor();

            Process corrected = cluster.startByHand(0);
            await().atMost(Run.PATIENCE)
                    .until(() -> !corrected.isAlive() || Api.isOk(cluster.url(0).resolve("/readyz")));
            assertThat(corrected.isAlive()).isTrue();
            cluster.storefront(0).awaitField(order, "charge", "charged");
        }
    }

    @Test
    void newFilesArePrivateUnderAnyUmaskAndOldOnesAreMadeSo() throws Exception {
        Path archive = dir.resolve("archive");
        try (var cluster = TestCluster.up(dir.resolve("shop"), "--shards=3", "--archive=" + archive)) {
            ProcessBuilder load = Run.command("load", "--dir=" + cluster.dir(), "--rate=10", "--duration=1s");
            Run.of(withOpenUmask(load), "").succeeded();
            await().atMost(Run.PATIENCE).until(() -> archive.toFile().list().length > 0);
            cluster.run("down").succeeded();
            assertThat(openToOthers(dir)).isEmpty();

            Run.of(new ProcessBuilder("chmod", "-R", "go+rX", cluster.dir().toString(), archive.toString()), "")
                    .succeeded();
            Process byHand = withOpenUmask(node(cluster, 0, option -> option))
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            await().atMost(Run.PATIENCE).until(() -> Api.isOk(cluster.url(0).resolve("/livez")));
            await().atMost(Run.PATIENCE)
                    .until(() -> openToOthers(archive).stream().noneMatch(path -> archive.equals(path.getParent())));
            byHand.destroyForcibly().waitFor();
            assertThat(openToOthers(data(cluster, 0))).isEmpty();

            cluster.run("up").succeeded();
            cluster.run("down").succeeded();
            assertThat(openToOthers(cluster.dir())).isEmpty();
        }
    }

    /** Doesn't wait for ever for a node that starts after all. */
    private static void requireRefusal(TestCluster cluster, UnaryOperator<String> edit, String words) throws Exception {
        Process process = start(cluster, 0, edit);
        await().atMost(Run.PATIENCE)
                .until(() -> !process.isAlive() || Api.isOk(cluster.url(0).resolve("/livez")));
        assertThat(process.isAlive()).as("the node runs").isFalse();
        assertThat(process.exitValue()).isEqualTo(2);
        assertThat(Path.of(cluster.node(0).path("log").asString())).content().contains(words, "--payment-url");
    }

    @Test
    void aRestartedNodeHearsItsPeersWhileItWarmsUp() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1")) {
            cluster.kill(0);
            Process warming = start(cluster, 0, option -> option.replace("--warm-up=6s", "--warm-up=1h"));
            try {
                await().atMost(Run.PATIENCE)
                        .until(() -> Files.exists(data(cluster, 0).resolve("rehearsal")));
                assertThat(Ports.obstacleToBinding(cluster.url(0).getPort() + NodeSettings.PEER_PORT_OFFSET))
                        .isPresent();

                Api peer = new Api(
                        List.of(cluster.url(1)),
                        cluster.file().path("operator_key").asString(),
                        cluster.trust());
                await().atMost(Run.PATIENCE)
                        .until(() -> peer.get("/v1/cluster")
                                        .at("/nodes/0/replicas")
                                        .valueStream()
                                        .filter(replica -> replica.path("ready").asBoolean())
                                        .count()
                                == 2);
                if (peer.get("/v1/cluster").at("/nodes/0/ready").asBoolean()) {
                    assertThat(Api.isOk(cluster.url(0).resolve("/livez"))).isTrue();
                }
            } finally {
                warming.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    void aFounderOfUpWarmsUpWhenItReturnsButNotWhenAllStart() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1")) {
            Path log = Path.of(cluster.node(0).path("log").asString());
            assertThat(log).content().doesNotContain("Warming up");
            cluster.kill(0);
            cluster.run("up").succeeded();
            assertThat(log).content().contains("Warming up").doesNotContain("Prepared");
        }
    }

    @Test
    void aNodeThatReturnsLooksForItsLeadersBeforeItLetsCallersInAndSaysWhomItWaitsFor() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1", "--warm-up=0s")) {
            Path log = Path.of(cluster.node(0).path("log").asString());
            cluster.kill(0);
            cluster.kill(1);
            start(cluster, 0, option -> option);
            await().atMost(Run.PATIENCE).until(() -> Files.readString(log).contains("Started "));
            assertThat(log).content().containsSubsequence("still wait for their peers", "Started ");
            assertThat(cluster.api()
                            .get("/v1/cluster")
                            .at("/nodes/0/replicas/0/waiting_for")
                            .toString())
                    .contains("1");
        }
    }

    @Test
    void aNodeThatCannotOpenItsPortAfterItsWarmUpFails() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1")) {
            cluster.kill(0);
            try (var _ = new ServerSocket(cluster.url(0).getPort(), 1, InetAddress.getLoopbackAddress())) {
                Process node = start(cluster, 0, option -> option.replace("--warm-up=6s", "--warm-up=4s"));
                await().atMost(Run.PATIENCE).until(() -> !node.isAlive());
                assertThat(node.exitValue()).isNotZero();
            }
        }
    }

    /** A node that joined would otherwise ask the founders for their settings while their ports are still closed. */
    @Test
    void whileNoOtherNodeWorksAJoinedNodeWarmsUpBeforeItAsksForItsSettings() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1", "--backlog-limit=12345")) {
            cluster.run("up", "--nodes=4", "--warm-up=0s").succeeded();
            cluster.run("down").succeeded();
            Files.delete(Path.of(cluster.node(3).path("log").asString()));
            start(cluster, 3, option -> option.replace("--warm-up=0s", "--warm-up=4s"));
            Path log = Path.of(cluster.node(3).path("log").asString());
            await().atMost(Run.PATIENCE).until(() -> Files.readString(log).contains("Started "));
            assertThat(log)
                    .content()
                    .containsSubsequence(
                            "Warmed up",
                            "No member has answered",
                            "Starting with settings that may be old",
                            "backlog limit 12345");
        }
    }

    private static Process start(TestCluster cluster, int id, UnaryOperator<String> edit) throws IOException {
        return node(cluster, id, edit)
                .redirectErrorStream(true)
                .redirectOutput(Path.of(cluster.node(id).path("log").asString()).toFile())
                .start();
    }

    /** A node's command, with each of its words edited. */
    private static ProcessBuilder node(TestCluster cluster, int id, UnaryOperator<String> edit) {
        return Run.command(cluster.node(id)
                .path("command")
                .valueStream()
                .skip(1)
                .map(JsonNode::asString)
                .map(edit)
                .toArray(String[]::new));
    }

    private static ProcessBuilder withOpenUmask(ProcessBuilder builder) {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "umask 0 && exec \"$@\"", "sh"));
        command.addAll(builder.command());
        return builder.command(command);
    }

    private static Path data(TestCluster cluster, int id) {
        return Path.of(cluster.node(id).path("data_dir").asString());
    }

    private static List<Path> openToOthers(Path folder) throws IOException {
        List<Path> open = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(folder)) {
            for (Path path : paths.toList()) {
                if (Files.getPosixFilePermissions(path).stream()
                        .anyMatch(right -> !right.name().startsWith("OWNER"))) {
                    open.add(path);
                }
            }
        }
        return open;
    }
}
