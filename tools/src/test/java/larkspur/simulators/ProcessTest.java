package larkspur.simulators;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The command as a process of its own, with real sockets and files. */
@Timeout(180)
class ProcessTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @TempDir
    private Path directory;

    private Process process;
    private String url;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
    }

    @AfterEach
    void stop() throws InterruptedException {
        if (process != null) {
            process.destroyForcibly().waitFor();
        }
        client.shutdownNow();
    }

    @Test
    void whatWasAnsweredSurvivesSigkillAndSigterm() throws Exception {
        start();
        send("PUT", "/sim/settings", "{'guard':false}");
        send("PUT", "/sim/stock/A", "{'units':500}");
        send("POST", "/v1/lookup", "{'order':'o1','close':'closed'}");
        send("POST", "/v1/fence", "{'caller':'shop','fence':'a','replaces':[''],'up_to':''}");
        for (int i = 0; i < 300; i++) {
            reserve("k" + i, PATIENCE);
        }
        process.destroyForcibly().waitFor();
        start();
        assertThat(send("GET", "/v1/fences", "")).contains("\"fence\":\"a\",\"highest\":\"a-k99\"");
        assertThat(Rig.json(send("GET", "/v1/calls?caller=shop", "")).get("calls"))
                .hasSize(300);
        assertThat(reserve("k299", PATIENCE).headers().firstValue("idempotent-replayed"))
                .contains("true");
        assertThat(reserve("closed", PATIENCE).body()).contains("blocked");
        process.destroy();
        assertThat(process.waitFor()).isEqualTo(143);
        start();
        assertThat(send("GET", "/sim/stock/A", "")).isEqualTo("{\"units\":200}");
        assertThat(send("GET", "/sim/ledger", "")).hasLineCount(303).isEqualTo(send("GET", "/sim/ledger?order=o1", ""));
    }

    @Test
    void faultsReachTheSocket() throws Exception {
        start();
        send("POST", "/v1/fence", "{'caller':'shop','fence':'a','replaces':[''],'up_to':''}");
        send("PUT", "/sim/faults", "[{'fault':'reset'}]");
        assertThatThrownBy(() -> reserve("a", PATIENCE))
                .isInstanceOf(IOException.class)
                .isNotInstanceOf(HttpTimeoutException.class);
        send("PUT", "/sim/faults", "[{'fault':'late'}]");
        assertThatThrownBy(() -> reserve("a", Duration.ofSeconds(2))).isInstanceOf(HttpTimeoutException.class);
        while (!send("GET", "/sim/ledger", "").contains("\"executed\":true")) {
            Thread.sleep(50);
        }
    }

    @Test
    void saysWhyItCannotStart() throws IOException {
        InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        Path file = Files.createFile(directory.resolve("file"));
        assertThatThrownBy(() -> serve(file, any)).hasMessageContaining("not a folder");
        try (SimulatorServer first = serve(directory.resolve("a"), any)) {
            assertThatThrownBy(() -> serve(directory.resolve("a"), any)).hasMessageContaining("lock");
            assertThatThrownBy(() -> serve(directory.resolve("b"), first.address()))
                    .hasMessageContaining(":" + first.address().getPort());
        }
    }

    private static SimulatorServer serve(Path dataDir, InetSocketAddress address) throws IOException {
        return SimulatorServer.start(
                Provider.PAYMENT,
                Regions.ALONE,
                dataDir,
                address,
                null,
                List.of(),
                InstantSource.system(),
                new SplittableRandom(1));
    }

    private void start() throws IOException {
        process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + directory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        ProcessTest.class.getName(),
                        "warehouse",
                        "--data-dir",
                        directory.resolve("data").toString(),
                        "--port",
                        "0")
                .redirectError(directory.resolve("stderr").toFile())
                .start();
        String greeting = process.inputReader(UTF_8).readLine();
        assertThat(greeting).as(Files.readString(directory.resolve("stderr"))).contains("listens on 127.0.0.1:");
        url = "http://" + greeting.substring(greeting.lastIndexOf(' ') + 1);
    }

    private HttpResponse<String> reserve(String key, Duration timeout) throws IOException, InterruptedException {
        HttpRequest.Builder request =
                request("POST", "/v1/reserve", "{'order':'o1','customer':'c1','lines':[{'sku':'A','quantity':1}]}");
        return client.send(
                request.headers("Idempotency-Key", key, "Caller", "shop", "Position", "a-" + key)
                        .timeout(timeout)
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    private String send(String method, String target, String body) throws IOException, InterruptedException {
        HttpResponse<String> response =
                client.send(request(method, target, body).build(), HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return response.body();
    }

    private HttpRequest.Builder request(String method, String target, String body) {
        return HttpRequest.newBuilder(URI.create(url + target))
                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    }
}
