package larkspur.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2SecurityUtil;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.Protocol;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/**
 * How TLS is set up, and put on a channel. It goes between the socket and the {@link Outflow}, so a tick's frames are encrypted as
 * a few large records and still leave in one system call. What is written during the handshake waits for its end.
 */
final class Tls {
    /** A record of the handshake, in any version since SSL 3. */
    private static final short HANDSHAKE_RECORD = 0x1603;

    private static final Pattern SHORT_NAME = Pattern.compile("\\p{Alpha}([\\p{Alnum}-]{0,61}\\p{Alnum})?");

    /** Anybody can start a handshake, and each takes a millisecond or so of arithmetic, which must not be the loop's. */
    static final Executor CALLERS_HANDSHAKES =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("handshakes", true));

    private static final Handshakes TURNS = new Handshakes(CALLERS_HANDSHAKES);

    private Tls() {}

    static SslContextBuilder client() {
        return SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    }

    static SslContextBuilder offering(SslContextBuilder builder, String... protocols) {
        return builder.applicationProtocolConfig(new ApplicationProtocolConfig(
                Protocol.ALPN,
                SelectorFailureBehavior.NO_ADVERTISE,
                SelectedListenerFailureBehavior.ACCEPT,
                protocols));
    }

    /** HTTP/2's list of ciphers has only those with forward secrecy and authenticated encryption. */
    static SslContext build(SslContextBuilder builder) {
        try {
            return builder.sslProvider(SslProvider.JDK)
                    .protocols("TLSv1.3", "TLSv1.2")
                    .ciphers(Http2SecurityUtil.CIPHERS, SupportedCipherSuiteFilter.INSTANCE)
                    .build();
        } catch (SSLException e) {
            throw new IllegalArgumentException("Can't set up TLS: " + e.getMessage(), e);
        }
    }

    /** Without the spaces that a copy from a terminal leaves after each line, at which Netty's reader stops. */
    static byte[] read(Path pem) {
        if (!Files.isRegularFile(pem)) {
            throw new IllegalArgumentException(pem + (Files.exists(pem) ? " is not a file" : " does not exist"));
        }
        if (!Files.isReadable(pem)) {
            throw new IllegalArgumentException("Permission denied for " + pem);
        }
        try {
            return Files.readString(pem, ISO_8859_1)
                    .replaceAll("(?m)[ \\t]+$", "")
                    .getBytes(ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Like the next two, call it once the channel has its outflow. The server's certificate must name this host. */
    static void dial(SslContext context, Channel channel, InetSocketAddress server) {
        String host = server.getHostString();
        SslHandler handler = context.newHandler(channel.alloc(), host, server.getPort());
        handler.engine().setSSLParameters(naming(host, handler.engine().getSSLParameters()));
        channel.pipeline().addFirst(untimed(handler));
    }

    /** The JDK names the host only if it has a dot, and a server with several certificates needs the name. */
    static SSLParameters naming(String host, SSLParameters parameters) {
        if (SHORT_NAME.matcher(host).matches()) {
            parameters.setServerNames(List.of(new SNIHostName(host)));
        }
        return parameters;
    }

    static void accept(SslContext context, Channel channel) {
        channel.pipeline().addFirst(untimed(context.newHandler(channel.alloc())));
    }

    /** Lets plain text through, so that its sender can be told what is wrong. */
    static void acceptIfOffered(SslContext context, Channel channel) {
        Executor turn = channel.remoteAddress() instanceof InetSocketAddress caller
                ? turnsOf(channel, caller)
                : CALLERS_HANDSHAKES;
        channel.pipeline().addFirst(new OptionalSslHandler(context) {
            @Override
            protected SslHandler newSslHandler(ChannelHandlerContext ctx, SslContext context) {
                return untimed(context.newHandler(ctx.alloc(), turn));
            }
        });
    }

    private static Executor turnsOf(Channel channel, InetSocketAddress caller) {
        Handshakes.Connection connection = TURNS.from(caller.getAddress());
        var _ = channel.closeFuture().addListener(_ -> connection.closed());
        return connection;
    }

    static boolean isOn(Channel channel) {
        return channel.pipeline().get(SslHandler.class) != null;
    }

    /** Whether these first bytes of a connection are a caller's offer of TLS. */
    static boolean isOffer(ByteBuf first) {
        return first.readableBytes() >= Short.BYTES && first.getShort(first.readerIndex()) == HANDSHAKE_RECORD;
    }

    /** Says that nothing more will be written, without which the reader must take the end for a cut. */
    static ChannelFuture endOutput(Channel channel) {
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        return handler == null ? channel.newSucceededFuture() : handler.closeOutbound();
    }

    /** Each kind of connection limits its own start, in beats that a pause of this process does not use up. */
    private static SslHandler untimed(SslHandler handler) {
        handler.setHandshakeTimeoutMillis(0);
        return handler;
    }
}
