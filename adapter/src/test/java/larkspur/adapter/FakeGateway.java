package larkspur.adapter;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;

/** The HTTP server of {@link FakeStripe}. Unlike the product's, it lets a test move its clock, which also times its connections out. */
@SuppressWarnings("FutureReturnValueIgnored")
final class FakeGateway implements AutoCloseable {
    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    /** The connections on which it is the client's turn to send. */
    private final ChannelGroup awaited = new DefaultChannelGroup(loop.next());

    private final Function<HttpRequest, Optional<HttpResponse>> api;
    private final Channel listener;
    private Duration ahead = Duration.ZERO;

    /** The API may block. If it gives no answer, the connection closes. */
    FakeGateway(Function<HttpRequest, Optional<HttpResponse>> api) {
        this.api = api;
        listener = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        awaited.add(channel);
                        channel.pipeline()
                                .addLast(new HttpServerCodec(), new HttpObjectAggregator(1 << 16), new Connection());
                    }
                })
                .bind("127.0.0.1", 0)
                .syncUninterruptibly()
                .channel();
    }

    int port() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    void pass(Duration time) {
        loop.submit(() -> {
                    ahead = ahead.plus(time);
                    awaited.close();
                })
                .syncUninterruptibly();
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private final class Connection extends SimpleChannelInboundHandler<FullHttpRequest> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest message) {
            Channel channel = context.channel();
            awaited.remove(channel);
            Headers headers = Headers.of();
            for (var header : message.headers()) {
                headers = headers.with(header.getKey().toLowerCase(Locale.ROOT), header.getValue());
            }
            QueryStringDecoder target = new QueryStringDecoder(message.uri());
            HttpRequest request = new HttpRequest(
                    message.method().name(),
                    target.rawPath(),
                    target.rawQuery(),
                    headers,
                    ByteBufUtil.getBytes(message.content()));
            // Dated on arrival, so that an answer which a test holds back is as stale as one that a frozen client reads
            // late.
            Instant date = Instant.now().plus(ahead);
            Thread.startVirtualThread(() -> api.apply(request)
                    .ifPresentOrElse(answer -> loop.execute(() -> respond(channel, answer, date)), channel::close));
        }

        private void respond(Channel channel, HttpResponse answer, Instant date) {
            FullHttpResponse message = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1,
                    HttpResponseStatus.valueOf(answer.status()),
                    Unpooled.wrappedBuffer(answer.body()));
            message.headers()
                    .set("content-length", answer.body().length)
                    .set("date", DateFormatter.format(Date.from(date)));
            awaited.add(channel);
            channel.writeAndFlush(message);
        }
    }
}
