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
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import larkspur.transport.Trust;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpSettingsTest {
    @Test
    void theFeedsPropertiesAreSentAgainOnlyOnceTheirFileIsEdited(@TempDir Path dir)
            throws IOException, InterruptedException {
        List<String> bodies = new CopyOnWriteArrayList<>();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        node.createContext("/", exchange -> {
            try (exchange) {
                bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write("{}".getBytes(UTF_8));
            }
        });
        node.start();
        try {
            Api api = new Api(
                    List.of(URI.create("http://127.0.0.1:" + node.getAddress().getPort())), "key", Trust.SYSTEM);
            Path file = dir.resolve("feed.properties");
            Map<String, String> options = Map.of("--feed-properties", file.toString());
            Files.writeString(file, "linger.ms=1");
            UpSettings.send(dir, Map.of(), options, api);
            UpSettings.noteProperties(dir, options);
            UpSettings.send(dir, options, options, api);
            Files.writeString(file, "linger.ms=2");
            UpSettings.send(dir, options, options, api);
        } finally {
            node.stop(0);
        }

        assertThat(bodies)
                .filteredOn(body -> !body.isEmpty())
                .containsExactly("{\"feed_properties\":\"linger.ms=1\"}", "{\"feed_properties\":\"linger.ms=2\"}");
    }
}
