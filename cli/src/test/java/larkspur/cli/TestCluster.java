package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import larkspur.transport.Trust;
import tools.jackson.databind.JsonNode;

/** A cluster of real processes for a test, driven only by what users have: the commands, cluster.json and HTTP. */
final class TestCluster implements AutoCloseable {
    static final int NODES = 3;

    private final Path dir;
    private final Ports ports;

    private TestCluster(Path dir, Ports ports) {
        this.ports = ports;
        this.dir = dir;
    }

    /** Runs {@code up} on free ports, with these further options. */
    static TestCluster up(Path dir, String... options) throws IOException, InterruptedException {
        return up(dir, Map.of(), options);
    }

    /** Its processes inherit these variables. */
    static TestCluster up(Path dir, Map<String, String> variables, String... options)
            throws IOException, InterruptedException {
        var ports = Ports.claim();
        var command = Run.command(with(options, "up", "--dir=" + dir, "--port=" + ports.first()));
        command.environment().putAll(variables);
        Run.of(command, "").succeeded();
        return new TestCluster(dir, ports);
    }

    Path dir() {
        return dir;
    }

    /** Runs a command against this cluster. */
    Run run(String... arguments) throws IOException, InterruptedException {
        return runTyping("", arguments);
    }

    Run runTyping(String input, String... arguments) throws IOException, InterruptedException {
        return Run.of(Run.command(with(new String[] {"--dir", dir.toString()}, arguments)), input);
    }

    /** cluster.json as it is now. */
    JsonNode file() {
        return Json.MAPPER.readTree(dir.resolve("cluster.json"));
    }

    JsonNode node(int id) {
        return file().path("nodes").path(id);
    }

    List<String> command(int node) {
        return node(node).path("command").valueStream().map(JsonNode::asString).toList();
    }

    URI url(int node) {
        return URI.create(node(node).path("url").asString());
    }

    Storefront storefront(int node) {
        return new Storefront(url(node), file().path("storefront_key").asString(), trust());
    }

    Simulator payment() {
        return new Simulator(URI.create(file().path("payment_url").asString()));
    }

    Simulator warehouse() {
        return new Simulator(URI.create(file().path("warehouse_url").asString()));
    }

    /** SIGKILL. */
    void kill(int node) {
        long pid = node(node).path("pid").asLong();
        assertThat(running().map(ProcessHandle::pid)).contains(pid);
        ProcessHandle.of(pid).orElseThrow().destroyForcibly();
        await().atMost(Run.PATIENCE).until(() -> running().noneMatch(process -> process.pid() == pid));
    }

    /** By its name in cluster.json, also if it was started by hand. */
    void kill(String name) {
        Path pidFile = Member.pidFolder(dir).resolve(name + ".pid");
        PidFile.holder(pidFile).orElseThrow().destroyForcibly();
        await().atMost(Run.PATIENCE).until(() -> PidFile.holder(pidFile).isEmpty());
    }

    /** Runs a node's {@code command}, from another directory and with an empty environment. */
    Process startByHand(int node) throws IOException {
        return startByHand(node, Map.of());
    }

    /** With only these variables. */
    Process startByHand(int node, Map<String, String> variables) throws IOException {
        return startByHand(node, variables, word -> word);
    }

    /** With each word of the command changed, and with further options. */
    Process startByHand(int node, Map<String, String> variables, UnaryOperator<String> change, String... options)
            throws IOException {
        var command = new ProcessBuilder(
                with(options, command(node).stream().map(change).toArray(String[]::new)));
        command.environment().clear();
        command.environment().putAll(variables);
        return command.directory(dir.getRoot().toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        Path.of(node(node).path("log").asString()).toFile()))
                .start();
    }

    /** After {@code down}. Nodes that all start afresh take no key until a provider answers. */
    void startSimulators() throws IOException {
        for (JsonNode simulator : file().path("simulators")) {
            Run.command(simulator
                            .path("command")
                            .valueStream()
                            .skip(1)
                            .map(JsonNode::asString)
                            .toArray(String[]::new))
                    .redirectErrorStream(true)
                    .redirectOutput(Path.of(simulator.path("log").asString()).toFile())
                    .start();
        }
    }

    /** Starts {@link #editedCommand}, whose output replaces the node's log. */
    Process startEdited(int node, UnaryOperator<String> edit) throws IOException {
        return editedCommand(node, edit)
                .redirectErrorStream(true)
                .redirectOutput(Path.of(node(node).path("log").asString()).toFile())
                .start();
    }

    /** A node's command, with each of its words edited. */
    ProcessBuilder editedCommand(int node, UnaryOperator<String> edit) {
        return Run.command(command(node).stream().skip(1).map(edit).toArray(String[]::new));
    }

    Path dataDir(int node) {
        return Path.of(node(node).path("data_dir").asString());
    }

    void awaitReady(int node) {
        URI readyz = url(node).resolve("/readyz");
        await().atMost(Run.PATIENCE).until(() -> Api.isOk(readyz));
    }

    Trust trust() {
        return Trust.of(file().at("/settings/tls").asBoolean() ? dir.resolve("tls/ca.pem") : null);
    }

    Api api() {
        return new Api(List.of(url(0)), file().path("operator_key").asString(), trust());
    }

    /** Until no node takes the payment provider for down. */
    void awaitPaymentUp() {
        await().atMost(Run.PATIENCE)
                .until(() -> api().get("/v1/cluster")
                        .path("nodes")
                        .valueStream()
                        .noneMatch(node -> new NodeStatus(node).findsDown("payment")));
    }

    /** The nodes and simulators that are alive. */
    Stream<ProcessHandle> running() {
        try {
            return Running.in(dir).stream().map(Running::process);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    @Override
    public void close() {
        running().forEach(ProcessHandle::destroyForcibly);
        await().atMost(Run.PATIENCE).until(() -> running().findAny().isEmpty());
        ports.close();
    }

    private static String[] with(String[] last, String... first) {
        return Stream.concat(Stream.of(first), Stream.of(last)).toArray(String[]::new);
    }
}
