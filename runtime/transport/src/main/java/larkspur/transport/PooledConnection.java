package larkspur.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslHandler;
import java.util.Objects;
import larkspur.transport.Address.Protocol;
import org.jspecify.annotations.Nullable;

/** The life of one connection in a pool: it connects, finds its protocol, takes calls, is retired and closes. */
@SuppressWarnings("FutureReturnValueIgnored")
final class PooledConnection {
    static final String SILENT = "the server has gone silent";
    /** For a handshake, a greeting or a ping. Ample for a server that is merely busy. */
    static final int DEAD_AFTER_SECONDS = 6;

    final Http2Client client;
    final Address address;

    /** The pool's notes: whether it is queued as available, and how many calls it was asked to take. */
    boolean listed;

    int claim;

    private final ConnectionPool pool;
    private @Nullable Outflow outflow;
    private @Nullable ClientConnection wire;
    /** Null if TLS chose HTTP/2, or has yet to choose. */
    private @Nullable Protocol tried;

    private boolean ready;
    private boolean retired;
    private boolean aborted;
    private boolean closed;
    private int requestsLeft;
    private int openingSeconds;
    private String closeCause = "the connection closed";

    PooledConnection(Http2Client client, ConnectionPool pool, Address address) {
        this.client = client;
        this.pool = pool;
        this.address = address;
    }

    void open() {
        Sockets.connectTo(
                client.loop,
                address.socket,
                this::connected,
                cause -> pool.failed(this, "can't connect to " + client.authority + ": " + cause));
    }

    /** How many calls it can start now. */
    int room() {
        return takesCalls() && wire().isWritable() ? Math.min(requestsLeft, freeStreams()) : 0;
    }

    boolean isCongested() {
        return takesCalls() && !wire().isWritable() && freeStreams() > 0;
    }

    int openCalls() {
        return wire == null ? 0 : wire.openCalls();
    }

    void requestFlush() {
        outflow().requestFlush();
    }

    void start(Call call, HttpRequest request) {
        wire().start(call, request);
        if (--requestsLeft == 0) {
            retire();
        }
    }

    /** The server has shown that it speaks the protocol. */
    void ready() {
        if (ready || closed) {
            roomChanged();
            return;
        }
        ready = true;
        requestsLeft = address.requestsPerConnection();
        if (tried == Protocol.TRY_HTTP2) {
            address.speaks(Protocol.HTTP2);
        } else if (tried == Protocol.TRY_HTTP1) {
            address.speaks(Protocol.HTTP1);
        }
        pool.ready(this, Math.min(requestsLeft, wire().freeStreams()));
    }

    void roomChanged() {
        if (retired) {
            closeIfDone();
        } else {
            pool.roomChanged(this);
        }
    }

    /** It takes no more calls, and closes after its last. */
    void retire() {
        if (!retired) {
            retired = true;
            pool.retired(this);
            closeIfDone();
        }
    }

    void answered(Call call) {
        int status = call.status;
        if (status == HttpServer.NEEDS_TLS) {
            client.warnOfTls("it speaks only TLS, so its URL must begin with https://");
        } else if (status == 502 || status == 503) {
            pool.unavailable(address);
        }
        client.finish(call, call.answer());
    }

    void wentSilent() {
        if (ready) {
            pool.unavailable(address);
        }
        abort(SILENT);
    }

    void abort(String cause) {
        closeCause = cause;
        aborted = true;
        if (outflow != null) {
            outflow.abort();
        }
    }

    String closeCause() {
        return closeCause;
    }

    void noteTrouble(Throwable cause) {
        TlsTrouble.of(cause).ifPresent(trouble -> {
            closeCause = trouble;
            tried = null;
            client.warnOfTls(trouble);
        });
    }

    private int freeStreams() {
        return Math.clamp(pool.streamCap() - openCalls(), 0, wire().freeStreams());
    }

    private boolean takesCalls() {
        return ready && !retired;
    }

    /** Later, because the protocol may be in the middle of reading a frame. */
    private void closeIfDone() {
        if (!closed && wire != null && wire.openCalls() == 0) {
            client.loop.execute(wire::closeIdle);
        }
    }

    private void connected(Channel channel) {
        outflow = new Outflow(client.loop, channel, () -> pool.fill(this));
        channel.closeFuture().addListener(_ -> {
            if (ready && !aborted && openCalls() > 0) {
                pool.lostCalls();
            }
            closed = true;
            retired = true;
            // By then the cause is known.
            client.loop.execute(this::leavePool);
        });
        if (client.isClosed()) {
            abort("the client was closed");
            return;
        }
        watchOpening();
        if (client.tls == null) {
            speak(channel, address.protocol());
            return;
        }
        Handshake handshake = new Handshake();
        channel.pipeline().addLast(handshake);
        Tls.dial(client.tls, channel, client.address);
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        tls.handshakeFuture().addListener(done -> {
            if (done.isSuccess()) {
                client.presented.note(client, tls.engine().getSession());
                channel.pipeline().remove(handshake);
                speakNegotiated(channel, tls.applicationProtocol());
            } else {
                noteTrouble(done.cause());
            }
        });
    }

    private void speakNegotiated(Channel channel, @Nullable String negotiated) {
        if (ApplicationProtocolNames.HTTP_2.equals(negotiated)) {
            install(channel, Protocol.HTTP2);
        } else if (ApplicationProtocolNames.HTTP_1_1.equals(negotiated)) {
            // Under TLS 1.3 a server refuses a client only after the handshake, so a request without effect goes first.
            speak(channel, address.protocol() == Protocol.HTTP1 ? Protocol.HTTP1 : Protocol.TRY_HTTP1);
        } else {
            speak(channel, address.protocol());
        }
    }

    private void speak(Channel channel, Protocol protocol) {
        tried = protocol;
        install(channel, protocol);
    }

    private void install(Channel channel, Protocol protocol) {
        if (protocol == Protocol.HTTP2 || protocol == Protocol.TRY_HTTP2) {
            Http2ClientConnection http2 = new Http2ClientConnection(this, channel, outflow());
            wire = http2;
            http2.open();
        } else {
            Http1ClientConnection http1 = new Http1ClientConnection(this, channel, outflow());
            wire = http1;
            http1.open(protocol == Protocol.TRY_HTTP1);
        }
    }

    private void watchOpening() {
        if (ready || closed) {
            return;
        }
        if (++openingSeconds > DEAD_AFTER_SECONDS) {
            wentSilent();
        } else {
            client.loop.schedule(client.second, this::watchOpening);
        }
    }

    private void leavePool() {
        if (ready) {
            pool.closed(this);
        } else if (tried == Protocol.TRY_HTTP2 && !closeCause.equals(SILENT)) {
            address.speaks(Protocol.TRY_HTTP1);
            pool.tryAgain(this);
        } else {
            address.speaks(Protocol.TRY_HTTP2);
            pool.failed(this, "no HTTP from " + client.authority + ": " + closeCause);
        }
    }

    private ClientConnection wire() {
        return Objects.requireNonNull(wire);
    }

    private Outflow outflow() {
        return Objects.requireNonNull(outflow);
    }

    /** Takes the errors until there is a protocol to take them. */
    private static final class Handshake extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext ctx, Throwable cause) {
            Sockets.closeOnError(ctx, cause);
        }
    }
}
