package larkspur.transport;

import static io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName.AUTHORITY;
import static io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName.METHOD;
import static io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName.PATH;
import static io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName.SCHEME;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.AsciiString;
import java.util.HashMap;
import java.util.Map;
import larkspur.transport.HttpClient.InDoubt;
import larkspur.transport.HttpClient.Result;
import org.jspecify.annotations.Nullable;

/**
 * HTTP/2 on one connection of a client. A call that has started here is in doubt until it is answered. RFC 9113, section 8.7, says
 * that a refused stream and one past a GOAWAY were not processed, but HAProxy also refuses streams that it has passed on.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Http2ClientConnection extends Http2Endpoint<Call> implements ClientConnection {
    private static final int MAX_BLOCKED_BYTES = 256 << 10;
    private static final int PING_AFTER_SECONDS = 2;

    /** More than a provider has. Paths that name an order or a customer never repeat, and would only churn HPACK's table. */
    private static final int MOST_USUAL_PATHS = 16;

    /** Well before a server or a firewall would drop the connection, perhaps under a new call. */
    private static final int CLOSE_AFTER_IDLE_SECONDS = 20;

    private static final InDoubt TIMED_OUT = new InDoubt("timed out");
    private static final InDoubt NO_STATUS = new InDoubt("the answer has no status");
    private static final InDoubt RESET = new InDoubt("the server reset the stream");
    private static final InDoubt SENT_AWAY = new InDoubt("the server went away");

    private final PooledConnection pooled;
    private final Http2Client client;
    private final Outflow outflow;
    private final AsciiString authority;
    private final Map<String, AsciiString> usualPaths = new HashMap<>();
    /** Fewer than the open streams once calls have timed out without a reset. */
    private int openCalls;

    private int resets;
    private boolean wentAway;
    private int maxStreams = Integer.MAX_VALUE;
    /** Nothing has been read since connecting, or since the last call started. */
    private boolean unanswered = true;

    private int silentSeconds;
    private int idleSeconds;
    /** Bodies in the flow controller, which the channel's writability doesn't count. */
    private int blockedBytes;

    Http2ClientConnection(PooledConnection pooled, Channel channel, Outflow outflow) {
        super(false, channel, outflow);
        this.pooled = pooled;
        this.client = pooled.client;
        this.outflow = outflow;
        this.authority = Headers.encode(client.authority);
    }

    void open() {
        var _ = new Inflow(client.loop, channel, Poller.Kind.ANSWERS);
        channel.pipeline().addLast(this);
        watch();
    }

    @Override
    public int freeStreams() {
        return Math.max(0, maxStreams - streams.size());
    }

    @Override
    public boolean isWritable() {
        return blockedBytes < MAX_BLOCKED_BYTES && channel.isWritable();
    }

    @Override
    public int openCalls() {
        return openCalls;
    }

    @Override
    public void closeIdle() {
        channel.close();
    }

    @Override
    public void start(Call call, HttpRequest request) {
        Http2Stream<Call> stream = open(call, lastStreamId == 0 ? 1 : lastStreamId + 2);
        unanswered = true;
        idleSeconds = 0;
        openCalls++;
        call.connection = this;
        stream.owner = call;
        byte[] body = request.body();
        encodeHead(request);
        sendHead(stream, body.length == 0);
        if (body.length > 0 && flow.fits(stream, body.length)) {
            sendAtOnce(stream, body, body.length);
        } else if (body.length > 0) {
            queueBody(stream, call, body);
        }
        call.writtenUpTo = outflow.writtenBytes();
        if (call.id >= client.lastStreamId) {
            pooled.retire();
        }
    }

    /** States a body's length, since a proxy would otherwise pass it on in chunks, which some servers refuse. */
    private void encodeHead(HttpRequest request) {
        boolean post = request.method().equals("POST");
        heads.begin(METHOD.value(), (post ? HttpMethod.POST : HttpMethod.valueOf(request.method())).asciiName());
        AsciiString usualPath = post && request.query().isEmpty() ? usualPath(request.path()) : null;
        if (usualPath != null) {
            heads.addRepeating(PATH.value(), usualPath);
        } else {
            heads.add(PATH.value(), encodeTarget(request.target()));
        }
        heads.addRepeating(SCHEME.value(), (client.tls == null ? HttpScheme.HTTP : HttpScheme.HTTPS).name())
                .addRepeating(AUTHORITY.value(), authority)
                .add(request.headers());
        if (request.body().length > 0) {
            heads.addContentLength(request.body().length);
        }
    }

    /** Null unless the path is among the first that were posted to. */
    private @Nullable AsciiString usualPath(String path) {
        AsciiString known = usualPaths.get(path);
        return known == null && usualPaths.size() < MOST_USUAL_PATHS
                ? usualPaths.computeIfAbsent(path, this::encodeTarget)
                : known;
    }

    private AsciiString encodeTarget(String target) {
        return Headers.encode(client.basePath.isEmpty() ? target : client.basePath + target);
    }

    private void queueBody(Http2Stream<Call> stream, Call call, byte[] body) {
        blockedBytes += body.length;
        queue(stream, Unpooled.wrappedBuffer(body), true, () -> {
            call.writtenUpTo = outflow.writtenBytes();
            blockedBytes -= body.length;
            pooled.roomChanged();
        });
    }

    @Override
    public void timeOut(Call call) {
        // Bytes can't be taken out of the middle of a connection, and these must not leave now.
        if (call.writtenUpTo > outflow.sentBytes()) {
            pooled.abort("the server is not reading");
        }
        end(call, TIMED_OUT);
    }

    @Override
    public void channelRead(ChannelHandlerContext ctx, Object bytes) throws Exception {
        unanswered = false;
        silentSeconds = 0;
        super.channelRead(ctx, bytes);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext ctx) {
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
        boolean noCalls = openCalls == 0;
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
            writer.ping(false, 0);
        }
    }

    /** Nothing starts before these, which show that the server speaks HTTP/2 and how many streams it takes. */
    @Override
    void onSettings(Http2Settings settings) {
        Long limit = settings.maxConcurrentStreams();
        if (limit != null) {
            maxStreams = (int) Math.min(limit, Integer.MAX_VALUE);
        }
        pooled.ready();
    }

    @Override
    @Nullable
    Http2Stream<Call> onUnknownStream(int id) throws Http2Exception {
        return openOrClosed(id);
    }

    @Override
    void onHead(Http2Stream<Call> stream, Head head, boolean last) {
        Call call = stream.owner;
        if (call != null) {
            goOn(stream, call, client.answers.begin(call, head.statusCode(), head.fields()), last);
        }
    }

    @Override
    void onBody(Http2Stream<Call> stream, ByteBuf piece, boolean last) {
        Call call = stream.owner;
        if (call != null) {
            goOn(stream, call, stream.headRead ? client.answers.append(call, piece) : NO_STATUS, last);
        }
    }

    @Override
    void onReset(Http2Stream<Call> stream, long errorCode) {
        finish(stream, RESET);
    }

    @Override
    void onGoAway(int lastStreamOfServer, long errorCode) {
        if (errorCode == Http2Error.NO_ERROR.code() && lastStreamOfServer < Integer.MAX_VALUE && !wentAway) {
            wentAway = true;
            pooled.address.wentAwayAfter((lastStreamOfServer + 1) / 2);
        }
        pooled.retire();
        for (Http2Stream<Call> stream : streams.after(lastStreamOfServer)) {
            finish(stream, SENT_AWAY);
            close(stream);
        }
    }

    @Override
    void onClosed(Http2Stream<Call> stream) {
        if (stream.owner != null) {
            finish(stream, new InDoubt(channel.isOpen() ? "the stream was closed" : pooled.closeCause()));
        }
    }

    @Override
    void onInputRead() {
        pooled.roomChanged();
    }

    @Override
    void goAway(Http2Error error) {
        writer.goAway(0, error);
    }

    /** A part of the answer has been read, or has failed. */
    private void goOn(Http2Stream<Call> stream, Call call, @Nullable InDoubt failure, boolean last) {
        if (failure != null) {
            end(stream, failure);
        } else if (last && !stream.headRead) {
            end(stream, NO_STATUS);
        } else if (last) {
            detach(stream);
            if (stream.sending) {
                cancel(stream);
            }
            pooled.answered(call);
        }
    }

    /** Gives up on a stream that is still open. */
    private void end(Http2Stream<Call> stream, Result result) {
        Call call = detach(stream);
        cancel(stream);
        if (call != null) {
            client.finish(call, result);
        }
    }

    /** Past the limit on resets a stream is left to end with its connection, unless some of its request could still leave. */
    private void cancel(Http2Stream<Call> stream) {
        if (resets < client.limits.resets() || stream.sending) {
            resets++;
            reset(stream, Http2Error.CANCEL);
        }
        if (resets >= client.limits.resets()) {
            pooled.retire();
        }
        pooled.roomChanged();
    }

    private void finish(Http2Stream<Call> stream, Result result) {
        Call call = detach(stream);
        if (call != null) {
            client.finish(call, result);
        }
    }

    private @Nullable Call detach(Http2Stream<Call> stream) {
        Call call = stream.owner;
        if (call != null) {
            stream.owner = null;
            openCalls--;
        }
        return call;
    }
}
