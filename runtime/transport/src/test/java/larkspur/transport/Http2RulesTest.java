package larkspur.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.EOFException;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import larkspur.transport.HttpClient.InDoubt;
import larkspur.transport.HttpClient.Result;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What RFC 9113 asks of a client and a server, where Netty leaves it to them. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class Http2RulesTest {
    private static final HttpRequest GET = HttpRequest.get("/", Headers.NONE);

    @AutoClose
    private final Rig rig = new Rig();

    /** Sections 5.1 and 5.4.2. Servers close a connection that resets too often. */
    @Test
    void aClientDiscardsALateAnswerWithoutResettingAgain() throws IOException {
        try (ServerSocket listener = Rig.listen()) {
            HttpClient client = client(listener);
            var first = send(client, GET);
            try (Socket socket = listener.accept()) {
                Frames server = Frames.greet(socket, 100);
                answer(server, server.await(Frames.HEADERS), first);

                var late = rig.send(client, GET, Duration.ofSeconds(1));
                int stream = server.await(Frames.RST_STREAM);
                server.write(Frames.HEADERS, Frames.HEAD_ONLY, stream, Frames.STATUS_200);
                server.write(Frames.DATA, Frames.LAST, stream, new byte[10]);
                server.roundTrip();

                assertThat(late.join()).isInstanceOf(InDoubt.class);
                assertThat(server.count(Frames.RST_STREAM)).isOne();
            }
        }
    }

    /** RFC 7541, section 4.2. The head begins with 0x20 for a size of 0, and 0x3f 0x45 for one of 100. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void ofSeveralTableSizesTheSmallestAndTheLastAreAnnounced(boolean inOneFrame) throws IOException {
        try (Socket socket = Rig.connect(rig.serve(Rig::echo).address().getPort())) {
            Frames client = new Frames(socket);
            client.writePreface();
            ByteBuffer entries = ByteBuffer.allocate(inOneFrame ? 4 * 6 : 6);
            for (int size : new int[] {200, 0, 300, 100}) {
                entries.putShort((short) Frames.HEADER_TABLE_SIZE).putInt(size);
                if (!entries.hasRemaining()) {
                    client.write(Frames.SETTINGS, 0, 0, entries.clear().array());
                }
            }
            client.write(Frames.HEADERS, Frames.WHOLE_REQUEST, 1, Frames.GET_ROOT);
            client.await(Frames.HEADERS);

            assertThat(client.payload).startsWith(0x20, 0x3f, 0x45, Frames.STATUS_200[0]);
        }
    }

    /** The request is then served over HTTP/1.1. These give a table size of 0, and the second then one of 4,096. */
    @Test
    void anUpgradeThatGivesASettingTwiceIsNotTakenUp() {
        assertThat(UpgradeSettings.of(new DefaultHttpHeaders().add("http2-settings", "AAEAAAAA")))
                .isNotNull();
        assertThat(UpgradeSettings.of(new DefaultHttpHeaders().add("http2-settings", "AAEAAAAAAAEAABAA")))
                .isNull();
    }

    /** Section 6.9.1: a server with the widest window may still give back the bytes that it has read. */
    @Test
    void aBodyCountsAgainstItsStreamsWindow() throws IOException {
        try (ServerSocket listener = Rig.listen()) {
            var result = send(client(listener), HttpRequest.post("/", Headers.NONE, new byte[100]));
            try (Socket socket = listener.accept()) {
                Frames server = Frames.greet(socket, Frames.INITIAL_WINDOW_SIZE, Integer.MAX_VALUE);
                int stream = server.await(Frames.DATA);
                server.write(Frames.WINDOW_UPDATE, 0, stream, Frames.ints(100));
                answer(server, stream, result);
            }
        }
    }

    /** Section 6.5.2: the limit is advice, and the server's answer says more than a call in doubt. */
    @Test
    void aHeadOverTheServersLimitIsLeftToTheServer() throws IOException {
        try (ServerSocket listener = Rig.listen()) {
            var result = send(client(listener), HttpRequest.get("/" + "a".repeat(500), Headers.NONE));
            try (Socket socket = listener.accept()) {
                Frames server = Frames.greet(socket, Frames.MAX_HEADER_LIST_SIZE, 400);
                answer(server, server.await(Frames.HEADERS), result);
            }
        }
    }

    /** Section 10.5: servers take needless pings for abuse. */
    @Test
    void anIdleClientSendsNoPingsAndThenCloses() throws IOException {
        try (ServerSocket listener = Rig.listen()) {
            HttpClient client = new Http2Client(
                    rig.loop, Rig.url(listener.getLocalPort()), Trust.SYSTEM, Duration.ofMillis(300), 99);
            var result = send(client, GET);
            try (Socket socket = listener.accept()) {
                Frames server = Frames.greet(socket, 100);
                answer(server, server.await(Frames.HEADERS), result);
                server.roundTrip();

                assertThatThrownBy(() -> server.await(Frames.PING))
                        .isInstanceOfAny(EOFException.class, SocketException.class);
            }
        }
    }

    /** Section 5.1.2. The refused stream's body is already on its way. */
    @Test
    void aStreamOverTheLimitIsRefusedAndTheOthersGoOn() throws IOException {
        try (Socket socket = Rig.connect(rig.serve(_ -> {}).address().getPort())) {
            Frames client = new Frames(socket);
            client.writePreface();
            int stream = 1;
            for (int i = 0; i < Http2Endpoint.MAX_STREAMS; i++, stream += 2) {
                client.write(Frames.HEADERS, Frames.WHOLE_REQUEST, stream, Frames.GET_ROOT);
            }
            client.write(Frames.HEADERS, Frames.HEAD_ONLY, stream, Frames.GET_ROOT);
            client.write(Frames.DATA, Frames.LAST, stream, new byte[10]);

            assertThat(client.await(Frames.RST_STREAM)).isEqualTo(stream);
            assertThat(client.payload).isEqualTo(Frames.ints(Frames.REFUSED_STREAM));
            client.roundTrip();
            assertThat(client.count(Frames.RST_STREAM)).isOne();
            assertThat(client.count(Frames.GOAWAY)).isZero();
        }
    }

    /** Section 10.5.1. */
    @Test
    void aHeadOfManyFramesEndsOnlyItsRequest() throws IOException {
        byte[] fields = new byte[Http2Writer.MAX_FRAME_BYTES];
        Arrays.fill(fields, Frames.ACCEPT_ENCODING);
        try (Socket socket = Rig.connect(rig.serve(Rig::echo).address().getPort())) {
            Frames client = new Frames(socket);
            client.writePreface();
            client.write(Frames.HEADERS, Frames.LAST, 1, Frames.GET_ROOT);
            for (int frame = 1; frame <= 8; frame++) {
                client.write(Http2FrameTypes.CONTINUATION, frame == 8 ? Frames.HEAD_ONLY : 0, 1, fields);
            }
            client.write(Frames.HEADERS, Frames.WHOLE_REQUEST, 3, Frames.GET_ROOT);

            assertThat(client.await(Frames.DATA)).isOne();
            assertThat(new String(client.payload, US_ASCII)).contains(Unreadable.HEAD_TOO_LARGE.cause());
            assertThat(client.await(Frames.DATA)).isEqualTo(3);
        }
    }

    /** Section 8.3.1. */
    @Test
    void aRequestWithoutASchemeIsMalformed() throws IOException {
        try (Socket socket = Rig.connect(rig.serve(Rig::echo).address().getPort())) {
            Frames client = new Frames(socket);
            client.writePreface();
            client.write(Frames.HEADERS, Frames.WHOLE_REQUEST, 1, new byte[] {Frames.GET_ROOT[0], Frames.GET_ROOT[2]});
            client.await(Frames.DATA);

            assertThat(new String(client.payload, US_ASCII)).contains(Unreadable.MALFORMED.cause());
        }
    }

    @Test
    void trailersThatAreTooLargeEndOnlyTheirRequest() throws IOException {
        CompletableFuture<Void> abandoned = new CompletableFuture<>();
        HttpServer server = rig.serve(exchange -> exchange.onAbandoned(() -> {
            Rig.echo(exchange);
            abandoned.complete(null);
        }));
        byte[] trailers = new byte[1000];
        Arrays.fill(trailers, Frames.ACCEPT_ENCODING);
        try (Socket socket = Rig.connect(server.address().getPort())) {
            Frames client = new Frames(socket);
            client.writePreface();
            client.write(Frames.HEADERS, Frames.WHOLE_REQUEST, 1, Frames.GET_ROOT);
            client.write(Frames.HEADERS, Frames.WHOLE_REQUEST, 1, trailers);

            assertThat(client.await(Frames.RST_STREAM)).isOne();
            assertThat(abandoned).succeedsWithin(Rig.PATIENCE);
            client.roundTrip();
            assertThat(client.count(Frames.HEADERS)).isZero();
        }
    }

    /** Section 8.2.3. */
    @Test
    void cookiesAreJoinedBySemicolons() {
        assertThat(Headers.of("cookie", "a=1", "cookie", "b=2").get("cookie")).isEqualTo("a=1; b=2");
    }

    private static void answer(Frames server, int stream, CompletableFuture<Result> result) throws IOException {
        server.write(Frames.HEADERS, Frames.WHOLE_REQUEST, stream, Frames.STATUS_200);
        server.flush();
        assertThat(result.join()).isInstanceOf(HttpResponse.class);
    }

    private HttpClient client(ServerSocket listener) {
        return new Http2Client(rig.loop, Rig.url(listener.getLocalPort()));
    }

    private CompletableFuture<Result> send(HttpClient client, HttpRequest request) {
        return rig.send(client, request, Rig.PATIENCE);
    }
}
