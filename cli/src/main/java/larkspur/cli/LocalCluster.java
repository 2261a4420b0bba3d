package larkspur.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.node.NodeCommand;

/** The nodes and simulators that live in one folder of this machine. */
final class LocalCluster {
    private static final Duration START_LIMIT = Duration.ofMinutes(3);
    private static final Duration CATCH_UP_PATIENCE = Duration.ofSeconds(30);
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path dir;
    private final ClusterPlan plan;
    private final String storefrontKey;
    private final String operatorKey;
    private final String clusterSecret;

    /** Keeps the secrets of the stored cluster, if there is one. */
    LocalCluster(Path dir, ClusterPlan plan, Optional<ClusterFile> stored) {
        this.dir = dir.toAbsolutePath();
        this.plan = plan;
        storefrontKey = stored.map(ClusterFile::storefrontKey).orElseGet(() -> secret("storefront"));
        operatorKey = stored.map(ClusterFile::operatorKey).orElseGet(() -> secret("operator"));
        clusterSecret = stored.map(ClusterFile::clusterSecret).orElseGet(() -> secret("cluster"));
    }

    List<Member> nodes() {
        return IntStream.range(0, plan.nodes()).mapToObj(this::node).toList();
    }

    List<Member> simulators() {
        return List.of(simulator("payment", plan.paymentUrl()), simulator("warehouse", plan.warehouseUrl()));
    }

    Api api() {
        return new Api(plan.nodeUrls(), operatorKey);
    }

    /** Lets {@code node} itself judge its options, before anything is stored or started. */
    void check() {
        var arguments = new ArrayList<>(node(0).arguments());
        arguments.removeIf(argument -> argument.startsWith("--config="));
        Larkspur.commandLine(secrets())
                .parseArgs(arguments.toArray(String[]::new))
                .asCommandLineList()
                .getLast()
                .<NodeCommand>getCommand()
                .settings();
    }

    /**
     * Starts whatever is not running, and returns once orders are accepted. If it can't, it stops what it started.
     *
     * @return the members that it started
     */
    List<Member> up(PrintWriter out) throws IOException, InterruptedException {
        var readiness = new Readiness(plan, operatorKey);
        List<Member> running = Stream.concat(simulators().stream(), nodes().stream())
                .filter(member -> member.process().isPresent())
                .toList();
        List<Member> absent = Stream.concat(
                        simulators().stream().filter(simulator -> !running.contains(simulator)),
                        nodes().stream().filter(node -> !running.contains(node) && !readiness.answers(node.url())))
                .toList();
        for (Member member : absent) {
            member.requireFreePorts();
        }
        save();
        try (var startup = new Startup(running)) {
            for (Member member : absent) {
                startup.start(member);
            }
            Optional<String> obstacle = await(readiness::obstacleToOrders, startup, START_LIMIT);
            if (obstacle.isPresent()) {
                throw new Failure("orders are still not accepted after %d s: %s. The logs are in %s"
                        .formatted(
                                START_LIMIT.toSeconds(),
                                obstacle.get(),
                                node(0).log().getParent()));
            }
            await(readiness::nodeCatchingUp, startup, CATCH_UP_PATIENCE)
                    .ifPresent(
                            url -> out.println(url + " is still catching up. Stop no other node until it is ready."));
            save();
            return startup.keep();
        }
    }

    private static Optional<String> await(Supplier<Optional<String>> obstacle, Startup startup, Duration limit)
            throws IOException, InterruptedException {
        var deadline = new Deadline(limit);
        while (true) {
            startup.replaceExited();
            Optional<String> found = obstacle.get();
            startup.requireAlive();
            if (found.isEmpty() || !deadline.pause()) {
                return found;
            }
        }
    }

    private void save() throws IOException {
        Files.createDirectories(dir);
        ClusterFile.writePrivately(
                secretsFile(),
                secrets().entrySet().stream()
                        .map(secret -> secret.getKey() + "=" + secret.getValue().replace("\\", "\\\\") + "\n")
                        .sorted()
                        .collect(Collectors.joining()));
        new ClusterFile(
                        ClusterFile.FORMAT,
                        storefrontKey,
                        operatorKey,
                        clusterSecret,
                        plan.paymentUrl(),
                        plan.warehouseUrl(),
                        nodes().stream().map(Member::entry).toList(),
                        simulators().stream().map(Member::entry).toList(),
                        plan)
                .write(dir);
    }

    Member node(int id) {
        URI url = plan.nodeUrls().get(id);
        var options = new ArrayList<>(List.of(
                "node",
                "--id=" + id,
                "--nodes=" + plan.nodeUrls().stream().map(URI::toString).collect(Collectors.joining(",")),
                "--shards=" + plan.shards(),
                "--payment-url=" + plan.paymentUrl(),
                "--warehouse-url=" + plan.warehouseUrl(),
                "--config=" + secretsFile()));
        plan.nodeOptions().forEach((flag, value) -> options.add(flag + "=" + value));
        return new Member(dir, "node-" + id, url, List.of(url.getPort(), plan.peerPort(id)), options);
    }

    private Member simulator(String name, URI url) {
        return new Member(dir, name, url, List.of(url.getPort()), List.of("simulate", name, "--port=" + url.getPort()));
    }

    /** Other users can read a command line, so nodes read these from a file. */
    private Map<String, String> secrets() {
        return Map.of(
                "LARKSPUR_STOREFRONT_KEY", storefrontKey,
                "LARKSPUR_OPERATOR_KEY", operatorKey,
                "LARKSPUR_CLUSTER_SECRET", clusterSecret);
    }

    private Path secretsFile() {
        return dir.resolve("secrets.properties");
    }

    private static String secret(String kind) {
        byte[] bytes = new byte[24];
        RANDOM.nextBytes(bytes);
        return kind + "_" + HexFormat.of().formatHex(bytes);
    }
}
