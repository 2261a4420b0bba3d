package larkspur.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.nio.AbstractNioChannel;
import larkspur.platform.Ticker;

/**
 * Decides when a socket is read. A quiet one wakes the loop. A busy one is polled in each tick instead, as a network driver does
 * under load: what it brings would wait for the tick anyway, and code that runs once for a large batch finds the CPU's caches warm.
 * See journal/polling.md.
 */
final class Inflow extends ChannelInboundHandlerAdapter {
    /** As much as Netty reads in one turn. */
    private static final int MOST_READS_IN_A_POLL = 16;

    private final NettyLoop loop;
    private final Channel channel;
    private final Ticker.Job poll;
    private final int ticksBetweenPolls;
    private int ticksToWait;
    private boolean polling;
    private boolean paused;
    private boolean gotInput;
    private long wokenAtNanos;

    /** Installs itself. */
    Inflow(NettyLoop loop, Channel channel, int ticksBetweenPolls) {
        this.loop = loop;
        this.channel = channel;
        this.poll = loop.ticker().job(Ticker.Phase.READ, this::poll);
        this.ticksBetweenPolls = ticksBetweenPolls;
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
                poll.request();
            }
            wokenAtNanos = now;
        }
        ctx.fireChannelReadComplete();
    }

    private void poll() {
        if (--ticksToWait > 0) {
            poll.request();
            return;
        }
        ticksToWait = ticksBetweenPolls;
        int reads = 0;
        while (reads < MOST_READS_IN_A_POLL && read()) {
            reads++;
        }
        if (reads > 0 && loop.pollingPeriodNanos() > 0) {
            poll.request();
        } else {
            setPolling(false);
        }
    }

    /** Netty has no other way to read at once: its own {@code read} only asks the selector to watch. */
    private boolean read() {
        gotInput = false;
        if (!paused && channel.isOpen()) {
            ((AbstractNioChannel) channel).unsafe().read();
        }
        return gotInput;
    }

    private void setPolling(boolean poll) {
        polling = poll;
        pause(paused);
    }
}
