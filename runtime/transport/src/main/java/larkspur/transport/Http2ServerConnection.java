package larkspur.transport;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.DATE;
import static io.netty.handler.codec.http2.Http2CodecUtil.HTTP_UPGRADE_STREAM_ID;
import static io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName.STATUS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.AsciiString;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A server's side of HTTP/2. It acts on no request that it has refused, or that lies past its GOAWAY. */
final class Http2ServerConnection extends Http2Endpoint<Http2ServerConnection.StreamExchange>
        implements Caller.Protocol {
    /** A repeated request packs into a dozen bytes, so the limit on a turn's bytes would let in enough to stall the loop. */
    private static final int REQUESTS_IN_A_TURN = 1000;

    private final Caller caller;
    private final Inflow inflow;
    /** Those whose request has not ended, apart from the newest. */
    private final Chain<StreamExchange> reading = new Chain<>();
    /** Its body is nearly always the next frame, so it is timed and counted only if something else comes first. */
    private @Nullable StreamExchange newest;

    private @Nullable HttpRequest upgradeRequest;
    private int requestsInTurn;
    private int lastStreamToServe = Integer.MAX_VALUE;
    private int highestReset;

    Http2ServerConnection(Caller caller) {
        super(true, caller.channel, caller.outflow);
        this.caller = caller;
        this.inflow = new Inflow(caller.server.loop, channel, Poller.Kind.REQUESTS);
    }

    /** The request that asked for an upgrade is handled once the client's preface has come. */
    void upgradeFrom(HttpRequest request, Http2Settings settings) {
        upgradeRequest = request;
        lastStreamId = HTTP_UPGRADE_STREAM_ID;
        try {
            apply(settings);
        } catch (Http2Exception e) {
            throw new IllegalStateException("Valid settings apply while no stream is open", e);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext ctx) {
        updateReading();
        super.channelWritabilityChanged(ctx);
    }

    /** A page's few files, and the request behind them. */
    @Override
    public int requestsAhead() {
        return 4;
    }

    @Override
    public void updateReading() {
        inflow.pause(caller.isResting() || !channel.isWritable());
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext ctx) throws Exception {
        requestsInTurn = 0;
        super.channelReadComplete(ctx);
    }

    /** The buffer in hand is still decoded. The next is read after other connections and timers have had their turn. */
    private void endTurn() {
        inflow.pause(true);
        caller.server.loop.execute(this::updateReading);
    }

    @Override
    public void refuseRequestsOlderThan(long second) {
        while (!reading.isEmpty() && reading.first().startSecond < second) {
            StreamExchange slow = reading.removeFirst();
            slow.stopReading(Unreadable.TOO_SLOW);
            reset(slow.stream, Http2Error.CANCEL);
        }
    }

    @Override
    public boolean isIdle() {
        return streams.size() == 0;
    }

    /** RFC 9113, section 6.8: the first GOAWAY refuses no stream, so none that is on its way is lost. */
    @Override
    public void dismiss(boolean lastNotice) {
        if (lastNotice) {
            goAway(Http2Error.NO_ERROR);
        } else {
            writer.goAway(lastStreamToServe, Http2Error.NO_ERROR);
        }
    }

    @Override
    void goAway(Http2Error error) {
        if (lastStreamId < lastStreamToServe || error != Http2Error.NO_ERROR) {
            lastStreamToServe = Math.min(lastStreamToServe, lastStreamId);
            writer.goAway(lastStreamToServe, error);
        }
    }

    @Override
    void onSettings(Http2Settings settings) {
        HttpRequest request = upgradeRequest;
        if (request != null) {
            upgradeRequest = null;
            Http2Stream<StreamExchange> stream = open(HTTP_UPGRADE_STREAM_ID);
            stream.headRead = true;
            stream.receiving = false;
            new StreamExchange(stream, request.method(), request.target(), request.headers())
                    .read(Unpooled.wrappedBuffer(request.body()), true);
        }
    }

    @Override
    @Nullable
    Http2Stream<StreamExchange> onUnknownStream(int id) throws Http2Exception {
        if (id % 2 == 0 || (id <= lastStreamId && id > highestReset)) {
            throw Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, "Stream %d can't be opened", id);
        }
        if (id <= lastStreamId) {
            // Trailers that crossed a reset.
            return null;
        }
        if (++requestsInTurn == REQUESTS_IN_A_TURN) {
            endTurn();
        }
        if (id > lastStreamToServe || streams.size() >= MAX_STREAMS) {
            lastStreamId = id;
            sendReset(id, Http2Error.REFUSED_STREAM);
            return null;
        }
        return open(id);
    }

    /** A head that could not be decoded opens its stream all the same. */
    @Override
    void onStreamError(Http2Exception.StreamException error) throws Http2Exception {
        Http2Stream<StreamExchange> stream = error.streamId() > lastStreamId ? onUnknownStream(error.streamId()) : null;
        if (stream != null && error instanceof Http2Exception.HeaderListSizeException) {
            new StreamExchange(stream, "GET", "", Headers.NONE).refuse(Unreadable.HEAD_TOO_LARGE);
        }
        super.onStreamError(error);
    }

    @Override
    void sendReset(int streamId, Http2Error error) {
        highestReset = Math.max(highestReset, streamId);
        super.sendReset(streamId, error);
    }

    @Override
    void onHead(Http2Stream<StreamExchange> stream, Head head, boolean last) {
        trackNewest();
        AsciiString method = head.method();
        AsciiString path = head.path();
        Headers fields = head.fields();
        StreamExchange exchange = new StreamExchange(stream, String.valueOf(method), String.valueOf(path), fields);
        if (!last) {
            newest = exchange;
        }
        if (method == null || path == null || head.scheme() == null) {
            exchange.stopReading(Unreadable.MALFORMED);
        } else if (last) {
            exchange.dispatch();
        } else if (head.contentLength() > caller.server.maxBodyBytes) {
            exchange.stopReading(Unreadable.bodyOver(caller.server.maxBodyBytes));
        } else if ("100-continue".equalsIgnoreCase(fields.get("expect"))) {
            heads.begin(STATUS.value(), HttpResponseStatus.CONTINUE.codeAsText());
            sendHead(stream, false);
        }
    }

    @Override
    void onBody(Http2Stream<StreamExchange> stream, ByteBuf piece, boolean last) {
        Objects.requireNonNull(stream.owner).read(piece, last);
    }

    @Override
    void onClosed(Http2Stream<StreamExchange> stream) {
        if (stream.owner != null) {
            stream.owner.stopTiming();
            stream.owner.abandon();
        }
    }

    @Override
    void onInputRead() {
        trackNewest();
        caller.holdUndecoded(reader.unfinishedBytes());
    }

    private void trackNewest() {
        StreamExchange exchange = newest;
        newest = null;
        if (exchange != null && exchange.stream.receiving) {
            exchange.unread = new Chain.Link<>(exchange);
            reading.add(exchange.unread);
            if (!exchange.refused) {
                exchange.holdMemory();
            }
        }
    }

    final class StreamExchange extends ServerExchange {
        private final Http2Stream<StreamExchange> stream;
        private Chain.@Nullable Link<StreamExchange> unread;
        private boolean refused;

        private StreamExchange(Http2Stream<StreamExchange> stream, String method, String target, Headers headers) {
            super(caller, method, target, headers);
            this.stream = stream;
            stream.owner = this;
        }

        private void read(ByteBuf piece, boolean last) {
            if (last) {
                stopTiming();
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

        private void stopTiming() {
            if (unread != null) {
                unread.remove();
            }
        }

        /** The rest of the body is discarded. A reset would be shorter, but some clients then drop the answer. */
        private void stopReading(Unreadable why) {
            if (!refused) {
                refused = true;
                refuse(why);
            }
        }

        @Override
        public void noteCrowd(boolean isPartOfOne) {
            inflow.noteCrowd(isPartOfOne);
        }

        @Override
        void writeWhole(int status, Headers headers, int length, byte[] body) {
            // The stream's end marks the body's. Without a length, one head is like the next and costs both sides less.
            Headers all = length > body.length
                    ? headers.with(CONTENT_LENGTH, Headers.encode(Integer.toString(length)))
                    : headers;
            writeHead(status, all, body.length == 0);
            if (body.length == 0) {
                return;
            }
            if (fitsAtOnce(body.length)) {
                sendAtOnce(stream, body, body.length);
            } else {
                writeBatch(Unpooled.wrappedBuffer(body), true, () -> {});
            }
        }

        @Override
        boolean fitsAtOnce(int length) {
            return flow.fits(stream, length);
        }

        @Override
        void writeAtOnce(int status, Headers headers, byte[] bytes, int length) {
            writeHead(status, headers, false);
            sendAtOnce(stream, bytes, length);
        }

        @Override
        void writeStreamHead(int status, Headers headers) {
            writeHead(status, headers, false);
        }

        @Override
        void writeBatch(ByteBuf bytes, boolean last, Runnable more) {
            int size = bytes.readableBytes();
            caller.hold(size);
            queue(stream, bytes, last, () -> {
                caller.hold(-size);
                if (!last) {
                    more.run();
                }
            });
        }

        private void writeHead(int status, Headers headers, boolean last) {
            heads.begin(STATUS.value(), HttpResponseStatus.valueOf(status).codeAsText())
                    .add(headers)
                    .add(DATE, caller.server.date());
            sendHead(stream, last);
        }
    }
}
