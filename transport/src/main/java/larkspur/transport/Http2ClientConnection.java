package larkspur.transport;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import larkspur.transport.HttpClient.InDoubt;
import larkspur.transport.HttpClient.NotSent;
import larkspur.transport.HttpClient.Result;
import org.jspecify.annotations.Nullable;

/** HTTP/2 on one connection of a client. A call that has started here is in doubt until the server answers or disowns it. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Http2ClientConnection extends Http2Endpoint implements ClientConnection {
    private static final int MAX_BLOCKED_BYTES = 256 << 10;
    private static final int PING_AFTER_SECONDS = 2;
    /** Well before a server or a firewall would drop the connection, perhaps under a new call. */
    private static final int CLOSE_AFTER_IDLE_SECONDS = 20;

    private static final InDoubt TIMED_OUT = new InDoubt("timed out");
    private static final InDoubt NO_STATUS = new InDoubt("the answer has no status");

    private final PooledConnection pooled;
    private final Http2Client client;
    private final Channel channel;
    private final Outflow outflow;
    private final AsciiString authority;
    private final Http2Connection.PropertyKey callKey = connection().newKey();
    /** Fewer than the open streams once calls have timed out without a reset. */
    private int openCalls;

    private int resets;
    private boolean wentAway;
    private int nextStreamId = 1;
    private int lastStreamOfServer = Integer.MAX_VALUE;
    /** Nothing has been read since connecting, or since the last call started. */
    private boolean unanswered = true;

    private int silentSeconds;
    private int idleSeconds;
    /** Bodies in the flow controller, which the channel's writability doesn't count. */
    private int blockedBytes;

    Http2ClientConnection(PooledConnection pooled, Channel channel, Outflow outflow) {
        super(false, outflow);
        this.pooled = pooled;
        this.client = pooled.client;
        this.channel = channel;
        this.outflow = outflow;
        this.authority = Headers.encode(client.authority);
        new Events().install();
    }

    void open() {
        channel.pipeline().addLast(this);
        watch();
    }

    @Override
    public int freeStreams() {
        return Math.max(
                0,
                connection().local().maxActiveStreams() - connection().local().numActiveStreams());
    }

    @Override
    public boolean isWritable() {
        return blockedBytes < MAX_BLOCKED_BYTES && channel.isWritable();
    }

    @Override
    public boolean hasCalls() {
        return openCalls > 0;
    }

    @Override
    public void closeIdle() {
        channel.close();
    }

    @Override
    public void start(Call call, HttpRequest request) {
        Http2Stream stream;
        try {
            stream = connection().local().createStream(nextStreamId, false);
            nextStreamId += 2;
        } catch (Http2Exception e) {
            pooled.retire();
            client.finish(call, new NotSent("no stream could be opened: " + e.getMessage()));
            return;
        }
        unanswered = true;
        idleSeconds = 0;
        openCalls++;
        call.connection = this;
        call.streamId = stream.id();
        stream.setProperty(callKey, call);
        boolean hasBody = request.body().length > 0;
        writeHead(stream, head(request), !hasBody);
        if (hasBody && !tryWriteBody(stream, request.body())) {
            queueBody(call, request.body());
        }
        call.writtenUpTo = outflow.writtenBytes();
        if (call.streamId >= client.lastStreamId) {
            pooled.retire();
        }
    }

    /** States a body's length, since a proxy would otherwise pass it on in chunks, which some servers refuse. */
    private Http2Headers head(HttpRequest request) {
        Headers fields = request.body().length == 0
                ? request.headers()
                : request.headers().with(CONTENT_LENGTH, Headers.encode(Integer.toString(request.body().length)));
        return ReadOnlyHttp2Headers.clientHeaders(
                false,
                HttpMethod.valueOf(request.method()).asciiName(),
                Headers.encode(client.basePath.isEmpty() ? request.target() : client.basePath + request.target()),
                (client.tls == null ? HttpScheme.HTTP : HttpScheme.HTTPS).name(),
                authority,
                fields.encoded());
    }

    private void queueBody(Call call, byte[] body) {
        blockedBytes += body.length;
        writeBody(call.streamId, body).addListener(_ -> {
            call.writtenUpTo = outflow.writtenBytes();
            blockedBytes -= body.length;
            pooled.roomChanged();
        });
        if (blockedBytes >= MAX_BLOCKED_BYTES) {
            flush(context());
        }
    }

    @Override
    public void timeOut(Call call) {
        // Bytes can't be taken out of the middle of a connection, and these must not leave now.
        if (call.writtenUpTo > outflow.sentBytes()) {
            pooled.abort("the server is not reading");
        }
        end(connection().stream(call.streamId), TIMED_OUT);
    }

    @Override
    public void channelRead(ChannelHandlerContext ctx, Object bytes) throws Exception {
        unanswered = false;
        silentSeconds = 0;
        super.channelRead(ctx, bytes);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext ctx) throws Exception {
        super.channelWritabilityChanged(ctx);
        pooled.roomChanged();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext ctx, Throwable cause) {
        pooled.noteTrouble(cause);
        super.exceptionCaught(ctx, cause);
    }

    private void watch() {
        if (!channel.isOpen()) {
            return;
        }
        boolean noCalls = !hasCalls();
        if (noCalls && ++idleSeconds > CLOSE_AFTER_IDLE_SECONDS) {
            pooled.retire();
        } else if (unanswered || !noCalls) {
            countSilence();
        }
        client.loop.schedule(client.second, this::watch);
    }

    private void countSilence() {
        if (++silentSeconds > PooledConnection.DEAD_AFTER_SECONDS) {
            pooled.wentSilent();
        } else if (silentSeconds == PING_AFTER_SECONDS) {
            encoder().writePing(context(), false, 0, context().newPromise());
        }
    }

    /** Gives up on a stream that is still open. */
    private void end(Http2Stream stream, Result result) {
        Call call = detach(stream);
        cancel(stream);
        if (call != null) {
            client.finish(call, result);
        }
    }

    /** Past the limit on resets a stream is left to end with its connection, unless some of its request could still leave. */
    private void cancel(Http2Stream stream) {
        if (resets < client.limits.resets() || stream.state().localSideOpen()) {
            resets++;
            reset(stream.id());
        }
        if (resets >= client.limits.resets()) {
            pooled.retire();
        }
        pooled.roomChanged();
    }

    private @Nullable Call detach(Http2Stream stream) {
        Call call = stream.removeProperty(callKey);
        if (call != null) {
            openCalls--;
        }
        return call;
    }

    private final class Events extends Listener {
        @Override
        public void onSettingsRead(ChannelHandlerContext ctx, Http2Settings settings) {
            // Nothing starts before these, which show that the server speaks HTTP/2 and how many streams it takes.
            pooled.ready();
        }

        @Override
        void onHead(Http2Stream stream, Http2Headers head, boolean last) {
            Call call = stream.getProperty(callKey);
            if (call == null) {
                return;
            }
            if (call.answer == null || call.answer.status() < 200) {
                int status = head.getInt(Http2Headers.PseudoHeaderName.STATUS.value(), 0);
                InDoubt failure = client.answers.begin(call, status, Headers.copyOf(head));
                if (failure != null) {
                    end(stream, failure);
                    return;
                }
            }
            if (last) {
                answered(stream, call);
            }
        }

        @Override
        void onBody(Http2Stream stream, ByteBuf data, boolean last) {
            Call call = stream.getProperty(callKey);
            if (call == null) {
                return;
            }
            InDoubt failure = call.answer == null ? NO_STATUS : client.answers.append(call, data);
            if (failure != null) {
                end(stream, failure);
            } else if (last) {
                answered(stream, call);
            }
        }

        private void answered(Http2Stream stream, Call call) {
            Call.Answer answer = call.answer;
            if (answer == null || answer.status() < 200) {
                end(stream, NO_STATUS);
                return;
            }
            detach(stream);
            if (stream.state().localSideOpen()) {
                cancel(stream);
            }
            pooled.answered(call, answer);
        }

        @Override
        public void onRstStreamRead(ChannelHandlerContext ctx, int streamId, long code) {
            closed(
                    connection().stream(streamId),
                    code == Http2Error.REFUSED_STREAM.code(),
                    "the server reset the stream");
        }

        @Override
        public void onGoAwayRead(ChannelHandlerContext ctx, int lastStreamId, long code, ByteBuf debugData) {
            lastStreamOfServer = Math.min(lastStreamOfServer, lastStreamId);
            if (code == Http2Error.NO_ERROR.code() && lastStreamId < Integer.MAX_VALUE && !wentAway) {
                wentAway = true;
                pooled.address.wentAwayAfter((lastStreamId + 1) / 2);
            }
            pooled.retire();
        }

        @Override
        public void onStreamClosed(Http2Stream stream) {
            closed(
                    stream,
                    stream.id() > lastStreamOfServer,
                    channel.isOpen() ? "the stream was closed" : pooled.closeCause());
            pooled.roomChanged();
        }

        /** RFC 9113, section 8.7: a stream that is refused, or lies past a GOAWAY, was not processed. */
        private void closed(Http2Stream stream, boolean disowned, String cause) {
            Call call = detach(stream);
            if (call != null) {
                client.finish(
                        call,
                        disowned && call.answer == null
                                ? new NotSent("the server refused the stream")
                                : new InDoubt(cause));
            }
        }
    }
}
