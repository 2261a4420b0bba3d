package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import larkspur.archive.StoreProbe;
import larkspur.transport.Trust;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's command behind a proxy that answers for itself. */
class ApiTest {
    private static final int HANG_UP = 0;
    private static final String DOUBT = "may have been carried out";

    private final List<String> keys = new CopyOnWriteArrayList<>();
    private final List<String> tokens = new CopyOnWriteArrayList<>();
    private final HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    private String codeOf503 = "unavailable";
    private Duration delay = Duration.ZERO;

    ApiTest() throws IOException {}

    @AfterEach
    void stopProxy() {
        proxy.stop(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {502, 504})
    void aRequestIsRepeatedWithItsKey(int status) throws InterruptedException {
        assertThat(answering(status, 202).post(Job.CANCELLATIONS, "{}").has("id"))
                .isTrue();
        assertThat(keys).hasSize(2).containsOnly(keys.getFirst());
    }

    @ParameterizedTest
    @ValueSource(ints = {HANG_UP, 500, 503, 504})
    void aFailureAfterATryThatMayHaveArrivedSaysSo(int status) {
        assertThatThrownBy(() -> answering(status, 429).post(Job.CANCELLATIONS, "{}"))
                .hasMessageContaining(DOUBT);
    }

    @Test
    void aKeyWhoseRefusalWasLostComesBackWithTheToken() throws InterruptedException {
        assertThat(answering(504, 409, 202).post(Job.CANCELLATIONS, "{}").has("id"))
                .isTrue();
        assertThat(keys).hasSize(3).containsOnly(keys.getFirst());
        assertThat(tokens).containsExactly("0", "0", "7");
    }

    @Test
    void aRefusalOrADryRunLeavesNoDoubt() {
        Api api = answering(429, 500);

        assertThatThrownBy(() -> api.post(Job.CANCELLATIONS, "{}")).hasMessageNotContaining(DOUBT);
        assertThatThrownBy(() -> api.dryRun(Job.CANCELLATIONS, "{}")).hasMessageNotContaining(DOUBT);
    }

    @Test
    void anUnknownOrderIsAskedForOnceAndLeavesNoDoubt() {
        codeOf503 = "order_unknown";

        assertThatThrownBy(() -> answering(503, 429).post(Job.CANCELLATIONS, "{}"))
                .hasMessageNotContaining(DOUBT);
        assertThat(keys).hasSize(1);
    }

    @Test
    void aChangeOfSettingsOutwaitsTheTrialOfAStore() throws InterruptedException {
        delay = StoreProbe.LONGEST_TRIAL;

        assertThat(answering(202).patch("/v1/settings", "{}").has("id")).isTrue();
    }

    private String bodyOf(int status) {
        return switch (status) {
            case 202 -> "{\"id\": \"cancel_1\"}";
            case 503 -> "{\"code\": \"%s\", \"detail\": \"No decision\"}".formatted(codeOf503);
            default -> "<html>";
        };
    }

    /** With these statuses, one for each try. */
    private Api answering(int... statuses) {
        proxy.createContext("/", exchange -> {
            try (exchange) {
                int status = statuses[keys.size()];
                keys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
                tokens.add(exchange.getRequestHeaders().getFirst("Fencing-Token"));
                exchange.getResponseHeaders().set("Fencing-Token", "7");
                exchange.getRequestBody().readAllBytes();
                Thread.sleep(delay);
                if (status != HANG_UP) {
                    exchange.sendResponseHeaders(status, 0);
                    exchange.getResponseBody().write(bodyOf(status).getBytes(UTF_8));
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
        proxy.start();
        return new Api(
                List.of(URI.create("http://127.0.0.1:" + proxy.getAddress().getPort())), "key", Trust.SYSTEM);
    }
}
