package larkspur.tracing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import larkspur.transport.Trust;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The metric counts a span as sent only if the collector has it. */
class SpanExportTest {
    private static final String SAMPLED = "00-" + "ab".repeat(16) + "-" + "cd".repeat(8) + "-01";

    private final HttpServer collector =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final Tracing tracing = new Tracing(0, Trust.SYSTEM);
    private final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
    private final List<String> headerNames = new CopyOnWriteArrayList<>();

    SpanExportTest() throws IOException {}

    @AfterEach
    void stop() {
        tracing.follow(Collector.NONE);
        collector.stop(0);
    }

    /** Some servers drop the body of a request that offers one. */
    @Test
    void noUpgradeIsOffered() {
        sendOneSpan(new byte[] {'{', '}'});

        assertThat(count("sent")).isEqualTo(1);
        assertThat(headerNames).contains("Content-type").doesNotContain("Upgrade");
    }

    @Test
    void aSpanThatIsRejectedInAPartialSuccessHasFailed() {
        sendOneSpan(new byte[] {0x0a, 2, 0x08, 1});

        assertThat(List.of(count("sent"), count("failed"))).containsExactly(0.0, 1.0);
    }

    private void sendOneSpan(byte[] answer) {
        collector.createContext("/v1/traces", exchange -> {
            try (exchange) {
                headerNames.addAll(exchange.getRequestHeaders().keySet());
                exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(200, answer.length);
                exchange.getResponseBody().write(answer);
            }
        });
        collector.start();
        tracing.report(metrics);
        tracing.follow(
                new Collector("http://127.0.0.1:" + collector.getAddress().getPort(), ""));
        await().atMost(Duration.ofMinutes(1)).until(tracing::isOn);
        tracing.begin("test", true, SAMPLED).end(200, false);
        await().atMost(Duration.ofMinutes(1)).until(() -> count("sent") + count("failed") > 0);
    }

    private double count(String result) {
        return metrics.get("larkspur.spans")
                .tag("result", result)
                .functionCounter()
                .count();
    }
}
