package larkspur.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient.Version;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpServerTest {
    @AutoClose
    private final Rig rig = new Rig();

    @ParameterizedTest
    @EnumSource
    void servesTheJdkClient(Version version) throws Exception {
        URI url = Rig.url(rig.serve(Rig::echo)).resolve("/a%20b?x=1");
        try (var client = jdkClient(version)) {
            // The first request is the one that upgrades, body and all.
            for (String body : new String[] {"first", "x".repeat(Rig.MAX_BODY_BYTES)}) {
                var answer =
                        client.send(to(url).POST(BodyPublishers.ofString(body)).build(), BodyHandlers.ofString());
                assertThat(answer.version()).isEqualTo(version);
                assertThat(answer.body()).isEqualTo("POST /a%20b?x=1 " + body);
            }
            var head = client.send(to(url).HEAD().build(), BodyHandlers.ofString());
            assertThat(head.body()).isEmpty();
            assertThat(head.headers().firstValue("content-length")).hasValue("15");

            var unsized = BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(new byte[] {'z'}));
            var continued =
                    client.send(to(url).expectContinue(true).PUT(unsized).build(), BodyHandlers.ofString());
            assertThat(continued.body()).isEqualTo("PUT /a%20b?x=1 z");
        }
    }

    @ParameterizedTest
    @EnumSource
    void drainsOnceItHasAnsweredWhatItHolds(Version version) throws Exception {
        CompletableFuture<Exchange> held = new CompletableFuture<>();
        HttpServer server = rig.serve(exchange -> {
            if (!exchange.request().path().equals("/slow") || !held.complete(exchange)) {
                Rig.echo(exchange);
            }
        });
        URI url = Rig.url(server);
        CompletableFuture<Boolean> drained = new CompletableFuture<>();
        try (var client = jdkClient(version);
                Socket idle = Rig.connect(url.getPort())) {
            client.send(to(url).build(), BodyHandlers.ofString());
            var slow = client.sendAsync(to(url.resolve("/slow")).build(), BodyHandlers.ofString());
            Exchange exchange = held.get();
            rig.loop.execute(() -> server.drain(() -> drained.complete(true)));

            assertThat(idle.getInputStream().read()).isEqualTo(-1);
            assertThatThrownBy(() -> Rig.connect(url.getPort())).isInstanceOf(IOException.class);
            assertThat(drained).isNotDone();
            rig.loop.execute(() -> Rig.echo(exchange));
            assertThat(slow.get().body()).isEqualTo("GET /slow");
            assertThat(drained).succeedsWithin(Rig.PATIENCE);
        }
    }

    @ParameterizedTest
    @EnumSource
    void refusesALargeBodyAndGoesOn(Version version) throws Exception {
        URI url = Rig.url(rig.serve(Rig::echo));
        byte[] large = new byte[5 << 20];
        try (var client = jdkClient(version)) {
            for (var body : List.of(
                    BodyPublishers.ofByteArray(large),
                    BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(large)))) {
                assertThat(client.send(to(url).build(), BodyHandlers.ofString()).version())
                        .isEqualTo(version);
                var answer = client.send(to(url).POST(body).build(), BodyHandlers.ofString());
                assertThat(answer.statusCode()).isEqualTo(413);
                assertThat(answer.body()).contains("65536 bytes");
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void streamsNoFasterThanTheCallerReads(Version version) throws Exception {
        int chunks = 4096;
        byte[] chunk = new byte[64 << 10];
        AtomicInteger asked = new AtomicInteger();
        URI url = Rig.url(rig.serve(exchange -> exchange.stream(
                200,
                Headers.NONE,
                Stream.generate(() -> chunk)
                        .limit(chunks)
                        .peek(_ -> asked.incrementAndGet())
                        .iterator())));
        try (var client = jdkClient(version);
                InputStream body = client.send(to(url).build(), BodyHandlers.ofInputStream())
                        .body()) {
            await().during(Duration.ofSeconds(1)).atMost(Rig.PATIENCE).until(() -> asked.get() < chunks / 4);
            assertThat(body.transferTo(OutputStream.nullOutputStream())).isEqualTo((long) chunks * chunk.length);
        }
    }

    @ParameterizedTest
    @EnumSource
    void sendsBodiesOfAnySizeFromOneBuffer(Version version) throws Exception {
        byte[] buffer = new byte[250_000];
        URI url = Rig.url(rig.serve(exchange -> {
            String size = exchange.request().query();
            byte[] body = size.repeat(Integer.parseInt(size)).getBytes(ISO_8859_1);
            System.arraycopy(body, 0, buffer, 0, body.length);
            exchange.respond(200, Headers.NONE, buffer, body.length);
            Arrays.fill(buffer, (byte) 0);
        }));
        try (var client = jdkClient(version)) {
            for (int size : new int[] {1, 900, 4096, 7, 8192, 9000, 50_000, 0, 3}) {
                var head = client.send(to(url.resolve("/?" + size)).HEAD().build(), BodyHandlers.ofString());
                var whole = client.send(to(url.resolve("/?" + size)).build(), BodyHandlers.ofString());
                assertThat(head.body()).isEmpty();
                assertThat(whole.body()).isEqualTo(Integer.toString(size).repeat(size));
            }
        }
    }

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        HttpServer server = rig.serve(exchange -> {
            if (exchange.request().path().endsWith("0")) {
                rig.loop.schedule(Duration.ofMillis(2), () -> Rig.echo(exchange));
            } else {
                Rig.echo(exchange);
            }
        });
        var paths = Stream.iterate(1000, n -> n + 1)
                .limit(200)
                .map(n -> "GET /" + n)
                .toList();
        String requests = String.join(" HTTP/1.1\r\nHost: a\r\n\r\n", paths)
                + " HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n";
        assertThat(talk(server, requests)).containsSubsequence(paths);
    }

    @Test
    void refusesWhatIsNotHttp() throws IOException {
        HttpServer server = rig.serve(Rig::echo);
        assertThat(talk(server, "GET /ok HTTP/1.1\r\nHost: a\r\n\r\nhello there\r\n\r\n"))
                .containsSubsequence("200 OK", "400 Bad");
        assertThat(talk(server, "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"))
                .contains("400 Bad");
        assertThat(talk(server, "GET / HTTP/1.1\r\n\r\n")).contains(" 400 ", "one Host");
        assertThat(talk(server, "GET / HTTP/1.1\r\nHost: a\r\nHost: b\r\n\r\n")).contains(" 400 ", "one Host");
        assertThat(talk(server, "GET /old HTTP/1.0\r\n\r\n")).endsWith("GET /old");
        assertThat(talk(server, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: -1\r\n\r\n"))
                .contains("400 Bad");
        assertThat(talk(server, "GET /" + "a".repeat(20_000) + " HTTP/1.1\r\nHost: a\r\n\r\n"))
                .contains(" 414 ");
        assertThat(talk(server, "GET / HTTP/1.1\r\nHost: a\r\nA: " + "a".repeat(20_000) + "\r\n\r\n"))
                .contains(" 431 ");
        assertThat(talk(
                        server,
                        "POST / HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 99999999999\r\n\r\n"))
                .startsWith("HTTP/1.1 413");
    }

    @Test
    void servesOldAndProxiedForms() throws IOException {
        assertThat(talk(rig.serve(Rig::echo), "GET http://shop.test/a?b HTTP/1.0\r\n\r\n"))
                .endsWith("GET /a?b");
    }

    @Test
    void cutsOffSlowAndIdleCallers() throws IOException {
        HttpServer server = new HttpServer(rig.loop, Rig.ANY_PORT, null, 100, Rig::echo, Duration.ofMillis(10));
        assertThat(talk(server, "GET / HTTP/1.1\r\nHost:")).contains(" 408 ");
        assertThat(talk(server, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 5\r\n\r\nab"))
                .contains(" 408 ");
        assertThat(talk(server, "")).isEmpty();
        assertThat(talk(server, "GET /then-idle HTTP/1.1\r\nHost: a\r\n\r\n")).endsWith("GET /then-idle");
    }

    @Test
    void smallAnswersKeepWithinTheConnectionsWindow() throws IOException {
        HttpServer server = rig.serve(exchange -> exchange.respond(HttpResponse.of(200, "text/plain", new byte[1000])));
        try (Socket socket = Rig.connect(server.address().getPort())) {
            Frames frames = new Frames(socket);
            frames.writePreface();
            for (int i = 0; i < 100; i++) {
                frames.write(Frames.HEADERS, Frames.WHOLE_REQUEST, 2 * i + 1, Frames.GET_ROOT);
            }
            // The second answer comes after whatever shared a flush with the first.
            for (int i = 0; i < 2; i++) {
                frames.write(Frames.PING, 0, 0, Frames.ints(0, i));
                frames.await(Frames.PING);
            }
            assertThat(frames.dataBytes).isEqualTo(65_535);

            frames.write(Frames.WINDOW_UPDATE, 0, 0, Frames.ints(100_000));
            while (frames.dataBytes < 100_000) {
                frames.await(Frames.DATA);
            }
            assertThat(frames.dataBytes).isEqualTo(100_000);
        }
    }

    @Test
    void sendsAHeadThatNeedsSeveralFrames() throws Exception {
        String value = "~".repeat(20_000);
        HttpServer server = rig.serve(exchange ->
                exchange.respond(HttpResponse.of(200, "text/plain", new byte[1]).with("long", value)));
        try (var client = jdkClient(Version.HTTP_2)) {
            var answer = client.send(to(Rig.url(server)).build(), BodyHandlers.ofString());
            assertThat(answer.version()).isEqualTo(Version.HTTP_2);
            assertThat(answer.headers().firstValue("long")).hasValue(value);
        }
    }

    @Test
    void cutsOffAStreamThatNeverEndsAndACallerWhoNeverReads() throws IOException {
        CompletableFuture<Void> abandoned = new CompletableFuture<>();
        HttpHandler endless = exchange -> {
            exchange.onAbandoned(() -> abandoned.complete(null));
            exchange.stream(
                    200, Headers.NONE, Stream.generate(() -> new byte[1024]).iterator());
        };
        HttpServer server = new HttpServer(rig.loop, Rig.ANY_PORT, null, 100, endless, Duration.ofMillis(20));
        try (Socket socket = Rig.connect(server.address().getPort())) {
            Frames frames = new Frames(socket);
            frames.writePreface();
            frames.write(Frames.HEADERS, Frames.HEAD_ONLY, 1, Frames.GET_ROOT);
            assertThat(frames.await(Frames.HEADERS)).isOne();
            assertThat(frames.await(Frames.RST_STREAM)).isOne();
            assertThat(abandoned).isNotDone();

            frames.write(Frames.HEADERS, Frames.WHOLE_REQUEST, 3, Frames.GET_ROOT);
            frames.flush();
            assertThat(abandoned).succeedsWithin(Rig.PATIENCE);
        }
    }

    @Test
    void closesACallerWhoseAnswersPileUp() throws Exception {
        HttpResponse large = HttpResponse.of(200, "text/plain", new byte[1 << 20]);
        CompletableFuture<Void> closed = new CompletableFuture<>();
        HttpServer server = rig.serve(exchange -> {
            if (exchange.request().path().equals("/")) {
                exchange.respond(large);
            } else {
                exchange.onAbandoned(() -> closed.complete(null));
            }
        });
        try (Socket socket = Rig.connect(server.address().getPort())) {
            Frames frames = new Frames(socket);
            frames.writePreface();
            frames.write(Frames.HEADERS, Frames.WHOLE_REQUEST, 1, Frames.GET_INDEX);
            for (int stream = 3; stream < 600; stream += 2) {
                frames.write(Frames.HEADERS, Frames.WHOLE_REQUEST, stream, Frames.GET_ROOT);
            }
            frames.flush();
            assertThat(closed).succeedsWithin(Duration.ofSeconds(Caller.STALLED_SECONDS - 10));
        }
        assertThat(talk(server, "HEAD / HTTP/1.0\r\n\r\n")).contains("200 OK");
    }

    @Test
    void aCallerWhoTakesItsAnswersOutlastsManyWhoEachHoardLess() throws Exception {
        HttpResponse hoarded = HttpResponse.of(200, "text/plain", new byte[1 << 20]);
        HttpResponse large = HttpResponse.of(200, "text/plain", new byte[24 << 20]);
        Semaphore answered = new Semaphore(0);
        HttpHandler handler = exchange -> {
            exchange.respond(exchange.request().path().equals("/") ? hoarded : large);
            answered.release();
        };
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        HttpServer server = new HttpServer(rig.loop, address, null, 1, handler, Duration.ofHours(1));
        List<Socket> hoarders = new ArrayList<>();
        try (var client = jdkClient(Version.HTTP_2)) {
            var request = to(Rig.url(server).resolve("/large")).build();
            for (int taken = 0; taken < 3; taken++) {
                client.send(request, BodyHandlers.discarding());
            }
            while (hoarders.size() < 120) {
                hoarders.add(Rig.connect(server.address().getPort()));
                Frames frames = new Frames(hoarders.getLast());
                frames.writePreface();
                frames.write(Frames.HEADERS, Frames.WHOLE_REQUEST, 1, Frames.GET_ROOT);
                frames.flush();
            }
            answered.acquire(3 + hoarders.size());

            assertThat(client.send(request, BodyHandlers.ofByteArray()).body()).hasSameSizeAs(large.body());
        } finally {
            for (Socket hoarder : hoarders) {
                hoarder.close();
            }
        }
    }

    @Test
    void aCallerThatHoldsLittleOutlastsOneThatTakesMuchAndHoldsMore() throws Exception {
        HttpResponse large = HttpResponse.of(200, "text/plain", new byte[1 << 20]);
        BlockingQueue<Exchange> held = new LinkedBlockingQueue<>();
        HttpServer server = new HttpServer(
                rig.loop,
                Rig.ANY_PORT,
                null,
                10,
                exchange -> {
                    switch (exchange.request().path()) {
                        case "/taken" -> exchange.respond(large);
                        case "/held" -> held.add(exchange);
                        default -> Rig.echo(exchange);
                    }
                },
                Duration.ofHours(1));
        try (Http2Client busy = new Http2Client(rig.loop, Rig.url(server));
                Socket modest = Rig.connect(server.address().getPort())) {
            for (int taken = 0; taken < 150; taken++) {
                rig.send(busy, HttpRequest.get("/taken", Headers.NONE), Rig.PATIENCE)
                        .join();
            }
            modest.getOutputStream()
                    .write(
                            "POST / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n"
                                    .getBytes(ISO_8859_1));
            assertThat(modest.getInputStream().read()).isEqualTo('H');
            List<Exchange> pile = new ArrayList<>();
            var results = Stream.generate(() -> rig.send(busy, HttpRequest.get("/held", Headers.NONE), Rig.PATIENCE))
                    .limit(140)
                    .toList();
            while (pile.size() < results.size()) {
                pile.add(held.take());
            }

            rig.loop.call(() -> {
                pile.forEach(exchange -> exchange.respond(large));
                return null;
            });

            modest.getOutputStream().write("ok".getBytes(ISO_8859_1));
            assertThat(modest.getInputStream()).asString(ISO_8859_1).endsWith("POST / ok");
        }
    }

    @Test
    void tellsTheHandlerWhenAnHttp1CallerLeaves() throws IOException {
        CompletableFuture<Void> abandoned = new CompletableFuture<>();
        HttpServer server = rig.serve(exchange -> exchange.onAbandoned(() -> {
            Rig.echo(exchange);
            abandoned.complete(null);
        }));
        try (Socket socket = Rig.connect(server.address().getPort())) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(ISO_8859_1));
        }
        assertThat(abandoned).succeedsWithin(Rig.PATIENCE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersACallerThatHasClosedItsSideAndBeginsNoFurtherWrite(boolean paced) throws IOException {
        HttpServer server = rig.serve(exchange -> exchange.onAbandoned(() -> Rig.echo(exchange)));
        if (paced) {
            rig.loop.call(() -> {
                server.paceStrangers();
                return server;
            });
        }
        try (Socket socket = Rig.connect(server.address().getPort())) {
            String requests =
                    "POST /a HTTP/1.1\r\nHost: a\r\n\r\nGET /b HTTP/1.1\r\nHost: a\r\n\r\nPOST /c HTTP/1.1\r\nHost: a\r\n\r\n";
            socket.getOutputStream().write(requests.getBytes(ISO_8859_1));
            socket.shutdownOutput();

            assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
                    .containsSubsequence("200 OK", "POST /a", "200 OK")
                    .endsWith("GET /b");
        }
    }

    @Test
    void aServerThatStopsAnswersTheConnectionsThatItHadNotYetAccepted() throws IOException {
        HttpServer server = rig.serve(Rig::echo);
        try (Socket queued = rig.loop.call(() -> {
            Socket socket = ask(server, "/queued");
            server.drain(() -> {});
            return socket;
        })) {
            assertThat(queued.getInputStream()).asString(ISO_8859_1).endsWith("GET /queued");
        }
    }

    @Test
    void aServerThatIsFullOfBusyCallersAnswersAtItsReservedPathsAndRefusesTheOthers() throws Exception {
        BlockingQueue<Exchange> held = new LinkedBlockingQueue<>();
        HttpServer server = rig.serve(exchange -> {
            if (exchange.request().path().equals("/wait")) {
                held.add(exchange);
            } else {
                Rig.echo(exchange);
            }
        });
        rig.loop.call(() -> {
            server.reserveFor(Set.of("/health"));
            server.maxConnections = 1;
            return server;
        });
        try (Socket busy = ask(server, "/wait")) {
            Exchange waiting = held.take();
            try (Socket silent = Rig.connect(server.address().getPort());
                    Socket check = ask(server, "/health")) {
                assertThat(check.getInputStream()).asString(ISO_8859_1).endsWith("GET /health");
                assertThat(silent.getInputStream().read()).isEqualTo(-1);
            }
            try (Socket other = ask(server, "/other")) {
                assertThat(other.getInputStream()).asString(ISO_8859_1).startsWith("HTTP/1.1 503");
            }

            rig.loop.execute(() -> Rig.echo(waiting));
            assertThat(busy.getInputStream()).asString(ISO_8859_1).endsWith("GET /wait");
        }
    }

    private static Socket ask(HttpServer server, String path) {
        try {
            Socket socket = Rig.connect(server.address().getPort());
            socket.getOutputStream()
                    .write(("GET " + path + " HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n").getBytes(ISO_8859_1));
            return socket;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void namesAPortThatIsTaken() {
        HttpServer first = rig.serve(Rig::echo);
        assertThatThrownBy(() -> HttpServer.start(rig.loop, first.address(), 1, Rig::echo))
                .hasMessageContaining("Can't listen on " + Sockets.name(first.address()));
    }

    private static java.net.http.HttpRequest.Builder to(URI url) {
        return java.net.http.HttpRequest.newBuilder(url);
    }

    private static java.net.http.HttpClient jdkClient(Version version) {
        return java.net.http.HttpClient.newBuilder().version(version).build();
    }

    /** Sends the text, and reads until the server closes. */
    private static String talk(HttpServer server, String text) throws IOException {
        try (Socket socket = Rig.connect(server.address().getPort())) {
            socket.getOutputStream().write(text.getBytes(ISO_8859_1));
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        }
    }
}
