package larkspur.transport;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayInputStream;
import java.net.InetSocketAddress;
import java.nio.file.Path;

/** A server's certificate and key, and the CA of its peers: {@code cert.pem}, {@code key.pem} and {@code ca.pem} in one folder. */
public final class Identity {
    final SslContext forCallers;
    final SslContext acceptingPeers;
    final SslContext diallingPeers;

    private final Path dir;
    private final Trust trust;

    /**
     * @throws IllegalArgumentException that names the cause
     */
    public Identity(Path dir) {
        this(dir, "h2", "http/1.1");
    }

    /** One whose callers must speak HTTP/1.1. */
    public static Identity withoutHttp2(Path dir) {
        return new Identity(dir, "http/1.1");
    }

    private Identity(Path dir, String... protocols) {
        this.dir = dir;
        byte[] cert = Tls.read(dir.resolve("cert.pem"));
        byte[] key = Tls.read(dir.resolve("key.pem"));
        byte[] ca = Tls.read(dir.resolve("ca.pem"));
        trust = Trust.of(dir.resolve("ca.pem"));
        forCallers = Tls.build(Tls.offering(server(cert, key), protocols));
        acceptingPeers = Tls.build(
                server(cert, key).trustManager(new ByteArrayInputStream(ca)).clientAuth(ClientAuth.REQUIRE));
        diallingPeers = Tls.build(Tls.client()
                .keyManager(new ByteArrayInputStream(cert), new ByteArrayInputStream(key))
                .trustManager(new ByteArrayInputStream(ca)));
    }

    private SslContextBuilder server(byte[] cert, byte[] key) {
        try {
            return SslContextBuilder.forServer(new ByteArrayInputStream(cert), new ByteArrayInputStream(key));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("Can't use cert.pem and key.pem in " + dir + ": " + e.getMessage(), e);
        }
    }

    /** In its own CA. */
    public Trust trust() {
        return trust;
    }

    /**
     * Shakes hands with itself in memory, as this host, so that whatever a peer would refuse is refused now.
     *
     * @return the first certificate of its chain to expire
     * @throws IllegalArgumentException that names the cause
     * @throws IllegalStateException if the cause is the date, which may pass: a machine can boot before its clock is set
     */
    public ChainEnd rehearse(String host) {
        EmbeddedChannel caller = new EmbeddedChannel();
        EmbeddedChannel server = new EmbeddedChannel();
        try {
            Tls.accept(acceptingPeers, server);
            Tls.dial(diallingPeers, caller, InetSocketAddress.createUnresolved(host, 0));
            while (!caller.outboundMessages().isEmpty()) {
                pass(caller, server);
                pass(server, caller);
            }
            SslHandler served = server.pipeline().get(SslHandler.class);
            return ChainEnd.of(served.engine().getSession().getPeerCertificates(), trust.authorities());
        } catch (Exception e) {
            String trouble = TlsTrouble.of(e).orElseGet(e::toString);
            String message = "%s can't serve %s: %s"
                    .formatted(
                            dir,
                            host,
                            trouble.contains("CertificateVerify") ? "key.pem is not the key of cert.pem" : trouble);
            throw TlsTrouble.isOfDates(e)
                    ? new IllegalStateException(message, e)
                    : new IllegalArgumentException(message, e);
        } finally {
            caller.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
        Object bytes;
        while ((bytes = from.readOutbound()) != null) {
            to.writeInbound(bytes);
        }
    }
}
