package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** One process of a local cluster: a node, a simulator or the shop. Its pid file and log lie outside its data, and outlast it. */
record Member(Path clusterDir, String name, URI url, List<Integer> ports, List<String> options) {
    /** The one member that has no data. */
    static final String SHOP = "shop";

    static Path pidFolder(Path clusterDir) {
        return clusterDir.resolve("pids");
    }

    /** A node's options change with the cluster's members. */
    boolean isSameAs(Member other) {
        return name.equals(other.name);
    }

    Path dataDir() {
        return clusterDir.resolve("data").resolve(name);
    }

    Path log() {
        return clusterDir.resolve("logs").resolve(name + ".log");
    }

    Path pidFile() {
        return pidFolder(clusterDir).resolve(name + ".pid");
    }

    List<String> arguments() {
        List<String> data =
                name.equals(SHOP) ? List.of() : List.of("--data-dir", dataDir().toString());
        return Stream.of(options, data, List.of("--pid-file", pidFile().toString(), Larkspur.IGNORE_VARIABLES))
                .flatMap(List::stream)
                .toList();
    }

    /** Its process, whether {@code up} started it or a person did. */
    Optional<ProcessHandle> process() {
        return PidFile.holder(pidFile());
    }

    void requireFreePorts() {
        for (int port : ports) {
            Ports.obstacleToBinding(port).ifPresent(cause -> {
                throw new Failure("%s can't have port %d (%s). Stop what uses it, or give another --port"
                        .formatted(name, port, cause));
            });
        }
    }

    Process start() throws IOException {
        Files.createDirectories(log().getParent());
        return Launcher.detached(Launcher.command(arguments()))
                .redirectOutput(Redirect.appendTo(log().toFile()))
                .start();
    }

    /** The last line of its log past this offset, without a stack trace. */
    String lastWords(long logOffset) throws IOException {
        try (var log = Files.newInputStream(log())) {
            log.skipNBytes(logOffset);
            return new String(log.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("\t"))
                    .map(line -> line.split(" \\| at ", 2)[0])
                    .reduce("it logged nothing", (_, later) -> later);
        }
    }

    ClusterFile.Entry entry() {
        return new ClusterFile.Entry(
                url,
                process().map(ProcessHandle::pid).orElse(null),
                dataDir().toString(),
                log().toString(),
                Launcher.command(arguments()));
    }
}
