package larkspur.transport;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import larkspur.transport.HttpClient.InDoubt;
import larkspur.transport.HttpClient.NotSent;
import org.jspecify.annotations.Nullable;

/**
 * HTTP/1.1 on one connection of a client, one call at a time. A call whose connection
 * closes is in doubt, even if the server was only closing it for being idle.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Http1ClientConnection extends SimpleChannelInboundHandler<HttpObject> implements ClientConnection {
    /** The client closes first, so that no call crosses the server's close. The least patient common servers wait 2 s. */
    private static final int CLOSE_AFTER_IDLE_SECONDS = 1;

    private final PooledConnection pooled;
    private final Http2Client client;
    private final Channel channel;
    private final Outflow outflow;
    private @Nullable Call call;
    private boolean probing;
    private boolean keepAlive;
    private boolean everAnswered;
    private long idleSinceNanos;

    Http1ClientConnection(PooledConnection pooled, Channel channel, Outflow outflow) {
        this.pooled = pooled;
        this.client = pooled.client;
        this.channel = channel;
        this.outflow = outflow;
        this.idleSinceNanos = client.loop.nanoTime();
    }

    /** With {@code probe}, it only finds out whether the server speaks HTTP/1.1, and closes. */
    void open(boolean probe) {
        HttpDecoderConfig limits = new HttpDecoderConfig().setMaxHeaderSize(Http2Endpoint.MAX_HEAD_BYTES);
        channel.pipeline().addLast(new HttpClientCodec(limits, false, false), this);
        probing = probe;
        if (probe) {
            channel.write(encode(HttpRequest.of("OPTIONS", "/", Headers.NONE, HttpRequest.NO_BODY)));
        } else {
            pooled.ready();
            watch();
        }
    }

    @Override
    public int freeStreams() {
        return call == null ? 1 : 0;
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public int openCalls() {
        return call == null ? 0 : 1;
    }

    @Override
    public void start(Call started, HttpRequest request) {
        FullHttpRequest encoded;
        try {
            encoded = encode(request);
        } catch (IllegalArgumentException e) {
            client.finish(started, new NotSent("the request is not valid in HTTP/1.1"));
            return;
        }
        call = started;
        started.connection = this;
        channel.write(encoded);
    }

    @Override
    public void timeOut(Call late) {
        fail("timed out");
    }

    @Override
    public void closeIdle() {
        channel.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext ctx, HttpObject part) {
        Call current = call;
        if (part.decoderResult().isFailure()) {
            fail("the answer is cut short or is not HTTP/1.1");
        } else if (probing) {
            probing = false;
            pooled.ready();
            pooled.retire();
        } else if (current == null) {
            fail("the server answered what was not asked");
        } else if (part instanceof io.netty.handler.codec.http.HttpResponse head) {
            everAnswered = true;
            keepAlive = HttpUtil.isKeepAlive(head);
            failIf(client.answers.begin(current, head.status().code(), Headers.copyOf(head.headers())));
        } else if (part instanceof HttpContent piece && current.status != Call.NO_ANSWER) {
            failIf(client.answers.append(current, piece.content()));
            if (call != null && piece instanceof LastHttpContent && current.status >= 200) {
                answered(current);
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext ctx) {
        if (call != null && !everAnswered) {
            // Another kind of server may have taken the address over.
            pooled.address.speaks(Address.Protocol.TRY_HTTP2);
        }
        fail(pooled.closeCause());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext ctx, Throwable cause) {
        pooled.noteTrouble(cause);
        Sockets.closeOnError(ctx, cause);
    }

    private FullHttpRequest encode(HttpRequest request) {
        FullHttpRequest encoded = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.valueOf(request.method()),
                client.basePath + request.target(),
                Unpooled.wrappedBuffer(request.body()));
        encoded.headers().set(HttpHeaderNames.HOST, client.authority);
        request.headers().forEach(encoded.headers()::add);
        if (request.body().length > 0 || request.method().equals("POST")) {
            HttpUtil.setContentLength(encoded, request.body().length);
        }
        return encoded;
    }

    private void answered(Call current) {
        call = null;
        idleSinceNanos = client.loop.nanoTime();
        if (outflow.unsentBytes() > 0) {
            pooled.abort("the server answered before it had the whole request");
        } else if (!keepAlive) {
            pooled.retire();
        }
        pooled.answered(current);
        pooled.roomChanged();
    }

    private void failIf(@Nullable InDoubt failure) {
        if (failure != null) {
            fail(failure.cause());
        }
    }

    /** Closing is the only way to give up on a call, and it drops whatever of the request is unsent. */
    private void fail(String cause) {
        Call failed = call;
        call = null;
        pooled.abort(cause);
        if (failed != null) {
            client.finish(failed, new InDoubt(cause));
        }
    }

    private void watch() {
        if (!channel.isOpen()) {
            return;
        }
        if (call == null
                && client.loop.nanoTime() - idleSinceNanos >= CLOSE_AFTER_IDLE_SECONDS * client.second.toNanos()) {
            pooled.retire();
        } else {
            client.loop.schedule(client.second.dividedBy(2), this::watch);
        }
    }
}
