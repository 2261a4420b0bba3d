package larkspur.transport;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.DATE;
import static io.netty.handler.codec.http.HttpHeaderNames.EXPECT;
import static io.netty.handler.codec.http2.Http2CodecUtil.HTTP_UPGRADE_STREAM_ID;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import org.jspecify.annotations.Nullable;

/** A server's side of HTTP/2. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Http2ServerConnection extends Http2Endpoint implements Caller.Protocol {
    /** A repeated request packs into a dozen bytes, so the limit on a turn's bytes would let in enough to stall the loop. */
    private static final int REQUESTS_IN_A_TURN = 1000;

    private final Caller caller;
    private final Http2Connection.PropertyKey exchangeKey = connection().newKey();
    /** Those whose request has not ended. */
    private final Chain<StreamExchange> reading = new Chain<>();

    private @Nullable HttpRequest upgradeRequest;
    private int requestsInTurn;

    /** The request that asked for an upgrade, if one did, is handled once the client's settings have come. */
    Http2ServerConnection(Caller caller, @Nullable HttpRequest upgradeRequest) {
        super(true, caller.outflow);
        this.caller = caller;
        this.upgradeRequest = upgradeRequest;
        new Events().install();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext ctx) throws Exception {
        ctx.channel().config().setAutoRead(ctx.channel().isWritable());
        super.channelWritabilityChanged(ctx);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext ctx) throws Exception {
        requestsInTurn = 0;
        super.channelReadComplete(ctx);
    }

    /** The buffer in hand is still decoded. The next is read after other connections and timers have had their turn. */
    private void endTurn() {
        caller.channel.config().setAutoRead(false);
        caller.server.loop.execute(() -> caller.channel.config().setAutoRead(caller.channel.isWritable()));
    }

    @Override
    protected void handleServerHeaderDecodeSizeError(ChannelHandlerContext ctx, Http2Stream stream) {
        if (stream.getProperty(exchangeKey) == null) {
            new StreamExchange(stream, "GET", "", Headers.NONE).refuse(Unreadable.HEAD_TOO_LARGE);
            // Netty resets the stream next, which would drop a body that is still in the flow controller.
            flush(ctx);
        }
    }

    @Override
    protected void onStreamError(
            ChannelHandlerContext ctx, boolean outbound, Throwable cause, Http2Exception.StreamException error) {
        if (error.error() == Http2Error.REFUSED_STREAM && !connection().goAwaySent()) {
            openToRefuse(error.streamId());
        }
        super.onStreamError(ctx, outbound, cause, error);
    }

    /** Netty forgets a stream that is over the limit, and would close the connection when its body comes. */
    private void openToRefuse(int streamId) {
        connection().remote().maxActiveStreams(MAX_STREAMS + 1);
        try {
            connection().remote().createStream(streamId, false);
        } catch (Http2Exception e) {
            onConnectionError(context(), false, e, e);
        }
        connection().remote().maxActiveStreams(MAX_STREAMS);
    }

    @Override
    public void refuseRequestsOlderThan(long second) {
        while (!reading.isEmpty() && reading.first().startSecond < second) {
            StreamExchange slow = reading.removeFirst();
            slow.stopReading(Unreadable.TOO_SLOW);
            flush(context());
            reset(slow.stream.id());
        }
    }

    @Override
    public boolean isIdle() {
        return upgradeRequest != null || connection().numActiveStreams() == 0;
    }

    /** RFC 9113, section 6.8: the first GOAWAY refuses no stream, so none that is on its way is lost. */
    @Override
    public void dismiss(boolean lastNotice) {
        int lastStream = lastNotice ? connection().remote().lastStreamCreated() : Integer.MAX_VALUE;
        goAway(
                context(),
                lastStream,
                Http2Error.NO_ERROR.code(),
                Unpooled.EMPTY_BUFFER,
                context().newPromise());
    }

    private final class Events extends Listener {
        @Override
        public void onSettingsRead(ChannelHandlerContext ctx, Http2Settings settings) {
            HttpRequest request = upgradeRequest;
            if (request != null) {
                upgradeRequest = null;
                Http2Stream stream = connection().stream(HTTP_UPGRADE_STREAM_ID);
                StreamExchange exchange =
                        new StreamExchange(stream, request.method(), request.target(), request.headers());
                exchange.read(Unpooled.wrappedBuffer(request.body()), true);
            }
        }

        @Override
        void onHead(Http2Stream stream, Http2Headers head, boolean last) {
            StreamExchange exchange = stream.getProperty(exchangeKey);
            if (exchange == null) {
                exchange = begin(stream, head, last);
            }
            exchange.read(Unpooled.EMPTY_BUFFER, last);
        }

        private StreamExchange begin(Http2Stream stream, Http2Headers head, boolean last) {
            if (++requestsInTurn == REQUESTS_IN_A_TURN) {
                endTurn();
            }
            CharSequence method = head.method();
            CharSequence path = head.path();
            StreamExchange exchange =
                    new StreamExchange(stream, String.valueOf(method), String.valueOf(path), Headers.copyOf(head));
            if (!last) {
                reading.add(exchange.unread);
            }
            if (method == null || path == null || head.scheme() == null) {
                exchange.stopReading(Unreadable.MALFORMED);
            } else if (!last && head.getLong(CONTENT_LENGTH, 0) > caller.server.maxBodyBytes) {
                exchange.stopReading(Unreadable.bodyOver(caller.server.maxBodyBytes));
            } else if (!last && head.contains(EXPECT, "100-continue", true)) {
                writeHead(stream, new DefaultHttp2Headers().status(HttpResponseStatus.CONTINUE.codeAsText()), false);
            }
            return exchange;
        }

        @Override
        void onBody(Http2Stream stream, ByteBuf data, boolean last) {
            StreamExchange exchange = stream.getProperty(exchangeKey);
            if (exchange != null) {
                exchange.read(data, last);
            }
        }

        @Override
        public void onStreamClosed(Http2Stream stream) {
            StreamExchange exchange = stream.getProperty(exchangeKey);
            if (exchange != null) {
                exchange.unread.remove();
                exchange.abandon();
            }
        }
    }

    private final class StreamExchange extends ServerExchange {
        final Http2Stream stream;
        final Chain.Link<StreamExchange> unread = new Chain.Link<>(this);
        private boolean refused;

        StreamExchange(Http2Stream stream, String method, String target, Headers headers) {
            super(caller, method, target, headers);
            this.stream = stream;
            stream.setProperty(exchangeKey, this);
        }

        void read(ByteBuf piece, boolean last) {
            if (last) {
                unread.remove();
            }
            if (refused) {
                return;
            }
            if (!append(piece)) {
                stopReading(Unreadable.bodyOver(caller.server.maxBodyBytes));
            } else if (last) {
                dispatch();
            } else {
                holdMemory();
            }
        }

        /** The rest of the body is discarded. A reset would be shorter, but some clients then drop the answer. */
        void stopReading(Unreadable why) {
            if (!refused) {
                refused = true;
                refuse(why);
            }
        }

        @Override
        void writeWhole(int status, Headers headers, int length, byte[] body) {
            // The stream's end marks the body's. Without a length, one head is like the next and costs both sides less.
            Headers all = length > body.length
                    ? headers.with(CONTENT_LENGTH, Headers.encode(Integer.toString(length)))
                    : headers;
            writeHead(stream, head(status, all), body.length == 0);
            if (body.length > 0 && !tryWriteBody(stream, body)) {
                holdUntil(writeBody(stream.id(), body), body.length);
            }
        }

        @Override
        boolean fitsAtOnce(int length) {
            return fits(stream, length);
        }

        @Override
        void writeAtOnce(int status, Headers headers, byte[] bytes, int length) {
            writeHead(stream, head(status, headers), false);
            writeFittingBody(stream, bytes, length);
        }

        @Override
        void writeStreamHead(int status, Headers headers) {
            writeHead(stream, head(status, headers), false);
        }

        @Override
        void writeBatch(ByteBuf bytes, boolean last, Runnable more) {
            int size = bytes.readableBytes();
            ChannelFuture passed = writeBody(stream.id(), bytes, last);
            holdUntil(passed, size);
            if (!last) {
                passed.addListener(_ -> more.run());
            }
            flush(context());
        }

        private void holdUntil(ChannelFuture passed, int bytes) {
            caller.hold(bytes);
            passed.addListener(_ -> caller.hold(-bytes));
        }

        private Http2Headers head(int status, Headers headers) {
            return ReadOnlyHttp2Headers.serverHeaders(
                    false,
                    HttpResponseStatus.valueOf(status).codeAsText(),
                    headers.with(DATE, caller.server.date()).encoded());
        }
    }
}
