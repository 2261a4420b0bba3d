package larkspur.transport;

import static io.netty.handler.codec.http.HttpHeaderNames.CONNECTION;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.DATE;
import static io.netty.handler.codec.http.HttpHeaderNames.HOST;
import static io.netty.handler.codec.http.HttpHeaderNames.UPGRADE;
import static io.netty.handler.codec.http.HttpVersion.HTTP_1_0;
import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A server's side of HTTP/1.1. Pipelined requests are handled one at a time, so their effects and answers keep their order. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Http1ServerConnection extends SimpleChannelInboundHandler<HttpObject> implements Caller.Protocol {
    private static final int MAX_PIPELINED = 16;
    private static final long NEVER = Long.MAX_VALUE;
    private static final Pattern SCHEME_AND_HOST = Pattern.compile("^https?://[^/?]*");

    private final Caller caller;
    private final HttpResponseEncoder encoder = new HttpResponseEncoder();
    /** In order of arrival. The first is being answered; only the last can be incomplete. */
    private final Queue<Turn> turns = new ArrayDeque<>();

    private @Nullable Turn reading;
    private @Nullable Runnable whenWritable;
    private long firstByteSecond = NEVER;
    private long lastAnswerSecond = NEVER;
    private long inputEndedSecond = NEVER;
    private boolean discarding;
    private boolean answeredLast;
    private boolean advancing;

    private Http1ServerConnection(Caller caller) {
        this.caller = caller;
    }

    static Http1ServerConnection install(Caller caller) {
        Http1ServerConnection connection = new Http1ServerConnection(caller);
        caller.channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        caller.channel.pipeline().addLast(connection.new Decoder(), connection.encoder, connection);
        return connection;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext ctx, HttpObject part) {
        if (discarding) {
            return;
        }
        if (part instanceof io.netty.handler.codec.http.HttpRequest head) {
            begin(head);
        }
        if (part.decoderResult().isFailure()) {
            stopReading(
                    switch (part.decoderResult().cause()) {
                        case TooLongHttpLineException _ -> Unreadable.LINE_TOO_LONG;
                        case TooLongHttpHeaderException _ -> Unreadable.HEAD_TOO_LARGE;
                        case Throwable _ -> Unreadable.MALFORMED;
                    });
        } else if (part instanceof HttpMessage head && !hasValidHost(head)) {
            stopReading(Unreadable.NO_HOST);
        } else if (part instanceof HttpMessage head
                && HttpUtil.getContentLength(head, 0L) > caller.server.maxBodyBytes) {
            stopReading(Unreadable.bodyOver(caller.server.maxBodyBytes));
        } else if (part instanceof HttpContent content && reading != null) {
            read(reading, content);
        }
        advance();
        if (reading != null) {
            reading.holdMemory();
        }
    }

    /** RFC 9112, section 3.2. Only HTTP/1.0 may leave it out. */
    private static boolean hasValidHost(HttpMessage head) {
        int hosts = head.headers().getAll(HOST).size();
        return hosts == 1 || (hosts == 0 && head.protocolVersion().equals(HTTP_1_0));
    }

    private void begin(io.netty.handler.codec.http.HttpRequest head) {
        String target = head.uri().startsWith("/")
                ? head.uri()
                : SCHEME_AND_HOST.matcher(head.uri()).replaceFirst("");
        Headers headers = Headers.copyOf(head.headers());
        Turn turn = new Turn(head.method().name(), target, headers);
        turn.keepAlive = HttpUtil.isKeepAlive(head);
        turn.chunksAllowed = head.protocolVersion().equals(HTTP_1_1);
        turn.awaitsContinue = HttpUtil.is100ContinueExpected(head);
        if (caller.server.identity == null && head.headers().containsValue(UPGRADE, "h2c", true)) {
            turn.upgrade = UpgradeSettings.of(head.headers());
        }
        turns.add(turn);
        reading = turn;
    }

    private void read(Turn turn, HttpContent content) {
        if (!turn.append(content.content())) {
            stopReading(Unreadable.bodyOver(caller.server.maxBodyBytes));
        } else if (content instanceof LastHttpContent) {
            turn.holdMemory();
            reading = null;
            firstByteSecond = NEVER;
            discarding = !turn.keepAlive;
        }
    }

    /** Where the next request starts is now unknown, so this one is the last. */
    private void stopReading(Unreadable why) {
        Turn turn = reading;
        if (turn == null) {
            turn = new Turn("GET", "", Headers.NONE);
            turns.add(turn);
        }
        turn.refusal = why;
        turn.keepAlive = false;
        reading = null;
        firstByteSecond = NEVER;
        discarding = true;
    }

    /** Starts turns until one has to wait. An answer given at once comes back here, and must not recurse. */
    private void advance() {
        if (advancing) {
            return;
        }
        advancing = true;
        Turn turn;
        while ((turn = turns.peek()) != null && !turn.started && caller.channel.isWritable()) {
            if (turn.equals(reading)) {
                turn.sendContinue();
                break;
            }
            turn.start();
        }
        advancing = false;
        updateReading();
    }

    @Override
    public int requestsAhead() {
        return 1;
    }

    @Override
    public void updateReading() {
        caller.channel.config().setAutoRead(!caller.isResting() && (discarding || turns.size() < MAX_PIPELINED));
    }

    private void upgrade(Turn turn, Http2Settings settings) {
        FullHttpResponse switching = new DefaultFullHttpResponse(HTTP_1_1, HttpResponseStatus.SWITCHING_PROTOCOLS);
        switching.headers().add(CONNECTION, UPGRADE).add(UPGRADE, "h2c");
        caller.channel.write(switching);
        Http2ServerConnection http2 = new Http2ServerConnection(caller);
        http2.upgradeFrom(turn.toRequest(), settings);
        turns.remove().abandon();
        caller.switchTo(http2);
        caller.channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
        caller.channel.pipeline().remove(encoder);
        caller.channel.pipeline().addLast(http2).remove(this).remove(Decoder.class);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext ctx) {
        if (ctx.channel().isWritable()) {
            Runnable task = whenWritable;
            whenWritable = null;
            if (task != null) {
                task.run();
            }
            caller.server.loop.execute(this::advance);
        }
    }

    /** The caller has hung up, or has only closed its side and waits for answers. There is no telling which, so no write is begun. */
    @Override
    public void userEventTriggered(ChannelHandlerContext ctx, Object event) {
        if (!(event instanceof ChannelInputShutdownEvent)) {
            ctx.fireUserEventTriggered(event);
            return;
        }
        inputEndedSecond = caller.server.seconds();
        discarding = true;
        List<Turn> all = List.copyOf(turns);
        turns.clear();
        all.stream()
                .takeWhile(turn -> turn.started || (turn.isRead() && turn.upgrade == null && !turn.equals(reading)))
                .forEach(turns::add);
        all.stream().skip(turns.size()).forEach(Turn::abandon);
        turns.forEach(Turn::noteLeaving);
        reading = null;
        firstByteSecond = NEVER;
        if (turns.isEmpty() || answeredLast) {
            closeWhenSent();
        }
    }

    private void closeWhenSent() {
        caller.outflow.whenSent().addListener(_ -> caller.channel.close());
    }

    @Override
    public void channelInactive(ChannelHandlerContext ctx) {
        turns.forEach(Turn::abandon);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext ctx, Throwable cause) {
        Sockets.closeOnError(ctx, cause);
    }

    @Override
    public void refuseRequestsOlderThan(long second) {
        if (lastAnswerSecond < second || inputEndedSecond < second) {
            caller.outflow.abort();
        } else if (firstByteSecond < second
                && (turns.isEmpty() || turns.element().equals(reading))) {
            stopReading(Unreadable.TOO_SLOW);
            advance();
        }
    }

    @Override
    public boolean isIdle() {
        return turns.isEmpty();
    }

    /** Only an answer can say so, and the last one will. */
    @Override
    public void dismiss(boolean lastNotice) {}

    /** Notes when a request begins, which the decoder only tells once its head is complete. */
    private final class Decoder extends HttpRequestDecoder {
        /** What the objects of one field take, however short it is. */
        private static final int FIELD_BYTES = 128;

        private long headBytes;

        Decoder() {
            super(new HttpDecoderConfig()
                    .setMaxInitialLineLength(Http2Endpoint.MAX_HEAD_BYTES)
                    .setMaxHeaderSize(Http2Endpoint.MAX_HEAD_BYTES));
        }

        @Override
        protected void decode(ChannelHandlerContext ctx, ByteBuf in, List<Object> out) throws Exception {
            if (discarding) {
                in.skipBytes(in.readableBytes());
                return;
            }
            if (firstByteSecond == NEVER && in.isReadable() && in.getByte(in.readerIndex()) > ' ') {
                firstByteSecond = caller.server.seconds();
            }
            int start = in.readerIndex();
            super.decode(ctx, in, out);
            headBytes = out.isEmpty() ? headBytes + weigh(in, start, in.readerIndex()) : 0;
            caller.holdUndecoded(out.isEmpty() ? headBytes + in.readableBytes() : 0);
        }

        private static long weigh(ByteBuf in, int start, int end) {
            long bytes = 0;
            for (int index = start; index < end; index++) {
                bytes += in.getByte(index) == '\n' ? FIELD_BYTES : 1;
            }
            return bytes;
        }
    }

    private final class Turn extends ServerExchange {
        boolean keepAlive;
        boolean chunksAllowed;
        boolean awaitsContinue;
        boolean started;

        @Nullable
        Http2Settings upgrade;

        @Nullable
        Unreadable refusal;

        Turn(String method, String target, Headers headers) {
            super(caller, method, target, headers);
        }

        void sendContinue() {
            if (awaitsContinue) {
                awaitsContinue = false;
                caller.channel.write(new DefaultFullHttpResponse(HTTP_1_1, HttpResponseStatus.CONTINUE));
            }
        }

        void start() {
            started = true;
            if (refusal != null) {
                refuse(refusal);
            } else if (upgrade == null || turns.size() > 1) {
                dispatch();
            } else {
                upgrade(this, upgrade);
            }
        }

        @Override
        void writeWhole(int status, Headers headers, int length, byte[] body) {
            FullHttpResponse response = new DefaultFullHttpResponse(
                    HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
            if (length >= 0) {
                response.headers().setInt(CONTENT_LENGTH, length);
            }
            write(response, headers);
            finish();
        }

        @Override
        void writeStreamHead(int status, Headers headers) {
            HttpMessage head = new DefaultHttpResponse(HTTP_1_1, HttpResponseStatus.valueOf(status));
            HttpUtil.setTransferEncodingChunked(head, chunksAllowed);
            keepAlive &= chunksAllowed;
            write(head, headers);
        }

        @Override
        void writeBatch(ByteBuf bytes, boolean last, Runnable more) {
            caller.channel.write(last ? new DefaultLastHttpContent(bytes) : new DefaultHttpContent(bytes));
            if (last) {
                finish();
            } else if (caller.channel.isWritable()) {
                more.run();
            } else {
                whenWritable = more;
            }
        }

        private void write(HttpMessage head, Headers headers) {
            keepAlive &= !caller.server.isDraining() || turns.size() > 1;
            headers.forEach(head.headers()::add);
            head.headers().add(DATE, caller.server.date());
            if (!keepAlive || !chunksAllowed) {
                head.headers().add(CONNECTION, keepAlive ? "keep-alive" : "close");
            }
            // RFC 9110, section 15.5.22. HTTP/2 forbids both headers.
            if (caller.lacksTls()) {
                head.headers().add(UPGRADE, "TLS/1.3, HTTP/1.1").add(CONNECTION, UPGRADE);
            }
            caller.channel.write(head);
        }

        private void finish() {
            if (inputEndedSecond != NEVER && (turns.size() == 1 || !keepAlive)) {
                closeWhenSent();
                return;
            }
            if (keepAlive) {
                turns.remove();
                if (firstByteSecond != NEVER) {
                    firstByteSecond = caller.server.seconds();
                }
                if (!advancing && !turns.isEmpty()) {
                    caller.server.loop.execute(Http1ServerConnection.this::advance);
                }
                return;
            }
            // Closing with input unread would reset the connection, and could take the answer with it.
            discarding = true;
            answeredLast = true;
            caller.outflow.whenSent().addListener(_ -> {
                Tls.endOutput(caller.channel).addListener(_ -> ((SocketChannel) caller.channel).shutdownOutput());
                lastAnswerSecond = caller.server.seconds();
            });
        }
    }
}
