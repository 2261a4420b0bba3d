package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import larkspur.cli.Storefront.Basket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Which folders a start refuses, and what it lets other users of the machine read. */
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
            Disks.delete(cluster.dataDir(0));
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
            Run.larkspur("init", "--data-dir=" + cluster.dataDir(0), "--archive=" + archive)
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
            Run.larkspur("init", "--data-dir=" + cluster.dataDir(0)).failedWith("belongs to a cluster already");
            List<Process> nodes = new ArrayList<>();
            cluster.run("up", "--nodes=4").succeeded();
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
            Run.larkspur("init", "--data-dir=" + cluster.dataDir(1)).succeeded();
            List.of(0, 1, 2).forEach(cluster::awaitReady);

            Files.move(cluster.dataDir(2), dir.resolve("moved"));
            assertThat(nodes.get(2).waitFor(Run.PATIENCE)).isTrue();
            assertThat(nodes.get(2).exitValue()).isEqualTo(70);

            UnaryOperator<String> onOldFolder =
                    option -> option.replace(cluster.dir().resolve("data").toString(), old.toString());
            Run foreign = Run.of(cluster.editedCommand(2, onOldFolder), "");
            foreign.failedWith("belongs to the cluster");
            assertThat(foreign.exitCode()).isEqualTo(78);

            // Nobody can tell a founder or a node that joined so as they start.
            signal("-STOP", nodes.subList(0, 2));
            Map<Integer, Process> unheard =
                    Map.of(2, cluster.startEdited(2, onOldFolder), 3, cluster.startEdited(3, onOldFolder));
            for (int id : unheard.keySet()) {
                await().atMost(Run.PATIENCE).until(() -> logOf(cluster, id).contains("Started node " + id));
            }
            signal("-CONT", nodes.subList(0, 2));
            for (var node : unheard.entrySet()) {
                assertThat(node.getValue().waitFor(Run.PATIENCE)).isTrue();
                assertThat(node.getValue().exitValue()).isEqualTo(78);
                assertThat(logOf(cluster, node.getKey())).contains("belongs to the cluster");
            }
        }
    }

    private static String logOf(TestCluster cluster, int node) throws IOException {
        return Files.readString(Path.of(cluster.node(node).path("log").asString()));
    }

    private static void signal(String signal, List<Process> nodes) throws IOException, InterruptedException {
        for (Process node : nodes) {
            Run.of(new ProcessBuilder("sh", "-c", "kill " + signal + " " + node.pid()), "")
                    .succeeded();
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
            Process byHand = withOpenUmask(cluster.editedCommand(0, option -> option))
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            await().atMost(Run.PATIENCE).until(() -> Api.isOk(cluster.url(0).resolve("/livez")));
            await().atMost(Run.PATIENCE)
                    .until(() -> openToOthers(archive).stream().noneMatch(path -> archive.equals(path.getParent())));
            byHand.destroyForcibly().waitFor();
            assertThat(openToOthers(cluster.dataDir(0))).isEmpty();

            cluster.run("up").succeeded();
            cluster.run("down").succeeded();
            assertThat(openToOthers(cluster.dir())).isEmpty();
        }
    }

    private static ProcessBuilder withOpenUmask(ProcessBuilder builder) {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "umask 0 && exec \"$@\"", "sh"));
        command.addAll(builder.command());
        return builder.command(command);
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
