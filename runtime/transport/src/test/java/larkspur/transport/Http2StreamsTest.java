package larkspur.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http2.Http2Error;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import larkspur.transport.HttpClient.InDoubt;
import larkspur.transport.HttpClient.Result;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The states of streams, windows and errors (RFC 9113), against a peer that breaks the rules. A frame is written as its type, flags,
 * stream and payload in hex. Of HPACK, 828684 is "GET /", 88 is status 200, and 0f0d0135 is a length of 5.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class Http2StreamsTest {
    @AutoClose
    private final Rig rig = new Rig();

    @AutoClose
    private final ServerSocket listener = Rig.listen();

    private final Queue<Exchange> handled = new ConcurrentLinkedQueue<>();

    Http2StreamsTest() throws IOException {}

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            DATA on an idle stream          | 0 1 1 00                                   | 0 | PROTOCOL_ERROR
            a reset of an idle stream       | 3 0 1 00000008                             | 0 | PROTOCOL_ERROR
            a window for an idle stream     | 8 0 1 00000001                             | 0 | PROTOCOL_ERROR
            an even id                      | 1 5 2 828684                               | 0 | PROTOCOL_ERROR
            an id below the last            | 1 5 5 828684, 1 5 3 828684                 | 5 | PROTOCOL_ERROR
            a push                          | 1 5 1 828684, 5 4 1 00000002828684         | 1 | PROTOCOL_ERROR
            a frame inside a head           | 1 1 1 8286, 0 1 1 00                       | 0 | PROTOCOL_ERROR
            a continuation of nothing       | 1 5 1 828684, 9 4 1 90                     | 1 | PROTOCOL_ERROR
            DATA on no stream               | 0 1 0 00                                   | 0 | PROTOCOL_ERROR
            a reference to nothing          | 1 5 1 ff00                                 | 0 | COMPRESSION_ERROR
            too wide a window               | 8 0 0 7fffffff                             | 0 | FLOW_CONTROL_ERROR
            a setting that overflows one    | 1 5 1 828684, 8 0 1 7fff0000, 4 0 0 000400010000 | 1 | FLOW_CONTROL_ERROR
            """)
    void aServerEndsTheConnection(String fault, String frames, int lastStream, Http2Error error) throws IOException {
        try (Socket socket = Rig.connect(rig.serve(handled::add).address().getPort())) {
            Frames client = greet(socket);
            write(client, frames);
            client.await(Frames.GOAWAY);

            assertThat(client.payload).as(fault).isEqualTo(Frames.ints(lastStream, (int) error.code()));
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            DATA after the end         | 1 5 1 828684, 0 1 1 00                | 1 | STREAM_CLOSED
            a head after the end       | 1 5 1 828684, 1 5 1 90                | 1 | STREAM_CLOSED
            too wide a window          | 1 5 1 828684, 8 0 1 7fffffff          | 1 | FLOW_CONTROL_ERROR
            an update of nothing       | 1 5 1 828684, 8 0 1 00000000          | 1 | PROTOCOL_ERROR
            trailers that don't end    | 1 4 1 828684, 1 4 1 90, 0 1 1 00      | 0 | PROTOCOL_ERROR
            trailers with a method     | 1 4 1 828684, 1 5 1 82                | 0 | PROTOCOL_ERROR
            a body that is too short   | 1 4 1 8286840f0d0135, 0 1 1 00        | 0 | PROTOCOL_ERROR
            a body that is too long    | 1 4 1 8286840f0d0130, 0 0 1 00, 1 5 1 90 | 0 | PROTOCOL_ERROR
            a length and no body       | 1 5 1 8286840f0d0135                  | 0 | PROTOCOL_ERROR
            a length with a sign       | 1 5 1 8286840f0d022d30                | 0 | PROTOCOL_ERROR
            two lengths                | 1 5 1 8286840f0d01350f0d0130          | 0 | PROTOCOL_ERROR
            two methods                | 1 5 1 82828684                        | 0 | PROTOCOL_ERROR
            an empty path              | 1 5 1 82860400                        | 0 | PROTOCOL_ERROR
            an unknown pseudo-header   | 1 5 1 82868400023a780178              | 0 | PROTOCOL_ERROR
            a path after a field       | 1 5 1 82869084                        | 0 | PROTOCOL_ERROR
            a name in upper case       | 1 4 1 8286840001580178, 0 1 1 00      | 0 | PROTOCOL_ERROR
            """)
    void aServerResetsTheStreamAndGoesOn(String fault, String frames, int served, Http2Error error) throws IOException {
        try (Socket socket = Rig.connect(rig.serve(handled::add).address().getPort())) {
            Frames client = greet(socket);
            write(client, frames + ", 1 5 3 828684");

            assertThat(client.await(Frames.RST_STREAM)).as(fault).isOne();
            assertThat(client.payload).isEqualTo(Frames.ints((int) error.code()));
            client.roundTrip();
            assertThat(client.count(Frames.RST_STREAM)).isOne();
            assertThat(handled).hasSize(served + 1);
        }
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            a body before its head           | 0 1 1 00
            no status                        | 1 5 1 90
            only an interim answer           | 1 5 1 0803313030
            a body that is too short         | 1 4 1 880f0d0135, 0 1 1 00
            a refusal after an answer began  | 1 4 1 88, 3 0 1 00000007
            a GOAWAY after an answer began   | 1 4 1 88, 7 0 0 0000000000000000
            an answer on an idle stream      | 1 5 3 88
            a push                           | 5 4 1 00000002828684
            """)
    void aCallIsInDoubt(String fault, String frames) throws IOException {
        var result = post(new Http2Client(rig.loop, Rig.url(listener.getLocalPort())), 1, Rig.PATIENCE);
        try (Socket socket = listener.accept()) {
            Frames server = Frames.greet(socket, 100);
            server.await(Frames.DATA);
            write(server, frames);

            assertThat(result.join()).as(fault).isInstanceOf(InDoubt.class).isNotEqualTo(new InDoubt("timed out"));
        }
    }

    @Test
    void aBodyThatWaitsForItsWindowNeverLeavesAfterItsTimeout() throws IOException {
        HttpClient client = new Http2Client(rig.loop, Rig.url(listener.getLocalPort()));
        var patient = post(client, 7, Rig.PATIENCE);
        try (Socket socket = listener.accept()) {
            Frames server = Frames.greet(socket, Frames.INITIAL_WINDOW_SIZE, 0);
            server.await(Frames.HEADERS);
            var late = post(client, 100, Duration.ofSeconds(1));
            assertThat(server.await(Frames.RST_STREAM)).isEqualTo(3);
            write(server, "8 0 3 00001000, 4 0 0 000400001000");
            server.await(Frames.DATA);
            server.roundTrip();
            write(server, "1 4 1 0803313030, 1 5 1 88");

            assertThat(server.dataBytes).isEqualTo(7);
            assertThat(late.join()).isInstanceOf(InDoubt.class);
            assertThat(((HttpResponse) patient.join()).status()).isEqualTo(200);
        }
    }

    @Test
    void aFrameThatIsTooLargeEndsTheConnection() throws IOException {
        try (Socket socket = Rig.connect(rig.serve(handled::add).address().getPort())) {
            Frames client = greet(socket);
            client.roundTrip();
            socket.getOutputStream().write(HexFormat.of().parseHex("004001000000000001"));
            client.await(Frames.GOAWAY);

            assertThat(client.payload).isEqualTo(Frames.ints(0, (int) Http2Error.FRAME_SIZE_ERROR.code()));
        }
    }

    @Test
    void aHeadInPiecesAndPaddedDataAreReadAmongPlainFrames() throws IOException {
        try (Socket socket = Rig.connect(rig.serve(handled::add).address().getPort())) {
            Frames client = greet(socket);
            write(client, "1 0 1 82, 9 0 1 86, 9 4 1 84, 1 5 3 828685, 0 8 1 02610000, 99 0 1 00, 0 1 1 62");
            client.roundTrip();

            assertThat(handled)
                    .map(exchange -> exchange.request().path()
                            + new String(exchange.request().body(), UTF_8))
                    .containsExactly("/index.html", "/ab");
        }
    }

    @Test
    void aLoweredSettingLeavesAStreamsWindowInDebt() throws IOException {
        HttpServer server = rig.serve(exchange -> exchange.respond(HttpResponse.of(200, "text/plain", new byte[100])));
        try (Socket socket = Rig.connect(server.address().getPort())) {
            Frames client = greet(socket);
            write(client, "4 0 0 000400000005, 1 5 1 828684");
            client.await(Frames.DATA);
            write(client, "4 0 0 000400000002, 8 0 1 00000004");
            client.await(Frames.DATA);

            assertThat(client.dataBytes).isEqualTo(5 + 1);
        }
    }

    @Test
    void aDrainingServerActsOnNoStreamPastItsLastGoAway() throws IOException {
        HttpServer server = rig.serve(handled::add);
        try (Socket socket = Rig.connect(server.address().getPort())) {
            Frames client = greet(socket);
            write(client, "1 5 1 828684");
            client.roundTrip();
            rig.loop.execute(() -> server.drain(() -> {}));
            client.await(Frames.GOAWAY);
            assertThat(ByteBuffer.wrap(client.payload).getInt()).isEqualTo(Integer.MAX_VALUE);
            client.await(Frames.GOAWAY);
            assertThat(ByteBuffer.wrap(client.payload).getInt()).isOne();
            write(client, "1 4 3 828684, 0 1 3 00");
            client.roundTrip();

            assertThat(handled).hasSize(1);
        }
    }

    private CompletableFuture<Result> post(HttpClient client, int bytes, Duration timeout) {
        return rig.send(
                client, HttpRequest.post("/", Headers.NONE, "x".repeat(bytes).getBytes(UTF_8)), timeout);
    }

    private static Frames greet(Socket socket) throws IOException {
        Frames client = new Frames(socket);
        client.writePreface();
        return client;
    }

    @SuppressWarnings("StringSplitter")
    private static void write(Frames peer, String frames) throws IOException {
        for (String frame : frames.split(", ")) {
            String[] parts = frame.split(" ");
            peer.write(
                    Integer.parseInt(parts[0]),
                    Integer.parseInt(parts[1]),
                    Integer.parseInt(parts[2]),
                    HexFormat.of().parseHex(parts[3]));
        }
        peer.flush();
    }
}
