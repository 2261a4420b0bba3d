package larkspur.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.transport.HttpClient.InDoubt;
import larkspur.transport.HttpClient.Result;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BatchesTest {
    private static final int CALLS = 4;
    private static final Headers SHARED = Headers.of("position", "p1");

    @AutoClose
    private final Rig rig = new Rig();

    /** Of the requests as they came over the wire. */
    private final List<String> paths = new CopyOnWriteArrayList<>();

    @Test
    void eachCallArrivesAsItWouldAloneAndGetsItsOwnAnswer() {
        HttpClient client = client(new Batches(exchange -> {
            Headers seen = exchange.request().headers();
            String text = String.join(
                    "\n",
                    exchange.request().path(),
                    seen.get("content-type"),
                    seen.get("position"),
                    seen.get("idempotency-key"),
                    new String(exchange.request().body(), UTF_8));
            exchange.respond(HttpResponse.of(202, "text/plain", text.getBytes(UTF_8)));
        }));

        List<CompletableFuture<Result>> results = send(client, Rig.PATIENCE, Batch.MOST_CALLS);

        for (int n = 0; n < results.size(); n++) {
            HttpResponse answer = (HttpResponse) results.get(n).join();
            assertThat(answer.status()).isEqualTo(202);
            assertThat(answer.headers().get("date")).isNotNull();
            assertThat(answer.text()).isEqualTo("/v1/book application/json p1 k=%d {\"n\": \"é %d\"}".formatted(n, n));
        }
        assertThat(paths).containsExactly(BatchLines.PATH);
    }

    @Test
    void aCallThatHangsHoldsUpNoOtherAndAloneEndsInDoubt() {
        CompletableFuture<Exchange> hung = new CompletableFuture<>();
        CompletableFuture<Boolean> abandoned = new CompletableFuture<>();
        HttpClient client = client(new Batches(exchange -> {
            if (hung.complete(exchange)) {
                exchange.onAbandoned(() -> abandoned.complete(true));
            } else {
                Rig.echo(exchange);
            }
        }));

        List<CompletableFuture<Result>> results = send(client, Duration.ofSeconds(5), CALLS);

        assertThat(results.subList(1, CALLS)).allMatch(result -> result.join() instanceof HttpResponse);
        assertThat(results.getFirst().join()).isEqualTo(new InDoubt("timed out"));
        assertThat(abandoned.join()).isTrue();
    }

    @Test
    void batchesAreTakenOnlyWhileTheyAreAllowed() {
        HttpClient client = client(new Batches(Rig::echo));
        assertThat(rig.loop.call(client::takesBatches)).isTrue();

        allowBatches(client, false);

        assertThat(rig.loop.call(client::takesBatches)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 404, 413, 500})
    void aBatchThatIsTurnedDownLeavesItsCallsInDoubtAndTheNextGoSingly(int status) {
        HttpClient client = client(
                exchange -> exchange.respond(HttpResponse.of(status, "text/plain", "0 200 {}\n".getBytes(UTF_8))));

        assertThat(send(client, Rig.PATIENCE, CALLS))
                .allMatch(result -> result.join().equals(new InDoubt("its batch was answered " + status)));
        assertThat(rig.loop.call(client::takesBatches)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "0 200 {\"cut\":",
                "1 200 {}\n",
                "4 200 {}\n",
                "0 20 {}\n",
                "0 2000 {}\n",
                "<html>\n",
                "\n0 200 {}\n"
            })
    void noCallGetsAnAnswerFromALineThatIsCutRepeatedOrUnreadable(String rest) {
        HttpClient client = client(exchange -> {
            Exchange.Pieces pieces = exchange.respondInPieces(200, Headers.NONE);
            pieces.write("1 20".getBytes(UTF_8), false);
            pieces.write(("0 {\"a\": 1}\n" + rest).getBytes(UTF_8), true);
        });

        List<CompletableFuture<Result>> results = new ArrayList<>(send(client, Rig.PATIENCE, CALLS));

        assertThat(((HttpResponse) results.remove(1).join()).text()).isEqualTo("{\"a\": 1}");
        assertThat(results).allMatch(result -> result.join() instanceof InDoubt);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "book",
                "book {}",
                "book idempotency-key {}",
                "../sim idempotency-key=k {}",
                "book idempotency-key=k"
            })
    void aBatchWithALineThatIsNoCallRunsNone(String line) {
        List<Exchange> handled = new CopyOnWriteArrayList<>();
        HttpClient client = new Http2Client(rig.loop, Rig.url(rig.serve(new Batches(handled::add))));
        byte[] body = ("book idempotency-key=k {}\n" + line).getBytes(UTF_8);

        HttpResponse answer =
                (HttpResponse) rig.send(client, HttpRequest.post(BatchLines.PATH, Headers.NONE, body), Rig.PATIENCE)
                        .join();

        assertThat(answer.status()).isEqualTo(400);
        assertThat(answer.text()).startsWith("line 1 ");
        assertThat(handled).isEmpty();
    }

    @Test
    void aBatchIsServedOverHttp1() throws IOException {
        String body = "book idempotency-key=a {}\r\nvoid idempotency-key=b {}";
        try (Socket socket =
                Rig.connect(rig.serve(new Batches(Rig::echo)).address().getPort())) {
            socket.getOutputStream()
                    .write("POST /v1/batch HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
                            .formatted(body.length(), body)
                            .getBytes(UTF_8));

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("0 200 POST /v1/book {}\n", "1 200 POST /v1/void {}\n")
                    .endsWith("0\r\n\r\n");
        }
    }

    private HttpClient client(HttpHandler handler) {
        HttpServer server = rig.serve(exchange -> {
            paths.add(exchange.request().path());
            handler.handle(exchange);
        });
        HttpClient client = new BatchingClient(new Http2Client(rig.loop, Rig.url(server)));
        allowBatches(client, true);
        return client;
    }

    private void allowBatches(HttpClient client, boolean allow) {
        rig.loop.call(() -> {
            client.allowBatches(allow);
            return client;
        });
    }

    private List<CompletableFuture<Result>> send(HttpClient client, Duration timeout, int calls) {
        String lines = IntStream.range(0, calls)
                .mapToObj(n -> "book idempotency-key=k=%d {\"n\": \"é %d\"}\n".formatted(n, n))
                .collect(Collectors.joining());
        List<CompletableFuture<Result>> results =
                Stream.generate(CompletableFuture<Result>::new).limit(calls).toList();
        rig.loop.execute(() -> client.send(
                new Batch(
                        SHARED,
                        Collections.nCopies(calls, "/v1/book").toArray(String[]::new),
                        lines.getBytes(UTF_8),
                        rig.loop.nanoTime()),
                timeout,
                (call, result) -> assertThat(results.get(call).complete(result)).isTrue()));
        return results;
    }
}
