package larkspur.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import larkspur.transport.Trust;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Answers that Amazon documents, and that the store in {@link ObjectStoreTest} doesn't give. */
class S3ObjectStoreTest {
    private static final byte[] FILE = "abc".getBytes(UTF_8);

    private record Refusal(int status, String code) {}

    private final Queue<Refusal> refusals = new ConcurrentLinkedQueue<>();
    private final List<Headers> requests = new CopyOnWriteArrayList<>();
    private final HttpServer store;
    private final ObjectStore objectStore;

    S3ObjectStoreTest() throws IOException {
        store = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::answer);
        store.start();
        URI endpoint = URI.create("http://127.0.0.1:" + store.getAddress().getPort());
        objectStore = new S3ObjectStore(
                URI.create("s3://orders/shop"), endpoint, "us-east-1", "access", "secret", Trust.SYSTEM);
    }

    @AfterEach
    void stop() {
        store.stop(0);
    }

    @Test
    void aWriteHasTheDigestThatObjectLockNeedsAndIsRepeatedAfterAnInternalError() throws IOException {
        refusals.add(new Refusal(500, "InternalError"));

        objectStore.put("a/file", FILE);

        assertThat(requests)
                .extracting(headers -> headers.getFirst("Content-MD5"))
                .containsExactly("kAFQmDzST7DWlj99KOF/cg==", "kAFQmDzST7DWlj99KOF/cg==");
    }

    @Test
    void aDeletionHasTheDigestThatOlderStoresNeed() throws IOException {
        objectStore.delete(List.of("a/file"));

        assertThat(requests).singleElement().matches(headers -> headers.containsKey("Content-MD5"));
    }

    @ParameterizedTest
    @CsvSource({
        "400,MissingContentMD5",
        "403,AccessDenied",
        "403,InvalidObjectState",
        "404,NoSuchBucket",
        "301,PermanentRedirect",
        "400,AuthorizationHeaderMalformed"
    })
    void aRefusalNamesTheFileAndTheCauseAndIsNotTakenForALostFile(int status, String code) {
        refusals.addAll(List.of(new Refusal(status, code), new Refusal(status, code)));

        assertThatThrownBy(() -> objectStore.read("a/file", 0, 1))
                .isNotInstanceOf(NoSuchFileException.class)
                .hasMessageContainingAll("reading s3://orders/shop/a/file", code)
                .hasMessageNotContaining("AKIA123")
                .hasNoCause();
        assertThatThrownBy(() -> objectStore.put("a/file", FILE))
                .hasMessageContainingAll("writing s3://orders/shop/a/file", code);
    }

    @Test
    void aFileThatWasCutShortIsReportedAsDamaged() {
        refusals.add(new Refusal(416, "InvalidRange"));

        assertThatThrownBy(() -> Blocks.decode("a/file", objectStore.read("a/file", 100, 10)))
                .hasMessageContaining("a/file is damaged");
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            requests.add(exchange.getRequestHeaders());
            Refusal refusal = refusals.poll();
            if (refusal == null) {
                exchange.sendResponseHeaders(200, -1);
                return;
            }
            byte[] body = "<Error><Code>%1$s</Code><Message>Signed with AKIA123</Message></Error>"
                    .formatted(refusal.code())
                    .getBytes(UTF_8);
            exchange.sendResponseHeaders(refusal.status(), body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
