package larkspur.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.nio.AbstractNioChannel;

/** Decides when a socket is read. A quiet one wakes the loop, and a busy one is left to the {@link Poller}. */
final class Inflow extends ChannelInboundHandlerAdapter implements Poller.Socket {

    private final NettyLoop loop;
    private final Channel channel;
    private final Poller.Kind kind;
    private boolean polling;
    private boolean paused;
    private boolean gotInput;
    private long wokenAtNanos;

    /** Installs itself. */
    Inflow(NettyLoop loop, Channel channel, Poller.Kind kind) {
        this.loop = loop;
        this.channel = channel;
        this.kind = kind;
        this.wokenAtNanos = loop.nanoTime() - loop.pollingPeriodNanos();
        channel.pipeline().addLast(this);
    }

    void pause(boolean pause) {
        paused = pause;
        channel.config().setAutoRead(!paused && !polling);
    }

    @Override
    public void channelRead(ChannelHandlerContext ctx, Object bytes) {
        gotInput = true;
        ctx.fireChannelRead(bytes);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext ctx) {
        if (!polling) {
            long now = loop.nanoTime();
            if (now - wokenAtNanos < loop.pollingPeriodNanos()) {
                setPolling(true);
                loop.poller().add(this);
            }
            wokenAtNanos = now;
        }
        ctx.fireChannelReadComplete();
    }

    @Override
    public Poller.Kind kind() {
        return kind;
    }

    @Override
    public void stopPolling() {
        setPolling(false);
    }

    /** Netty has no other way to read at once: its own {@code read} only asks the selector to watch. */
    @Override
    public Poller.Read read() {
        gotInput = false;
        AbstractNioChannel.NioUnsafe socket = ((AbstractNioChannel) channel).unsafe();
        if (!paused && channel.isOpen()) {
            socket.read();
        }
        if (!gotInput) {
            return Poller.Read.NOTHING;
        }
        return socket.recvBufAllocHandle().lastBytesRead()
                        == socket.recvBufAllocHandle().attemptedBytesRead()
                ? Poller.Read.PART
                : Poller.Read.ALL;
    }

    private void setPolling(boolean poll) {
        polling = poll;
        pause(paused);
    }
}
