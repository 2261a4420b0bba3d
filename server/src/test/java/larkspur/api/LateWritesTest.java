package larkspur.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import larkspur.transport.HttpServer;
import larkspur.transport.NettyLoop;
import org.junit.jupiter.api.Test;

/** On a real loop, since a simulated one has no long turns. A slow machine only makes the turn longer. */
class LateWritesTest {
    private static final Duration LONG_TURN = Duration.ofMillis(200);

    @Test
    void aHangUpIsReadThoughOneTurnUsesUpTheWholeDelay() throws IOException {
        CompletableFuture<Void> read = new CompletableFuture<>();
        CompletableFuture<Void> hungUp = new CompletableFuture<>();
        CompletableFuture<Boolean> known = new CompletableFuture<>();
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (NettyLoop loop = new NettyLoop("late-writes");
                HttpServer server = HttpServer.start(loop, new InetSocketAddress(loopback, 0), 100, exchange -> {
                    AtomicBoolean gone = new AtomicBoolean();
                    exchange.onAbandoned(() -> gone.set(true));
                    LateWrites.afterHangUps(loop, () -> known.complete(gone.get()));
                    read.complete(null);
                    hungUp.join();
                    for (long end = loop.nanoTime() + LONG_TURN.toNanos(); loop.nanoTime() - end < 0; ) {
                        LockSupport.parkNanos(LONG_TURN.toNanos());
                    }
                })) {
            try (Socket socket = new Socket(loopback, server.address().getPort())) {
                socket.getOutputStream()
                        .write("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n".getBytes(ISO_8859_1));
                read.join();
            } finally {
                hungUp.complete(null);
            }

            assertThat(known.join()).isTrue();
        }
    }
}
