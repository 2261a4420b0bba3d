package larkspur.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import larkspur.transport.HttpClient.InDoubt;
import larkspur.transport.HttpClient.NotSent;
import larkspur.transport.HttpClient.Result;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class Http2ClientTest {
    private static final HttpRequest GET = HttpRequest.get("/", Headers.NONE);

    @AutoClose
    private final Rig rig = new Rig();

    @Test
    void sendsHeadersAndBodyBelowTheBasePath() {
        HttpServer server = rig.serve(exchange -> exchange.respond(new HttpResponse(
                201,
                exchange.request().headers().with("target", exchange.request().target()),
                exchange.request().body())));
        HttpClient client = new Http2Client(rig.loop, Rig.url(server).resolve("/base/"));
        HttpRequest request = HttpRequest.post("/a?b", Headers.of("key", "1", "key", "2"), "é".getBytes(UTF_8));

        HttpResponse answer = (HttpResponse) send(client, request).join();

        assertThat(answer.status()).isEqualTo(201);
        assertThat(answer.text()).isEqualTo("é");
        assertThat(answer.headers().get("key")).isEqualTo("1, 2");
        assertThat(answer.headers().get("target")).isEqualTo("/base/a?b");
    }

    @Test
    void keepsManyCallsOpenAndMatchesTheirAnswers() {
        int calls = 75_000;
        List<Exchange> open = new ArrayList<>();
        HttpClient client = client(exchange -> {
            open.add(exchange);
            if (open.size() == calls) {
                open.reversed().forEach(Rig::echo);
            }
        });
        var results = IntStream.range(0, calls)
                .mapToObj(n -> send(client, HttpRequest.post("/", Headers.NONE, ("" + n).getBytes(UTF_8))))
                .toList();
        for (int n = 0; n < calls; n++) {
            assertThat(((HttpResponse) results.get(n).join()).text()).isEqualTo("POST / " + n);
        }
    }

    @Test
    void timeoutsResetTheirStreamsAndSpareTheConnection() {
        AtomicInteger abandoned = new AtomicInteger();
        CompletableFuture<Exchange> patient = new CompletableFuture<>();
        HttpClient client = client(exchange -> {
            patient.complete(exchange);
            exchange.onAbandoned(abandoned::incrementAndGet);
        });
        var survivor = send(client, GET);
        patient.join();

        var results = IntStream.range(0, 2000)
                .mapToObj(_ -> rig.send(client, GET, Duration.ofSeconds(1)))
                .toList();
        long sent = results.stream()
                .filter(result -> result.join() instanceof InDoubt)
                .count();

        assertThat(sent).isGreaterThan(200);
        await().atMost(Rig.PATIENCE).until(() -> abandoned.get() == sent);
        rig.loop.execute(() -> Rig.echo(patient.join()));
        assertThat(survivor.join()).isInstanceOf(HttpResponse.class);
    }

    @Test
    void dropsARequestThatGrewOldBeforeTheFlush() {
        List<String> seen = new CopyOnWriteArrayList<>();
        HttpClient client = client(exchange -> {
            seen.add(exchange.request().path());
            Rig.echo(exchange);
        });
        send(client, GET).join();
        CompletableFuture<Result> old = new CompletableFuture<>();
        rig.loop.execute(() -> {
            client.send(HttpRequest.get("/old", Headers.NONE), Duration.ofMillis(5), old::complete);
            long end = System.nanoTime() + Duration.ofMillis(10).toNanos();
            while (System.nanoTime() < end) {
                LockSupport.parkNanos(end - System.nanoTime());
            }
        });
        assertThat(old.join()).isInstanceOf(NotSent.class);
        send(client, GET).join();
        assertThat(seen).containsExactly("/", "/");
    }

    @Test
    void isCertainWithoutAConnectionAndInDoubtWhenOneBreaks() {
        HttpServer server = rig.serve(Exchange::closeConnection);
        InetSocketAddress address = server.address();
        HttpClient client = new Http2Client(rig.loop, Rig.url(server));
        assertThat(send(client, GET).join()).isInstanceOf(InDoubt.class);

        server.close();
        assertThat(send(client, GET).join()).isInstanceOf(NotSent.class);

        HttpServer.start(rig.loop, address, 1, Rig::echo);
        assertThat(send(client, GET).join()).isInstanceOf(HttpResponse.class);
    }

    @Test
    void closingWhenIdleWaitsForOpenCallsAndThenEndsTheConnection() throws IOException {
        try (ServerSocket listener = Rig.listen()) {
            Http2Client client = new Http2Client(rig.loop, Rig.url(listener.getLocalPort()));
            var open = send(client, GET);
            try (Socket socket = listener.accept()) {
                Frames server = Frames.greet(socket, 100);
                int stream = server.await(Frames.HEADERS);
                rig.loop.execute(client::closeWhenIdle);
                assertThat(rig.loop.call(client::isClosed)).isFalse();
                server.write(Frames.HEADERS, Frames.WHOLE_REQUEST, stream, Frames.STATUS_200);
                server.flush();

                assertThat(open.join()).isInstanceOf(HttpResponse.class);
                assertThatThrownBy(socket.getInputStream()::readAllBytes).isInstanceOf(SocketException.class);
                assertThat(send(client, GET).join()).isEqualTo(new NotSent("the client is closed"));
            }
        }
    }

    @Test
    void aWrittenRequestIsInDoubtWhateverEndsItsStream() throws IOException {
        try (ServerSocket listener = Rig.listen()) {
            HttpClient client = new Http2Client(rig.loop, Rig.url(listener.getLocalPort()));
            var results = IntStream.range(0, 4).mapToObj(_ -> send(client, GET)).toList();
            try (Socket socket = listener.accept()) {
                Frames server = Frames.greet(socket, 100);
                server.write(Frames.RST_STREAM, 0, server.await(Frames.HEADERS), Frames.ints(7));
                server.write(Frames.RST_STREAM, 0, server.await(Frames.HEADERS), Frames.ints(2));
                int last = server.await(Frames.HEADERS);
                server.await(Frames.HEADERS);
                server.write(Frames.GOAWAY, 0, 0, Frames.ints(last, 0));
                server.write(Frames.HEADERS, Frames.WHOLE_REQUEST, last, Frames.STATUS_200);
                server.flush();

                assertThat(results.stream()
                                .map(result -> result.join().getClass().getSimpleName()))
                        .containsExactly("InDoubt", "InDoubt", "HttpResponse", "InDoubt");
                assertAnsweredOnANewConnection(client, listener);
            }
        }
    }

    @Test
    void waitsForRoomUnderTheServersStreamLimit() throws IOException {
        try (ServerSocket listener = Rig.listen()) {
            HttpClient client = new Http2Client(rig.loop, Rig.url(listener.getLocalPort()));
            var first = send(client, GET);
            try (Socket socket = listener.accept()) {
                Frames server = Frames.greet(socket, 1);
                int stream = server.await(Frames.HEADERS);
                var second = send(client, GET);
                assertThat(rig.send(client, GET, Duration.ofMillis(50)).join()).isInstanceOf(NotSent.class);

                server.write(Frames.HEADERS, Frames.WHOLE_REQUEST, stream, Frames.STATUS_200);
                server.write(Frames.HEADERS, Frames.WHOLE_REQUEST, server.await(Frames.HEADERS), Frames.STATUS_200);
                server.flush();
                assertThat(List.of(first.join(), second.join())).hasOnlyElementsOfType(HttpResponse.class);
            }
        }
    }

    @Test
    void replacesASilentConnection() throws IOException {
        try (ServerSocket listener = Rig.listen()) {
            HttpClient client = new Http2Client(
                    rig.loop, Rig.url(listener.getLocalPort()), Trust.SYSTEM, Duration.ofMillis(400), 99);
            var lost = send(client, GET);
            try (Socket socket = listener.accept()) {
                Frames.greet(socket, 100).await(Frames.HEADERS);
                assertThat(lost.join()).isEqualTo(new InDoubt("the server has gone silent"));
                assertAnsweredOnANewConnection(client, listener);
            }
        }
    }

    @Test
    void dropsTheConnectionRatherThanSendATimedOutRequestLate() throws IOException {
        HttpRequest large = HttpRequest.post("/", Headers.NONE, new byte[60_000]);
        try (ServerSocket listener = Rig.listen()) {
            HttpClient client =
                    new Http2Client(rig.loop, Rig.url(listener.getLocalPort()), Trust.SYSTEM, Rig.PATIENCE, 99_999);
            var patient = send(client, GET);
            try (Socket socket = listener.accept()) {
                Frames server = Frames.greet(socket, 10_000);
                server.write(Frames.WINDOW_UPDATE, 0, 0, Frames.ints(1 << 30));
                server.await(Frames.HEADERS);
                var results = IntStream.range(0, 1000)
                        .mapToObj(_ -> rig.send(client, large, Duration.ofSeconds(2)))
                        .toList();

                assertThat(patient.join()).isEqualTo(new InDoubt("the server is not reading"));
                assertThat(results.getFirst().join()).isInstanceOf(InDoubt.class);
                assertThat(results.getLast().join()).isInstanceOf(NotSent.class);
            }
        }
    }

    @Test
    void movesOnWhenStreamIdsRunOut() {
        HttpClient client =
                new Http2Client(rig.loop, Rig.url(rig.serve(Rig::echo)), Trust.SYSTEM, Duration.ofSeconds(1), 21);
        var results = IntStream.range(0, 50).mapToObj(_ -> send(client, GET)).toList();
        assertThat(results.stream().map(CompletableFuture::join)).hasOnlyElementsOfType(HttpResponse.class);
    }

    private void assertAnsweredOnANewConnection(HttpClient client, ServerSocket listener) throws IOException {
        var result = send(client, GET);
        try (Socket socket = listener.accept()) {
            Frames server = Frames.greet(socket, 100);
            server.write(Frames.HEADERS, Frames.WHOLE_REQUEST, server.await(Frames.HEADERS), Frames.STATUS_200);
            server.flush();
            assertThat(result.join()).isInstanceOf(HttpResponse.class);
        }
    }

    private HttpClient client(HttpHandler handler) {
        return new Http2Client(rig.loop, Rig.url(rig.serve(handler)));
    }

    private CompletableFuture<Result> send(HttpClient client, HttpRequest request) {
        return rig.send(client, request, Rig.PATIENCE);
    }
}
