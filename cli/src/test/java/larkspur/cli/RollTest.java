package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import larkspur.transport.Trust;
import org.junit.jupiter.api.Test;

class RollTest {
    /** As behind a load balancer: commands reach the directory, and reads a node that has missed a resume. */
    @Test
    void aDrainDoesNotEndAtAnOldMapsWordOfAnEarlierOne() throws Exception {
        Queue<String> states = new ConcurrentLinkedQueue<>(List.of("draining", "draining", "drained"));
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            String body = exchange.getRequestMethod().equals("POST")
                    ? "{\"state\": \"" + (states.isEmpty() ? "drained" : states.remove()) + "\"}"
                    : "{\"nodes\": [{\"state\": \"drained\", \"holds\": 0}], \"moves\": {\"version\": 5}}";
            exchange.sendResponseHeaders(200, 0);
            try (exchange) {
                exchange.getResponseBody().write(body.getBytes(UTF_8));
            }
        });
        server.start();
        try {
            URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
            Roll.drain(new Api(List.of(url), "key", Trust.SYSTEM), List.of(0), new PrintWriter(Writer.nullWriter()));
        } finally {
            server.stop(0);
        }

        assertThat(states).isEmpty();
    }
}
