package larkspur.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.WriteBufferWaterMark;
import java.time.Duration;
import larkspur.platform.Ticker;
import org.jspecify.annotations.Nullable;

/**
 * The last stage before a socket. It packs small writes into a few buffers and sends them in the tick's FLUSH phase, whoever
 * else asks for a flush. A write's promise succeeds as soon as it is packed.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Outflow extends ChannelOutboundHandlerAdapter {
    private static final int PACK_BYTES = 64 << 10;
    private static final int FIRST_PACK_BYTES = 4 << 10;
    private static final WriteBufferWaterMark WATER_MARKS = new WriteBufferWaterMark(256 << 10, 1 << 20);

    private final NettyLoop loop;
    private final Channel channel;
    private final ChannelHandlerContext context;
    private final Ticker.Job job;
    private @Nullable ByteBuf pack;
    private boolean requested;
    private long lastFlushNanos;
    private long writtenBytes;
    private long sentBytes;

    /** Installs itself. What {@code beforeFlush} writes leaves in the same flush. */
    Outflow(NettyLoop loop, Channel channel, Runnable beforeFlush) {
        this.loop = loop;
        this.channel = channel;
        this.job = loop.ticker().job(Ticker.Phase.FLUSH, () -> {
            beforeFlush.run();
            send();
        });
        this.lastFlushNanos = loop.nanoTime() - loop.flushGap().toNanos();
        channel.config().setWriteBufferWaterMark(WATER_MARKS);
        this.context = channel.pipeline().addFirst(this).firstContext();
    }

    void requestFlush() {
        if (requested) {
            return;
        }
        requested = true;
        long waitNanos = lastFlushNanos + loop.flushGap().toNanos() - loop.nanoTime();
        if (waitNanos > 0) {
            loop.schedule(Duration.ofNanos(waitNanos), job::request);
        } else {
            job.request();
        }
    }

    /** All that was ever written. */
    long writtenBytes() {
        return writtenBytes;
    }

    /** How much of that the operating system has taken. */
    long sentBytes() {
        return sentBytes;
    }

    long unsentBytes() {
        return writtenBytes - sentBytes;
    }

    /** Completes once all that has been written is sent. */
    ChannelFuture whenSent() {
        handOver();
        requestFlush();
        return context.write(Unpooled.EMPTY_BUFFER);
    }

    @Override
    public void write(ChannelHandlerContext ctx, Object message, ChannelPromise promise) {
        ByteBuf bytes = (ByteBuf) message;
        writtenBytes += bytes.readableBytes();
        requestFlush();
        if (bytes.readableBytes() >= PACK_BYTES) {
            handOver();
            handOver(bytes);
        } else {
            if (pack == null) {
                pack = ctx.alloc().ioBuffer(FIRST_PACK_BYTES);
            }
            pack.writeBytes(bytes);
            bytes.release();
            if (pack.readableBytes() >= PACK_BYTES) {
                handOver();
            }
        }
        promise.trySuccess();
    }

    @Override
    public void flush(ChannelHandlerContext ctx) {}

    /** Netty's decoders ask for more input even while reading is paused. */
    @Override
    public void read(ChannelHandlerContext ctx) {
        if (channel.config().isAutoRead()) {
            ctx.read();
        }
    }

    /** An orderly close offers the socket its last words, such as a GOAWAY. */
    @Override
    public void close(ChannelHandlerContext ctx, ChannelPromise promise) {
        handOver();
        ctx.flush();
        ctx.close(promise);
    }

    /** Closes the connection and drops what is unsent. */
    void abort() {
        context.close();
    }

    private void send() {
        // HTTP/2 keeps bodies in its flow controller until a flush passes through it.
        channel.flush();
        requested = false;
        lastFlushNanos = loop.nanoTime();
        handOver();
        context.flush();
    }

    private void handOver() {
        ByteBuf full = pack;
        if (full != null) {
            pack = null;
            handOver(full);
        }
    }

    private void handOver(ByteBuf bytes) {
        int size = bytes.readableBytes();
        context.write(bytes).addListener(_ -> sentBytes += size);
    }
}
