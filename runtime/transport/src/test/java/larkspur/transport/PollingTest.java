package larkspur.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A loop whose ticks are long enough for it to poll, at both ends of a connection. */
class PollingTest {
    @Test
    void everyCallIsAnsweredAsTheConnectionGoesFromBusyToQuietAndBack() throws Exception {
        try (NettyLoop loop = new NettyLoop("polling", _ -> Duration.ofMillis(12), true, bug -> {
                    throw new AssertionError(bug);
                });
                HttpServer server = HttpServer.start(
                        loop, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1 << 20, Rig::echo);
                Http2Client client = new Http2Client(
                        loop, URI.create("http://localhost:" + server.address().getPort()))) {
            for (int burst = 0; burst < 3; burst++) {
                var answers = IntStream.range(0, 3000)
                        .mapToObj(number -> {
                            var answer = new CompletableFuture<HttpClient.Result>();
                            loop.execute(() -> client.send(
                                    HttpRequest.get("/" + number, Headers.NONE),
                                    Duration.ofMinutes(1),
                                    answer::complete));
                            return answer;
                        })
                        .toList();
                for (int number = 0; number < answers.size(); number++) {
                    assertThat(((HttpResponse) answers.get(number).get()).text())
                            .isEqualTo("GET /" + number);
                }
                assertThat(loop.call(loop::pollingPeriodNanos)).isPositive();
                Thread.sleep(100);
            }
        }
    }
}
