package larkspur.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.transport.HttpClient.InDoubt;
import larkspur.transport.HttpClient.Result;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The client and the server against other implementations of HTTP/2. A case is skipped if its program is not installed. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class Http2InteropTest {
    private static final Path SCRIPTS = Path.of("src/test/resources/interop");

    @AutoClose
    private final Rig rig = new Rig();

    private final List<Process> started = new ArrayList<>();

    @TempDir
    Path dir;

    @AfterEach
    void stopPrograms() {
        started.forEach(process -> process.destroyForcibly().onExit().join());
    }

    /** The 72 MB of requests need the connection's window back twice, and the answers pass windows of 1 KB and 16 KB. */
    @Test
    void servesH2loadThroughNarrowWindows() throws Exception {
        Path body = Files.write(dir.resolve("body"), "x".repeat(60_000).getBytes(UTF_8));
        String report = run("h2load", "-n1200", "-m50", "-w10", "-W14", "--header-table-size=64", "-d" + body, echo());
        assertThat(report).contains("1200 succeeded", "1200 2xx", "(%d) data".formatted(1200 * 60_007));
    }

    @Test
    void servesNghttpWithPaddingContinuationsAndAnUpgrade() throws Exception {
        Path body = Files.writeString(dir.resolve("body"), "hello");
        assertThat(run("nghttp", "--padding=200", "--trailer=a: b", "-d" + body, echo()))
                .isEqualTo("POST / hello");
        assertThat(run("nghttp", "--upgrade", "-w2", echo())).isEqualTo("GET /");
        assertThat(run("nghttp", "-Hlong: " + "~".repeat(17_000), echo())).contains(Unreadable.HEAD_TOO_LARGE.cause());
    }

    @Test
    void servesNodesClient() throws Exception {
        assertThat(run("node", SCRIPTS.resolve("client.mjs").toString(), echo()))
                .isEmpty();
    }

    /** The largest answers need their stream's window back. */
    @Test
    void callsNghttpdThroughNarrowWindows() throws Exception {
        int port = freePort();
        start(("nghttpd --no-tls --address=127.0.0.1 --echo-upload --padding=50 --trailer=a:b --header-table-size=0"
                        + " --window-bits=12 --connection-window-bits=16 --max-concurrent-streams=8 " + port)
                .split(" "));
        HttpClient client = clientOf(port);
        List<String> bodies =
                IntStream.range(0, 44).mapToObj(n -> "x".repeat(1 << (n / 2))).toList();
        var results = bodies.stream().map(body -> post(client, "/", body)).toList();

        assertThat(results.stream().map(result -> ((HttpResponse) result.join()).text()))
                .isEqualTo(bodies);
    }

    @Test
    void everyCallThroughNginxIsAnsweredOrNeverArrives() throws Exception {
        Queue<String> arrived = new ConcurrentLinkedQueue<>();
        HttpServer upstream = rig.serve(exchange -> {
            arrived.add(exchange.request().path());
            Rig.echo(exchange);
        });
        int port = freePort();
        String settings = Files.readString(SCRIPTS.resolve("nginx.conf"))
                .replace("UPSTREAM_PORT", "" + upstream.address().getPort())
                .replace("PROXY_PORT", "" + port);
        start("nginx", "-e", "stderr", "-p", "" + dir, "-c", "" + Files.writeString(dir.resolve("conf"), settings));
        HttpClient client = clientOf(port);

        List<String> answered = new ArrayList<>();
        for (int first = 0; first < 600; first += 12) {
            List<String> paths =
                    IntStream.range(first, first + 12).mapToObj(n -> "/" + n).toList();
            var results = paths.stream()
                    .map(path -> post(client, path, path.repeat(3000)))
                    .toList();
            for (int i = 0; i < paths.size(); i++) {
                String path = paths.get(i);
                if (results.get(i).join() instanceof HttpResponse answer) {
                    assertThat(answer.text()).isEqualTo("POST " + path + " " + path.repeat(3000));
                    answered.add(path);
                } else {
                    assertThat(results.get(i).join()).isEqualTo(new InDoubt("the server went away"));
                }
            }
        }
        assertThat(answered).hasSizeGreaterThan(500).containsExactlyInAnyOrderElementsOf(arrived);
    }

    private String echo() {
        return Rig.url(rig.serve(Rig::echo)) + "/";
    }

    private CompletableFuture<Result> post(HttpClient client, String path, String body) {
        return rig.send(client, HttpRequest.post(path, Headers.NONE, body.getBytes(UTF_8)), Rig.PATIENCE);
    }

    private HttpClient clientOf(int port) {
        await().atMost(Rig.PATIENCE)
                .ignoreExceptions()
                .untilAsserted(() -> Rig.connect(port).close());
        return new Http2Client(rig.loop, Rig.url(port));
    }

    private String run(String... command) throws IOException, InterruptedException {
        Process process = start(command);
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }

    private Process start(String... command) throws IOException {
        assumeTrue(
                Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
                        .anyMatch(folder -> Files.isExecutable(Path.of(folder, command[0]))),
                command[0] + " is not installed");
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        started.add(process);
        return process;
    }

    /** The closed connection lingers for a minute, during which the system gives the port only to a server that names it. */
    private static int freePort() throws IOException {
        try (ServerSocket socket = Rig.listen();
                var _ = Rig.connect(socket.getLocalPort())) {
            socket.accept().close();
            return socket.getLocalPort();
        }
    }
}
