package larkspur.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listening and connecting, without ever blocking the loop. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Sockets {
    private static final Logger LOG = LoggerFactory.getLogger(Sockets.class);
    private static final int ACCEPT_BACKLOG = 4096;
    /** A busy loop has ten turns a second. At Netty's own 16, a caller behind a full backlog would wait for 25 s. */
    private static final int ACCEPTS_IN_A_TURN = 128;

    private static final Duration NEXT_TURN = Duration.ofMillis(5);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);
    private static final int LEAST_READ_BYTES = 16 << 10;
    private static final int MOST_BYTES_IN_A_TURN = 1 << 20;

    private Sockets() {}

    /** Binds before it returns, on any thread, and hands each new connection over on the loop. */
    static Channel listen(NettyLoop loop, InetSocketAddress address, Consumer<Channel> accepted) {
        ServerSocketChannel socket = bind(address);
        return new ServerBootstrap()
                .group(loop.thread())
                .channelFactory((ChannelFactory<NioServerSocketChannel>) () -> new NioServerSocketChannel(socket))
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(ACCEPTS_IN_A_TURN))
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, readBuffers(LEAST_READ_BYTES, MOST_BYTES_IN_A_TURN))
                .childOption(ChannelOption.ALLOCATOR, loop.allocator())
                .handler(new BacklogCounter(loop))
                .childHandler(onRegistered(accepted))
                .register()
                .channel();
    }

    /**
     * Closes a listener after taking the connections that wait for it. The system would reset those, though their requests may have been
     * sent. A socket that a selector still has would go on queueing new ones until the loop's next turn, so it leaves that first.
     */
    static void stopListening(NettyLoop loop, Channel listener, Runnable done) {
        listener.deregister()
                .addListener(_ -> loop.schedule(NEXT_TURN, () -> {
                    for (int taken = 0; taken <= ACCEPT_BACKLOG && listener.isOpen(); taken += ACCEPTS_IN_A_TURN) {
                        ((AbstractNioChannel) listener).unsafe().read();
                    }
                    listener.close();
                    done.run();
                }));
    }

    private static ServerSocketChannel bind(InetSocketAddress address) {
        try {
            ServerSocketChannel socket = ServerSocketChannel.open();
            try {
                return socket.bind(new InetSocketAddress(address.getHostString(), address.getPort()), ACCEPT_BACKLOG);
            } catch (IOException e) {
                socket.close();
                throw e;
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Can't listen on " + name(address) + ": " + e.getMessage(), e);
        }
    }

    /** Looks the host up afresh, off the loop, and connects. One of the callbacks runs, on the loop. */
    static void connect(
            NettyLoop loop, InetSocketAddress address, Consumer<Channel> connected, Consumer<String> failed) {
        Thread.startVirtualThread(() -> {
            InetSocketAddress resolved = new InetSocketAddress(address.getHostString(), address.getPort());
            loop.execute(() -> {
                if (resolved.isUnresolved()) {
                    failed.accept("unknown host " + address.getHostString());
                    return;
                }
                connectTo(loop, resolved, connected, failed);
            });
        });
    }

    /** Call it on the loop. */
    static void connectTo(
            NettyLoop loop, InetSocketAddress resolved, Consumer<Channel> connected, Consumer<String> failed) {
        ChannelFuture attempt = new Bootstrap()
                .group(loop.thread())
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) CONNECT_TIMEOUT.toMillis())
                // Closing discards what the kernel still holds, which could otherwise arrive minutes later.
                .option(ChannelOption.SO_LINGER, 0)
                .option(ChannelOption.RECVBUF_ALLOCATOR, readBuffers(LEAST_READ_BYTES, MOST_BYTES_IN_A_TURN))
                .option(ChannelOption.ALLOCATOR, loop.allocator())
                .handler(onRegistered(_ -> {}))
                .connect(resolved);
        attempt.addListener(_ -> {
            if (attempt.isSuccess()) {
                loop.guard(() -> connected.accept(attempt.channel()));
            } else {
                // If no socket could be made, Netty says so on a thread of its own.
                loop.execute(() -> failed.accept(String.valueOf(attempt.cause().getMessage())));
            }
        });
    }

    /** Netty's own buffers shrink after two small reads, and the next large packet then takes two system calls and a copy. */
    static RecvByteBufAllocator readBuffers(int leastBytes, int mostInATurn) {
        int mostBytes = 4 * leastBytes;
        return new AdaptiveRecvByteBufAllocator(leastBytes, leastBytes, mostBytes)
                .maxMessagesPerRead(mostInATurn / mostBytes);
    }

    /** Peers come and go, so a broken socket is no news. Nor is a caller's handshake that failed, or that there was no room for. */
    static void closeOnError(ChannelHandlerContext ctx, Throwable cause) {
        Optional<String> trouble = TlsTrouble.of(cause);
        if (trouble.isPresent()) {
            LOG.debug("Closing the connection with {}: {}", ctx.channel().remoteAddress(), trouble.get());
        } else if (!(cause instanceof IOException || cause.getCause() instanceof RejectedExecutionException)) {
            LOG.warn("Closing the connection with {}", ctx.channel().remoteAddress(), cause);
        }
        ctx.close();
    }

    static String name(InetSocketAddress address) {
        return address.getHostString() + ":" + address.getPort();
    }

    private static ChannelInitializer<Channel> onRegistered(Consumer<Channel> action) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                action.accept(channel);
            }
        };
    }

    /** Tells the loop of turns in which a listener may have left connections in its queue. */
    private static final class BacklogCounter extends ChannelInboundHandlerAdapter {
        private final NettyLoop loop;
        private int inTurn;

        BacklogCounter(NettyLoop loop) {
            this.loop = loop;
        }

        @Override
        public void channelRead(ChannelHandlerContext ctx, Object connection) {
            inTurn++;
            ctx.fireChannelRead(connection);
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext ctx) {
            loop.countAcceptedFromBacklog(inTurn >= ACCEPTS_IN_A_TURN ? inTurn : 0);
            inTurn = 0;
            ctx.fireChannelReadComplete();
        }
    }
}
