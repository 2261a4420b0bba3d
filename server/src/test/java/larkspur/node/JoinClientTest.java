package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import larkspur.transport.Trust;
import org.junit.jupiter.api.Test;

class JoinClientTest {
    @Test
    void anEnquiryWaitsForAnAnswerThatTakesSeconds() throws IOException, InterruptedException {
        HttpServer member = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        member.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                Thread.sleep(Duration.ofMillis(2100));
                exchange.sendResponseHeaders(409, -1);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
        member.start();
        try {
            URI url = URI.create("http://127.0.0.1:" + member.getAddress().getPort());

            var answer = new JoinClient("secret", Trust.SYSTEM)
                    .ask(url, JoinClient.enquiry().build());

            assertThat(answer.statusCode()).isEqualTo(409);
        } finally {
            member.stop(0);
        }
    }
}
