package larkspur.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.nio.AbstractNioChannel;

/** Decides when a socket is read. A quiet one wakes the loop, and a busy one is left to the {@link Poller}. */
final class Inflow extends ChannelInboundHandlerAdapter implements Poller.Socket {

    /** A hundred requests or so. The loop reads all sockets that wake it in one turn, so many such would make that turn long. */
    private static final int BULK_BYTES = 8 << 10;

    /** A crowd's requests come in waves, as its refusals do. */
    private static final long BULK_MEMORY_NANOS = 3_000_000_000L;

    private static final long OUTSIDE_CROWD_NANOS = 500_000_000;

    private final NettyLoop loop;
    private final Channel channel;
    private final Poller.Kind kind;
    private boolean polling;
    private boolean paused;
    private boolean gotInput;
    private long wokenAtNanos;
    private long bulkUntilNanos;
    private boolean inCrowd;
    private long outsideCrowdNanos;

    /** Installs itself. */
    Inflow(NettyLoop loop, Channel channel, Poller.Kind kind) {
        this.loop = loop;
        this.channel = channel;
        this.kind = kind;
        this.wokenAtNanos = loop.nanoTime() - loop.pollingPeriodNanos();
        this.bulkUntilNanos = wokenAtNanos;
        this.outsideCrowdNanos = wokenAtNanos;
        channel.pipeline().addLast(this);
    }

    void pause(boolean pause) {
        paused = pause;
        channel.config().setAutoRead(!paused && !polling);
    }

    @Override
    public void channelRead(ChannelHandlerContext ctx, Object bytes) {
        gotInput = true;
        if (kind == Poller.Kind.REQUESTS && bytes instanceof ByteBuf buffer && buffer.readableBytes() >= BULK_BYTES) {
            bulkUntilNanos = loop.recentNanos() + BULK_MEMORY_NANOS;
        }
        ctx.fireChannelRead(bytes);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext ctx) {
        if (!polling) {
            long now = loop.nanoTime();
            long periodNanos = loop.pollingPeriodNanos();
            if (now - wokenAtNanos < periodNanos || (periodNanos > 0 && expectsMore())) {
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
    public boolean expectsMore() {
        return channel.isOpen() && loop.recentNanos() - bulkUntilNanos < 0;
    }

    /** A request has come. One that is no part of a crowd gives the socket its usual turn for a while. */
    void noteCrowd(boolean isPartOfOne) {
        inCrowd = isPartOfOne;
        if (!isPartOfOne) {
            outsideCrowdNanos = loop.recentNanos();
        }
    }

    @Override
    public boolean isInCrowd() {
        return inCrowd && loop.recentNanos() - outsideCrowdNanos > OUTSIDE_CROWD_NANOS;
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
