package larkspur.transport;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;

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
        this.dir = dir;
        File cert = Tls.file(dir.resolve("cert.pem"));
        File key = Tls.file(dir.resolve("key.pem"));
        File ca = Tls.file(dir.resolve("ca.pem"));
        trust = Trust.of(ca.toPath());
        forCallers = Tls.build(Tls.offering(SslContextBuilder.forServer(cert, key), "h2", "http/1.1"));
        acceptingPeers = Tls.build(
                SslContextBuilder.forServer(cert, key).trustManager(ca).clientAuth(ClientAuth.REQUIRE));
        diallingPeers = Tls.build(Tls.client().keyManager(cert, key).trustManager(ca));
    }

    /** In its own CA. */
    public Trust trust() {
        return trust;
    }

    /**
     * Shakes hands with itself in memory, as this host, so that whatever a peer would refuse is refused now.
     *
     * @return when the certificate expires
     * @throws IllegalArgumentException that names the cause
     */
    public Instant rehearse(String host) {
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
            return ((X509Certificate) served.engine().getSession().getPeerCertificates()[0])
                    .getNotAfter()
                    .toInstant();
        } catch (Exception e) {
            String trouble = TlsTrouble.of(e).orElseGet(e::toString);
            throw new IllegalArgumentException(
                    "%s can't serve %s: %s"
                            .formatted(
                                    dir,
                                    host,
                                    trouble.contains("CertificateVerify")
                                            ? "key.pem is not the key of cert.pem"
                                            : trouble),
                    e);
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
