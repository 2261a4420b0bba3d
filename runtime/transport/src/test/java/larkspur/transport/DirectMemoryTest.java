package larkspur.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** In a process of its own, which is to halt. */
class DirectMemoryTest {
    @Test
    void aProcessHaltsIfAWriteFindsNoDirectMemory() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:MaxDirectMemorySize=24m",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        DirectMemoryTest.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), ISO_8859_1);

        assertThat(process.waitFor()).as(output).isEqualTo(NettyLoop.EXIT_INTERNAL_ERROR);
        assertThat(output).contains("direct");
    }

    static void main() throws IOException {
        try (Rig rig = new Rig()) {
            HttpServer server =
                    rig.serve(exchange -> exchange.respond(HttpResponse.of(200, "text/plain", new byte[32 << 20])));
            try (Socket socket = Rig.connect(server.address().getPort())) {
                socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(ISO_8859_1));
                System.out.println(socket.getInputStream().readAllBytes().length);
            }
        }
    }
}
