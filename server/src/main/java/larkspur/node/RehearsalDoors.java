package larkspur.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import larkspur.api.HttpApi;
import larkspur.certs.Authority;
import larkspur.transport.Http2Client;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpHandler;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpServer;
import larkspur.transport.Identity;
import larkspur.transport.NettyLoop;
import larkspur.transport.Trust;
import org.jspecify.annotations.Nullable;

/**
 * The ways by which a {@link Rehearsal}'s callers reach its servers. Until TLS is compiled, a load balancer's handshakes take so long that
 * it opens ever more connections.
 */
final class RehearsalDoors {
    static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final String HOST = "localhost";

    /** Often enough that handshakes are compiled too. */
    private static final int REQUESTS_BEFORE_REDIAL = 1500;

    private final NettyLoop loop;
    private final Path folder;
    private @Nullable Path certificates;

    RehearsalDoors(NettyLoop loop, Path folder) {
        this.loop = loop;
        this.folder = folder;
    }

    /** Of a throw-away authority, which only this rehearsal trusts. */
    Identity identity() {
        return new Identity(certificates());
    }

    URI servePlain(HttpHandler handler) {
        return serve(null, handler);
    }

    HttpClient plain(HttpHandler handler) {
        return new Http2Client(loop, servePlain(handler));
    }

    HttpClient secure(HttpHandler handler) {
        Identity identity = identity();
        return new Http2Client(loop, serve(identity, handler), identity.trust());
    }

    /** HTTP/1.1 over TLS, on connections that come and go. */
    HttpClient asALoadBalancer(HttpHandler handler) {
        Identity identity = Identity.withoutHttp2(certificates());
        URI url = serve(identity, handler);
        Trust trust = identity.trust();
        return new HttpClient() {
            private Http2Client client = new Http2Client(loop, url, trust);
            private int requests;

            @Override
            public void send(HttpRequest request, Duration timeout, Consumer<Result> callback) {
                if (++requests % REQUESTS_BEFORE_REDIAL == 0) {
                    client.closeWhenIdle();
                    client = new Http2Client(loop, url, trust);
                }
                client.send(request, timeout, callback);
            }
        };
    }

    private URI serve(@Nullable Identity identity, HttpHandler handler) {
        int port = HttpServer.start(loop, ANY_PORT, identity, HttpApi.MAX_BODY_BYTES, handler)
                .address()
                .getPort();
        return URI.create((identity == null ? "http" : "https") + "://" + HOST + ":" + port);
    }

    private Path certificates() {
        if (certificates == null) {
            try {
                Instant now = Instant.now();
                certificates = new Authority(folder.resolve("certs"))
                        .issue(
                                List.of(HOST, ANY_PORT.getAddress().getHostAddress()),
                                now,
                                now.plus(Duration.ofDays(1)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return certificates;
    }
}
