package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import larkspur.platform.PrivateFiles;
import larkspur.transport.Trust;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpSettingsTest {
    private final List<String> bodies = new CopyOnWriteArrayList<>();
    private final List<String> bearers = new CopyOnWriteArrayList<>();
    private HttpServer node;
    private Path dir;
    private Path file;
    private Map<String, String> options;

    @BeforeEach
    void start(@TempDir Path folder, @TempDir Path elsewhere) throws IOException {
        dir = folder;
        file = Files.writeString(elsewhere.resolve("feed.properties"), "linger.ms=1");
        options = Map.of("--feed-properties", file.toString());
        node = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        node.createContext("/", exchange -> {
            try (exchange) {
                bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
                bearers.add(exchange.getRequestHeaders().getFirst("Authorization"));
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write("{}".getBytes(UTF_8));
            }
        });
        node.start();
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @Test
    void theFeedsPropertiesAreSentAgainOnlyOnceTheirFileIsEdited() throws IOException, InterruptedException {
        sendAfter(Map.of());
        UpSettings.noteProperties(dir, options);
        sendAfter(options);
        Files.writeString(file, "linger.ms=2");
        sendAfter(options);

        assertThat(bodies)
                .filteredOn(body -> !body.isEmpty())
                .containsExactly("{\"feed_properties\":\"linger.ms=1\"}", "{\"feed_properties\":\"linger.ms=2\"}");
        assertThat(bearers).containsOnly("Bearer key");
    }

    @Test
    void configProvidersAreSentWithTheClustersSecret() throws IOException, InterruptedException {
        UpSettings.noteProperties(dir, options);
        Files.writeString(file, "config.providers=env");
        sendAfter(options);

        assertThat(bearers).containsOnly("Bearer secret");
    }

    @Test
    void theirDigestDoesNotKeepTheFolderOpenToOtherUsers() throws IOException {
        UpSettings.noteProperties(dir, options);
        Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxr-xr-x"));
        PrivateFiles.restrictContents(dir, UpCommand.OWN_NAMES);

        assertThat(Files.getPosixFilePermissions(dir)).isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }

    private void sendAfter(Map<String, String> before) throws IOException, InterruptedException {
        List<URI> urls =
                List.of(URI.create("http://127.0.0.1:" + node.getAddress().getPort()));
        UpSettings.send(
                dir, before, options, new Api(urls, "key", Trust.SYSTEM), new Api(urls, "secret", Trust.SYSTEM));
    }
}
