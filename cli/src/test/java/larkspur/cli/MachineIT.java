package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import larkspur.transport.Trust;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code larkspur machine} as a service manager runs it, with one options file. */
class MachineIT {
    private static final String OPERATOR_KEY = "operator-key-of-the-machines-test";

    @TempDir
    Path dir;

    private final Ports ports = Ports.claim();
    private final List<Process> started = new ArrayList<>();

    MachineIT() throws IOException {}

    @AfterEach
    void stopAll() throws IOException {
        started.forEach(Process::destroyForcibly);
        try (Stream<Path> files = Files.walk(dir)) {
            files.filter(file -> file.toString().endsWith(".pid"))
                    .forEach(file -> PidFile.holder(file).ifPresent(ProcessHandle::destroyForcibly));
        }
        started.forEach(process -> process.onExit().join());
        ports.close();
    }

    @Test
    void aMachineRunsItsNodesRestartsOneThatDiesAndIsDrainedByItsName() throws IOException, InterruptedException {
        writeOptions();
        start("simulate", "payment", "--port=" + port(198), "--data-dir=" + dir.resolve("payment"));
        start("simulate", "warehouse", "--port=" + port(199), "--data-dir=" + dir.resolve("warehouse"));
        Run.larkspur("init", "--data-dir=" + dir.resolve("a")).succeeded();
        Process first = machine("a", 2, "--id=0");
        machine("b", 1, "--id=1");
        machine("c", 1, "--id=2");
        awaitShares(4);
        assertThat(roll().select(List.of("a"))).containsExactly(0, 3);
        assertThat(roll().holds(0) + roll().holds(3)).isEqualTo(roll().holds(1));
        assertThat(roll().node(3).path("url").asString()).isEqualTo(url(1));

        ProcessHandle second = node("a", 1).orElseThrow();
        second.destroyForcibly();
        await().atMost(Run.PATIENCE)
                .until(() -> node("a", 1).filter(now -> !now.equals(second)).isPresent());
        assertThat(operate("nodes", "wait", "A").succeeded().out()).contains("Node 0 is ready", "Node 3 is ready");

        // The next command takes over the nodes of one that was killed.
        first.destroyForcibly().waitFor();
        ProcessHandle orphan = node("a", 0).orElseThrow();
        Process again = machine("a", 2, "--id=0");
        await().atMost(Run.PATIENCE).until(() -> log().contains("is running already, as process " + orphan.pid()));

        machine("d", 1, "--join=" + url(10), "--url=" + url(30));
        awaitShares(5);
        assertThat(operate("nodes", "drain", "a").succeeded().out())
                .contains("Node 0 holds nothing", "Node 3 holds nothing");
        operate("nodes", "drain", "e").failedWith("no node has the machine or zone 'e'");
        again.destroy();
        assertThat(again.waitFor()).isZero();
        assertThat(Stream.of(node("a", 0), node("a", 1))).allMatch(Optional::isEmpty);
        assertThat(log()).contains(" [1]");
    }

    @Test
    void aMistakeInTheOptionsEndsTheCommandAndAllItsNodes() throws IOException, InterruptedException {
        writeOptions();

        assertThat(machine("a", 2, "--id=0", "--zone=no zone").waitFor()).isEqualTo(2);
        assertThat(machine("a", 2, "--id=3").waitFor()).isEqualTo(2);

        assertThat(log()).contains("--zone must be", "--id must be the place of this machine");
        assertThat(node("a", 1)).isEmpty();
    }

    private void writeOptions() throws IOException {
        Files.write(
                dir.resolve("node.properties"),
                List.of(
                        "nodes=" + String.join(",", url(0), url(10), url(20)),
                        "shards=4",
                        "warm-up=0s",
                        "payment-url=" + url(198),
                        "warehouse-url=" + url(199),
                        "storefront-key=storefront-key-of-the-machines-test",
                        "operator-key=" + OPERATOR_KEY,
                        "cluster-secret=cluster-secret-of-the-machines-test"));
    }

    private Process machine(String name, int processes, String... options) throws IOException {
        return start(Stream.concat(
                        Stream.of(
                                "machine",
                                "--config",
                                dir.resolve("node.properties").toString(),
                                "--machine",
                                name,
                                "--processes=" + processes,
                                "--data-dir=" + dir.resolve(name)),
                        Stream.of(options))
                .toArray(String[]::new));
    }

    private Process start(String... arguments) throws IOException {
        started.add(Run.command(arguments)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(dir.resolve("log").toFile()))
                .start());
        return started.getLast();
    }

    private Run operate(String... arguments) throws IOException, InterruptedException {
        return Run.larkspur(
                Stream.concat(Stream.of(arguments), Stream.of("--url=" + url(10), "--operator-key=" + OPERATOR_KEY))
                        .toArray(String[]::new));
    }

    private void awaitShares(int nodes) {
        await().atMost(Run.PATIENCE).ignoreException(Failure.class).until(() -> {
            Roll roll = roll();
            return roll.size() == nodes
                    && roll.holds(nodes - 1) > 0
                    && roll.moves().underWay() == 0;
        });
    }

    private Roll roll() throws InterruptedException {
        return Roll.read(new Api(List.of(URI.create(url(10))), OPERATOR_KEY, Trust.SYSTEM));
    }

    private Optional<ProcessHandle> node(String machine, int place) {
        return PidFile.holder(dir.resolve(machine + "/nodes/" + place + ".pid"));
    }

    private String log() throws IOException {
        return Files.readString(dir.resolve("log"));
    }

    private int port(int offset) {
        return ports.first() + offset;
    }

    private String url(int offset) {
        return "http://127.0.0.1:" + port(offset);
    }
}
