package larkspur.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class CallerPresenceTest {
    @AutoClose
    private final Rig rig = new Rig();

    @Test
    @EnabledOnOs(OS.LINUX)
    void answersOverHttp1AreWholeThoughTheCallerWasAskedFirst() throws IOException {
        HttpServer server = rig.serve(
                exchange -> exchange.whenCallerAnswers(() -> exchange.whenCallerAnswers(() -> Rig.echo(exchange))));
        try (Socket socket = Rig.connect(server.address().getPort())) {
            write(
                    socket,
                    "POST /a HTTP/1.1\r\nHost: a\r\n\r\nPOST /b HTTP/1.1\r\nHost: a\r\nconnection: close\r\n\r\n");

            assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
                    .matches("(?s)HTTP/1.1 200 OK\r\n.*POST /aHTTP/1.1 200 OK\r\n.*POST /b");
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aCallerThatAcknowledgesNothingIsNotTakenToBeThere() throws IOException {
        assertThat(takesASilentCallerToBeThere(rig)).isFalse();
    }

    /** The system's name is read once, so this needs a JVM of its own. */
    @Test
    void aSystemThatCannotTellTakesNoCallerToBeThere() throws Exception {
        String java = ProcessHandle.current().info().command().orElseThrow();
        var command = new ProcessBuilder(java, "-Dos.name=FreeBSD", OnAnotherSystem.class.getName());
        command.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process process = command.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), ISO_8859_1);
        if (process.waitFor() != 0) {
            throw new IOException(output);
        }

        assertThat(output).contains("Taken to be there: false");
    }

    static final class OnAnotherSystem {
        private OnAnotherSystem() {}

        public static void main(String[] arguments) throws IOException {
            try (Rig rig = new Rig()) {
                System.out.println("Taken to be there: " + takesASilentCallerToBeThere(rig));
            }
        }
    }

    /** An unread answer shuts the caller's window, so that nothing more is acknowledged, as on a cut link. */
    private static boolean takesASilentCallerToBeThere(Rig rig) throws IOException {
        int unreadBytes = 12 << 10;
        CompletableFuture<Boolean> tooSoon = new CompletableFuture<>();
        HttpServer server = rig.serve(exchange -> {
            if (exchange.request().path().equals("/large")) {
                exchange.respond(HttpResponse.of(200, "text/plain", new byte[unreadBytes]));
                return;
            }
            rig.loop.schedule(Duration.ofMillis(200), () -> {
                tooSoon.complete(false);
                Rig.echo(exchange);
            });
            exchange.whenCallerAnswers(() -> tooSoon.complete(true));
        });
        try (Socket socket = new Socket()) {
            socket.setReceiveBufferSize(1);
            socket.setSoTimeout((int) Rig.PATIENCE.toMillis());
            socket.connect(server.address());
            write(
                    socket,
                    "GET /large HTTP/1.1\r\nHost: a\r\n\r\nPOST /b HTTP/1.1\r\nHost: a\r\nconnection: close\r\n\r\n");

            boolean taken = tooSoon.join();
            assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
                    .endsWith("POST /b");
            return taken;
        }
    }

    @Test
    void onlyARequestThatFollowsTheAnswerToAPostIsKnownToBeSentAfterIt() throws IOException {
        List<Boolean> known = new CopyOnWriteArrayList<>();
        HttpServer server = rig.serve(exchange -> {
            known.add(exchange.sentAfterNanos().isPresent());
            rig.loop.schedule(Duration.ofMillis(20), () -> Rig.echo(exchange));
        });
        try (Socket socket = Rig.connect(server.address().getPort())) {
            for (String request : List.of("GET /a", "POST /b", "POST /c")) {
                write(socket, request + " HTTP/1.1\r\nHost: a\r\n\r\n");
                StringBuilder answer = new StringBuilder();
                while (answer.indexOf(request) < 0) {
                    answer.append((char) socket.getInputStream().readNBytes(1)[0]);
                }
            }
        }
        try (Socket pipelining = Rig.connect(server.address().getPort())) {
            write(
                    pipelining,
                    "POST /d HTTP/1.1\r\nHost: a\r\n\r\nPOST /e HTTP/1.1\r\nHost: a\r\nconnection: close\r\n\r\n");
            pipelining.getInputStream().readAllBytes();
        }

        assertThat(known).containsExactly(false, false, true, false, false);
    }

    @Test
    void overHttp2OnlyARequestThatOutlastsAPingCounts() throws IOException {
        AtomicInteger present = new AtomicInteger();
        HttpServer server = rig.serve(exchange -> exchange.whenCallerAnswers(() -> {
            present.incrementAndGet();
            Rig.echo(exchange);
        }));
        try (Socket socket = Rig.connect(server.address().getPort())) {
            Frames client = new Frames(socket);
            client.writePreface();
            client.write(Frames.HEADERS, Frames.WHOLE_REQUEST, 1, Frames.GET_ROOT);
            client.await(Frames.PING);
            byte[] first = client.payload;
            client.write(Frames.RST_STREAM, 0, 1, Frames.ints(8));
            client.write(Frames.HEADERS, Frames.WHOLE_REQUEST, 3, Frames.GET_ROOT);
            client.write(Frames.PING, 1, 0, first);
            client.await(Frames.PING);
            assertThat(present).hasValue(0);

            client.write(Frames.PING, 1, 0, client.payload);
            assertThat(client.await(Frames.HEADERS)).isEqualTo(3);
            assertThat(present).hasValue(1);
        }
    }

    private static void write(Socket socket, String requests) throws IOException {
        socket.getOutputStream().write(requests.getBytes(ISO_8859_1));
    }
}
