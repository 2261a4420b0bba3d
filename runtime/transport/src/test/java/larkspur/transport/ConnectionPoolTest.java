package larkspur.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import larkspur.transport.HttpClient.InDoubt;
import larkspur.transport.HttpClient.NotSent;
import larkspur.transport.HttpClient.Result;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client against servers as providers deploy them: behind names and proxies, on HTTP/1.1, and answering too much. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConnectionPoolTest {
    private static final HttpRequest POST = HttpRequest.post("/pay", Headers.NONE, new byte[0]);
    private static final ClientLimits SMALL = new ClientLimits(2, 100_000, 10_000, 40_000, 3);
    private static final String OK = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";
    private static final Duration BRIEFLY = Duration.ofMillis(300);

    @AutoClose
    private final Rig rig = new Rig();

    @AutoClose
    private final ServerSocket listener = Rig.listen();

    private final AtomicReference<List<InetAddress>> dns = new AtomicReference<>(List.of(ip(1)));

    ConnectionPoolTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(ints = {200, 503})
    void followsANameThatMoves(int oldStatus) throws IOException {
        int port = serve(1, 0, oldStatus);
        serve(2, port, 201);
        HttpClient client = client(port);
        assertThat(status(send(client))).isEqualTo(oldStatus);

        dns.set(List.of(ip(2)));
        await().atMost(Rig.PATIENCE).until(() -> status(send(client)) == 201);
    }

    @Test
    void passesOverAddressesThatAreDownOrUnavailable() throws IOException {
        int port = serve(2, 0, 503);
        serve(3, port, 200);
        dns.set(List.of(ip(4), ip(2), ip(3)));
        HttpClient client = client(port);
        assertThat(List.of(status(send(client)), status(send(client)))).containsExactly(503, 200);
    }

    @Test
    void prefersAnAddressThatRefusedOneCallToOneThatTakesNoConnection() throws IOException {
        dns.set(List.of(ip(4), ip(1)));
        HttpClient client = client(listener.getLocalPort());
        for (int call = 0; call < 4; call++) {
            var result = send(client);
            if (call == 0) {
                showHttp1();
            }
            try (Socket socket = listener.accept()) {
                readHead(socket);
                write(socket, "HTTP/1.1 503 No\r\nConnection: close\r\nContent-Length: 0\r\n\r\n");
                assertThat(status(result)).isEqualTo(503);
            }
        }
        assertThat(rig.loop.call(client::concurrency)).isEqualTo(SMALL.connections());
    }

    @Test
    void opensMoreConnectionsWhenStreamsRunOutUpToItsLimit() throws IOException {
        HttpClient client = client(listener.getLocalPort());
        var hanging = send(client);
        try (Socket first = listener.accept()) {
            Frames.greet(first, 1).await(Frames.HEADERS);
            var other = send(client);
            try (Socket second = listener.accept()) {
                Frames server = Frames.greet(second, 1);
                int stream = server.await(Frames.HEADERS);
                assertThat(rig.send(client, POST, BRIEFLY).join()).isInstanceOf(NotSent.class);
                listener.setSoTimeout(1);
                assertThat(catchIOException(listener::accept)).isNotNull();
                answer(server, stream);
                assertThat(status(other)).isEqualTo(200);
                assertThat(hanging).isNotDone();
            }
        }
    }

    @Test
    void keepsCallsApartForAServerThatDropsTheConnectionOverSomeOfThem() {
        List<Exchange> held = new ArrayList<>();
        HttpServer server = rig.serve(exchange -> {
            held.add(exchange);
            if (held.size() == 2) {
                held.stream()
                        .filter(each -> each.request().path().equals("/bad"))
                        .forEach(Exchange::closeConnection);
                held.forEach(Rig::echo);
                held.clear();
            }
        });
        HttpClient client = new Http2Client(rig.loop, Rig.url(server), Trust.SYSTEM, Duration.ofMinutes(10), 99);
        List<Result> ofTheGood = new ArrayList<>();
        for (int round = 0; round < 2; round++) {
            var good = send(client);
            rig.send(client, HttpRequest.get("/bad", Headers.NONE), Rig.PATIENCE)
                    .join();
            ofTheGood.add(good.join());
        }
        assertThat(ofTheGood).hasExactlyElementsOfTypes(HttpClient.InDoubt.class, HttpResponse.class);
    }

    @Test
    void stopsAtAServersLimitOnRequestsOnceItHasSeenIt() throws IOException {
        HttpClient client = client(listener.getLocalPort());
        for (int connection = 0; connection < 2; connection++) {
            var results = IntStream.range(0, 100 + connection)
                    .mapToObj(_ -> send(client))
                    .toList();
            try (Socket socket = listener.accept()) {
                Frames server = Frames.greet(socket, 1000);
                for (int i = 1; i < 100; i++) {
                    answer(server, server.await(Frames.HEADERS));
                }
                int last = server.await(Frames.HEADERS);
                server.write(Frames.GOAWAY, 0, 0, Frames.ints(last, 0));
                answer(server, last);
                assertThat(status(results.get(99))).isEqualTo(200);
                assertThat(results.subList(100, results.size())).noneMatch(CompletableFuture::isDone);
            }
        }
    }

    @Test
    void resetsNoMoreStreamsOnAConnectionThanItsLimit() throws IOException {
        HttpClient client = client(listener.getLocalPort());
        var patient = send(client);
        try (Socket socket = listener.accept()) {
            Frames server = Frames.greet(socket, 100);
            int stream = server.await(Frames.HEADERS);
            var late = rig.loop.call(() -> IntStream.range(0, 10)
                    .mapToObj(_ -> rig.send(client, POST, Duration.ofSeconds(1)))
                    .toList());
            assertThat(late.stream().map(CompletableFuture::join)).containsOnly(new InDoubt("timed out"));
            server.roundTrip();
            assertThat(server.count(Frames.RST_STREAM)).isEqualTo(SMALL.resets());
            answer(server, stream);
            assertThat(status(patient)).isEqualTo(200);
        }
    }

    @Test
    void poolsHttp1ConnectionsAndNeverRepeatsARequest() throws IOException {
        HttpClient client = client(listener.getLocalPort());
        var hanging = send(client);
        showHttp1();
        try (Socket first = listener.accept()) {
            assertThat(readHead(first)).startsWith("POST /pay HTTP/1.1");
            var other = send(client);
            CompletableFuture<Result> crossing;
            try (Socket second = listener.accept()) {
                crossing = send(client);
                readHead(second);
                write(second, "HTTP/1.1 100 Continue\r\n\r\n" + OK);
                assertThat(((HttpResponse) other.join()).text()).isEqualTo("ok");
                assertThat(readHead(second)).startsWith("POST /pay");
            }
            assertThat(crossing.join()).isInstanceOf(InDoubt.class);
            write(first, OK);
            assertThat(status(hanging)).isEqualTo(200);
            // The client closes an idle connection with a reset.
            assertThat(catchIOException(first.getInputStream()::read)).isNotNull();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"Content-Length: 9\r\n\r\nshort", "Content-Length: x\r\n\r\n"})
    void aBrokenHttp1AnswerIsInDoubt(String rest) throws IOException {
        var result = send(client(listener.getLocalPort()));
        showHttp1();
        try (Socket socket = listener.accept()) {
            readHead(socket);
            write(socket, "HTTP/1.1 200 OK\r\n" + rest);
        }
        assertThat(result.join()).isInstanceOf(InDoubt.class);
    }

    @Test
    void aServerThatOnlyHangsUpIsSentNoCall() throws IOException {
        var result = send(client(listener.getLocalPort()));
        for (String harmless : List.of("PRI * ", "OPTIONS / ")) {
            try (Socket socket = listener.accept()) {
                assertThat(readHead(socket)).startsWith(harmless);
            }
        }
        assertThat(result.join()).isInstanceOf(NotSent.class).asString().contains("no HTTP from");
    }

    @Test
    void boundsEachAnswerAndAllTogetherButReadsOrdinaryOnes() throws IOException {
        HttpClient client = client(listener.getLocalPort());
        var results = IntStream.range(0, 5).mapToObj(_ -> send(client)).toList();
        try (Socket socket = listener.accept()) {
            Frames server = Frames.greet(socket, 100);
            for (int bytes : List.of(10_001, 9000, 9000, 9000)) {
                int stream = server.await(Frames.HEADERS);
                server.write(Frames.HEADERS, Frames.HEAD_ONLY, stream, Frames.STATUS_200);
                server.write(Frames.DATA, 0, stream, new byte[bytes]);
            }
            answer(server, server.await(Frames.HEADERS));
            assertThat(results.get(0).join()).isEqualTo(new InDoubt("the answer is larger than 10000 bytes"));
            assertThat(results.get(3).join())
                    .isEqualTo(new InDoubt("the answers being read are larger than 20000 bytes together"));
            assertThat(status(results.get(4))).isEqualTo(200);
        }
    }

    @Test
    void boundsWaitingRequestsInBytes() {
        HttpClient client = client(listener.getLocalPort());
        HttpRequest large = HttpRequest.post("/", Headers.NONE, new byte[60_000]);
        var waiting = rig.send(client, large, Rig.PATIENCE);
        assertThat(rig.send(client, large, Rig.PATIENCE).join())
                .isEqualTo(new NotSent("the requests waiting to be sent would exceed 100000 bytes"));
        assertThat(waiting).isNotDone();
    }

    private void showHttp1() throws IOException {
        for (String harmless : List.of("PRI * ", "OPTIONS / ")) {
            try (Socket socket = listener.accept()) {
                assertThat(readHead(socket)).startsWith(harmless);
                write(socket, "HTTP/1.1 405 No\r\nContent-Length: 0\r\n\r\n");
            }
        }
    }

    private static String readHead(Socket socket) throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            int next = socket.getInputStream().read();
            assertThat(next).isNotNegative();
            head.append((char) next);
        }
        return head.toString();
    }

    private static void write(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(US_ASCII));
    }

    private static void answer(Frames server, int stream) throws IOException {
        server.write(Frames.HEADERS, Frames.WHOLE_REQUEST, stream, Frames.STATUS_200);
        server.flush();
    }

    private static InetAddress ip(int last) throws UnknownHostException {
        return InetAddress.getByName("127.0.0." + last);
    }

    private int serve(int ip, int port, int status) throws IOException {
        HttpHandler handler = exchange -> exchange.respond(HttpResponse.of(status, "text/plain", new byte[0]));
        return HttpServer.start(rig.loop, new InetSocketAddress(ip(ip), port), 1, handler)
                .address()
                .getPort();
    }

    private HttpClient client(int port) {
        return new Http2Client(
                rig.loop,
                URI.create("http://provider.test:" + port),
                Trust.SYSTEM,
                SMALL,
                _ -> dns.get().toArray(InetAddress[]::new),
                Duration.ofSeconds(1),
                99_999);
    }

    private CompletableFuture<Result> send(HttpClient client) {
        return rig.send(client, POST, Rig.PATIENCE);
    }

    private static int status(CompletableFuture<Result> result) {
        return ((HttpResponse) result.join()).status();
    }
}
