package larkspur.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StrangersTest {
    private static final long MILLI = 1_000_000;

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 100})
    void connectionsThatNeverStopSendingGetAboutATenthOfTheTime(int connections) {
        Strangers strangers = new Strangers(0);
        record Turn(long at, boolean rested) {}
        PriorityQueue<Turn> turns = new PriorityQueue<>((one, other) -> Long.compare(one.at, other.at));
        for (int connection = 0; connection < connections; connection++) {
            turns.add(new Turn(0, false));
        }
        long now = 0;
        long busy = 0;
        for (; now < 60_000 * MILLI; busy += 5 * MILLI) {
            Turn turn = turns.remove();
            if (turn.rested) {
                strangers.woke();
            }
            long from = Math.max(now, turn.at);
            now = from + 5 * MILLI;
            Duration rest = strangers.charge(from, now);
            turns.add(new Turn(now + rest.toNanos(), !rest.isZero()));
        }
        assertThat((double) busy / now).isBetween(0.05, 0.13);
    }

    @Test
    void aNewConnectionRestsBeforeItHasTakenMuch() throws IOException {
        try (Rig rig = new Rig()) {
            AtomicReference<Strangers> strangers = new AtomicReference<>();
            AtomicInteger beforeAnyRest = new AtomicInteger();
            AtomicBoolean hasRested = new AtomicBoolean();
            HttpServer server = rig.serve(_ -> {
                beforeAnyRest.addAndGet(hasRested.get() ? 0 : 1);
                rig.loop.execute(
                        () -> hasRested.compareAndSet(false, strangers.get().resting() > 0));
                LockSupport.parkNanos(MILLI);
            });
            strangers.set(rig.loop.call(() -> {
                server.paceStrangers();
                return server.strangers;
            }));
            try (Socket socket = Rig.connect(server.address().getPort())) {
                Frames client = new Frames(socket);
                client.writePreface();
                for (int stream = 1; stream < 1000; stream += 2) {
                    client.write(Frames.HEADERS, Frames.WHOLE_REQUEST, stream, Frames.GET_ROOT);
                }
                client.roundTrip();
            }
            assertThat(beforeAnyRest.get()).isLessThan(100);
        }
    }

    @Test
    void aConnectionRestsAfterEachRequestWithoutAKeyAndNotWithinOneThatHasIt() throws IOException {
        try (Rig rig = new Rig()) {
            AtomicInteger rests = new AtomicInteger();
            HttpServer server = rig.serve(exchange -> {
                if (exchange.request().path().equals("/key")) {
                    exchange.vouch();
                }
                Rig.echo(exchange);
            });
            rig.loop.call(() -> server.strangers = new Strangers(0) {
                @Override
                Duration charge(long from, long until) {
                    rests.incrementAndGet();
                    return Duration.ofMillis(1);
                }
            });
            try (Socket socket = Rig.connect(server.address().getPort())) {
                String keyless = "GET /" + "x".repeat(100) + " HTTP/1.1\r\nHost: a\r\n\r\n";
                String keyed = "POST /key HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: 6000\r\n\r\n"
                        + "x".repeat(6000);
                socket.getOutputStream().write((keyless.repeat(10) + keyed).getBytes(ISO_8859_1));
                assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
                        .contains("POST /key");
            }
            assertThat(rests).hasValue(10);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRequestWithAKeyDoesNotWaitForWhatItsConnectionOwes(boolean http2) throws IOException {
        try (Rig rig = new Rig()) {
            List<String> handled = new CopyOnWriteArrayList<>();
            HttpServer server = serveWithEndlessRests(rig, handled);
            if (http2) {
                HttpClient client = new Http2Client(rig.loop, Rig.url(server));
                rig.send(client, HttpRequest.get("/first", Headers.NONE), Rig.PATIENCE)
                        .join();
                var waiting = rig.send(client, HttpRequest.get("/second", Headers.NONE), Rig.PATIENCE);
                rig.send(client, HttpRequest.get("/key", Headers.of("authorization", "good")), Rig.PATIENCE)
                        .join();
                waiting.join();
                assertThat(handled).containsExactly("/first", "/key", "/second");
            } else {
                try (Socket socket = Rig.connect(server.address().getPort())) {
                    write(socket, "/first", "");
                    write(socket, "/key", "Authorization: good\r\nConnection: close\r\n");
                    assertThatCode(() -> socket.getInputStream().readAllBytes()).doesNotThrowAnyException();
                }
                assertThat(handled).containsExactly("/first", "/key");
            }
        }
    }

    @Test
    void aHealthCheckOnAKeptConnectionDoesNotWaitBehindOtherStrangers() throws IOException {
        try (Rig rig = new Rig()) {
            List<String> handled = new CopyOnWriteArrayList<>();
            HttpServer server = serveWithEndlessRests(rig, handled);
            rig.loop.call(() -> {
                server.reserveFor(Set.of("/health"));
                return server;
            });
            try (Socket socket = Rig.connect(server.address().getPort())) {
                write(socket, "/health", "");
                write(socket, "/health", "Connection: close\r\n");
                socket.getInputStream().readAllBytes();
            }
            assertThat(handled).containsExactly("/health", "/health");
        }
    }

    @Test
    void aRequestWithAKeyAndALargeBodyDoesNotWait() throws IOException {
        try (Rig rig = new Rig()) {
            List<String> handled = new CopyOnWriteArrayList<>();
            HttpServer server = serveWithEndlessRests(rig, handled);
            try (Socket socket = Rig.connect(server.address().getPort())) {
                int length = 60_000;
                write(socket, "/first", "");
                write(socket, "/key", "Authorization: good\r\nConnection: close\r\nContent-Length: " + length + "\r\n");
                socket.getOutputStream().write(new byte[length]);
                assertThatCode(() -> socket.getInputStream().readAllBytes()).doesNotThrowAnyException();
            }
            assertThat(handled).containsExactly("/first", "/key");
        }
    }

    @Test
    void aFalseKeyGetsOneRequestAheadAndNoMore() throws IOException {
        try (Rig rig = new Rig()) {
            List<String> handled = new CopyOnWriteArrayList<>();
            HttpServer server = serveWithEndlessRests(rig, handled);
            try (Socket socket = Rig.connect(server.address().getPort())) {
                String request = "GET /false HTTP/1.1\r\nHost: a\r\nAuthorization: " + "x".repeat(100) + "\r\n\r\n";
                socket.getOutputStream().write(request.repeat(10).getBytes(ISO_8859_1));
                assertThat(socket.getInputStream().read()).isPositive();
                awaitRest(rig, server);
            }
            assertThat(handled).containsExactly("/false", "/false", "/");
        }
    }

    /** Otherwise a proxy would take the connection for free, and put somebody's order on it while it rests. */
    @Test
    void theAnswerToAFalseKeyWaitsUntilTheConnectionIsReadAgain() throws IOException {
        try (Rig rig = new Rig()) {
            List<String> handled = new CopyOnWriteArrayList<>();
            HttpServer server = serveWithEndlessRests(rig, handled);
            try (Socket socket = Rig.connect(server.address().getPort())) {
                writeBehindAnother(socket, "/false", "Authorization: expired\r\n");
                awaitRest(rig, server);
                assertThat(handled).contains("/false");
                assertThat(new String(
                                socket.getInputStream()
                                        .readNBytes(socket.getInputStream().available()),
                                ISO_8859_1))
                        .contains("GET /first")
                        .doesNotContain("GET /false");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "Authorization: expired\r\n"})
    void aServerThatStopsAnswersWhatWaitsForARest(String fields) throws IOException {
        try (Rig rig = new Rig()) {
            HttpServer server = serveWithEndlessRests(rig, new CopyOnWriteArrayList<>());
            try (Socket socket = Rig.connect(server.address().getPort())) {
                writeBehindAnother(socket, "/second", fields);
                awaitRest(rig, server);
                rig.loop.execute(() -> server.drain(() -> {}));
                assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
                        .contains("GET /second");
            }
        }
    }

    private static HttpServer serveWithEndlessRests(Rig rig, List<String> handled) {
        HttpServer server = rig.serve(exchange -> {
            handled.add(exchange.request().path());
            if ("good".equals(exchange.request().headers().get("authorization"))) {
                exchange.vouch();
            }
            Rig.echo(exchange);
        });
        rig.loop.call(() -> server.strangers = new Strangers(0) {
            @Override
            Duration charge(long from, long until) {
                return Duration.ofHours(1);
            }
        });
        return server;
    }

    /** Another connection's round trip leaves time for all that the server would do with what the socket has sent. */
    private static void awaitRest(Rig rig, HttpServer server) {
        rig.send(new Http2Client(rig.loop, Rig.url(server)), HttpRequest.get("/", Headers.NONE), Rig.PATIENCE)
                .join();
    }

    private static void write(Socket socket, String path, String fields) throws IOException {
        socket.getOutputStream().write(head(path, fields).getBytes(ISO_8859_1));
    }

    /** Returns once the answer to the first has begun, so that the server has both. */
    private static void writeBehindAnother(Socket socket, String path, String fields) throws IOException {
        socket.getOutputStream().write((head("/first", "") + head(path, fields)).getBytes(ISO_8859_1));
        assertThat(socket.getInputStream().read()).isPositive();
    }

    /** Longer than one slice of input. */
    private static String head(String path, String fields) {
        return "GET " + path + " HTTP/1.1\r\nHost: " + "x".repeat(100) + "\r\n" + fields + "\r\n";
    }

    /** A timer never runs early, so a slow machine can only lengthen the rest. */
    @Test
    void aCostlyCallerRestsUnlessItHasShownAKey() {
        try (Rig rig = new Rig()) {
            List<Long> handledAt = new ArrayList<>();
            HttpServer server = rig.serve(exchange -> {
                handledAt.add(System.nanoTime());
                if (exchange.request().path().equals("/key")) {
                    exchange.vouch();
                }
                for (long end = System.nanoTime() + 50 * MILLI; System.nanoTime() < end; ) {
                    LockSupport.parkNanos(MILLI);
                }
                Rig.echo(exchange);
            });
            Strangers strangers = rig.loop.call(() -> {
                server.paceStrangers();
                return server.strangers;
            });
            HttpClient client = new Http2Client(rig.loop, Rig.url(server));
            for (String path : List.of("/", "/key", "/", "/")) {
                rig.send(client, HttpRequest.get(path, Headers.NONE), Rig.PATIENCE)
                        .join();
            }

            assertThat(handledAt.get(1) - handledAt.get(0)).isGreaterThan(500 * MILLI);
            assertThat(rig.loop.call(strangers::resting)).isZero();
        }
    }
}
