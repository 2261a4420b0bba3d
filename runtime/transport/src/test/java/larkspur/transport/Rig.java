package larkspur.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A loop with servers and clients on loopback. */
final class Rig implements AutoCloseable {
    static final int MAX_BODY_BYTES = 64 << 10;
    static final Duration PATIENCE = Duration.ofSeconds(60);
    static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    final NettyLoop loop = new NettyLoop("test-loop");

    HttpServer serve(HttpHandler handler) {
        return HttpServer.start(loop, ANY_PORT, MAX_BODY_BYTES, handler);
    }

    CompletableFuture<HttpClient.Result> send(HttpClient client, HttpRequest request, Duration timeout) {
        CompletableFuture<HttpClient.Result> result = new CompletableFuture<>();
        loop.execute(() -> client.send(request, timeout, result::complete));
        return result.orTimeout(2 * PATIENCE.toSeconds(), SECONDS);
    }

    static void echo(Exchange exchange) {
        HttpRequest request = exchange.request();
        String text = String.join(" ", request.method(), request.target(), new String(request.body(), ISO_8859_1));
        exchange.respond(HttpResponse.of(200, "text/plain", text.trim().getBytes(ISO_8859_1)));
    }

    static URI url(int port) {
        return URI.create("http://127.0.0.1:" + port);
    }

    static URI url(HttpServer server) {
        return url(server.address().getPort());
    }

    static ServerSocket listen() throws IOException {
        return new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    }

    static Socket connect(int port) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout((int) PATIENCE.toMillis());
        return socket;
    }

    @Override
    public void close() {
        loop.close();
    }
}
