package larkspur.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junitpioneer.jupiter.ExpectedToFail;

class CallerPresenceTest {
    @AutoClose
    private final Rig rig = new Rig();

    @Test
    void answersOverHttp1AreWholeThoughTheCallerWasAskedFirst() throws IOException {
        HttpServer server = rig.serve(
                exchange -> exchange.whenCallerAnswers(() -> exchange.whenCallerAnswers(() -> Rig.echo(exchange))));
        try (Socket socket = Rig.connect(server.address().getPort())) {
            write(socket, "POST /a HTTP/1.1\r\n\r\nPOST /b HTTP/1.1\r\nconnection: close\r\n\r\n");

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
    @ExpectedToFail(value = "only Linux is asked what was acknowledged", withExceptions = AssertionError.class)
    void norOnAnotherSystem() throws Exception {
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
            rig.loop.schedule(Duration.ofMillis(200), () -> tooSoon.complete(false));
            exchange.whenCallerAnswers(() -> {
                tooSoon.complete(true);
                Rig.echo(exchange);
            });
        });
        try (Socket socket = new Socket()) {
            socket.setReceiveBufferSize(1);
            socket.setSoTimeout((int) Rig.PATIENCE.toMillis());
            socket.connect(server.address());
            write(socket, "GET /large HTTP/1.1\r\n\r\nPOST /b HTTP/1.1\r\nconnection: close\r\n\r\n");

            boolean taken = tooSoon.join();
            assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
                    .endsWith("POST /b");
            return taken;
        }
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
