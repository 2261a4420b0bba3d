package larkspur.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.WriteBufferWaterMark;
import larkspur.platform.Ticker;
import org.jspecify.annotations.Nullable;

/**
 * The last stage before a socket and its TLS. It packs small writes into a few buffers and sends them in the tick's FLUSH phase, whoever
 * else asks for a flush. A write's promise succeeds as soon as it is packed.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Outflow extends ChannelOutboundHandlerAdapter {
    static final int PACK_BYTES = 64 << 10;
    private static final int SMALLEST_PACK_BYTES = 4 << 10;
    private static final WriteBufferWaterMark WATER_MARKS = new WriteBufferWaterMark(256 << 10, 1 << 20);

    private final Channel channel;
    private final ChannelHandlerContext context;
    private final Ticker.Job job;
    private @Nullable ByteBuf pack;
    /** The largest of late. A link carries small acknowledgements and large entries in turn, and growing a pack copies it. */
    private int usualPackBytes;

    private Runnable beforeClose = () -> {};
    private boolean requested;
    private long handedOverBytes;
    private long sentBytes;

    /** Installs itself. What {@code beforeFlush} writes leaves in the same flush. */
    Outflow(NettyLoop loop, Channel channel, Runnable beforeFlush) {
        this.channel = channel;
        this.job = loop.ticker().job(Ticker.Phase.FLUSH, () -> {
            beforeFlush.run();
            send();
        });
        channel.config().setWriteBufferWaterMark(WATER_MARKS);
        this.context = channel.pipeline().addFirst(this).firstContext();
    }

    /** Sets what writes the last words of an orderly close. */
    void beforeClose(Runnable task) {
        beforeClose = task;
    }

    void requestFlush() {
        if (!requested) {
            requested = true;
            job.request();
        }
    }

    /** Sends what has been written without waiting for a tick. */
    void hurry() {
        job.hurry();
    }

    /** All that was ever written. */
    long writtenBytes() {
        return handedOverBytes + (pack == null ? 0 : pack.readableBytes());
    }

    /** How much of that the operating system has taken. */
    long sentBytes() {
        return sentBytes;
    }

    long unsentBytes() {
        return writtenBytes() - sentBytes;
    }

    /** Completes once all that has been written is sent. */
    ChannelFuture whenSent() {
        handOver();
        requestFlush();
        return context.write(Unpooled.EMPTY_BUFFER);
    }

    /** The buffer that leaves next, for a small write that needs no promise. Don't keep it. */
    ByteBuf pack() {
        requestFlush();
        if (pack != null && pack.readableBytes() >= PACK_BYTES) {
            handOver();
        }
        if (pack == null) {
            pack = channel.alloc().ioBuffer(Math.clamp(2L * usualPackBytes, SMALLEST_PACK_BYTES, PACK_BYTES));
        }
        return pack;
    }

    @Override
    public void write(ChannelHandlerContext ctx, Object message, ChannelPromise promise) {
        ByteBuf bytes = (ByteBuf) message;
        if (bytes.readableBytes() >= PACK_BYTES) {
            requestFlush();
            handOver();
            handOver(bytes);
        } else {
            pack().writeBytes(bytes);
            bytes.release();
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
        beforeClose.run();
        handOver();
        ctx.flush();
        ctx.close(promise);
        abort();
    }

    /** Closes the connection and drops what is unsent. It goes past TLS, whose close would keep sending for three seconds. */
    void abort() {
        if (channel.isOpen()) {
            channel.pipeline().firstContext().close();
        }
    }

    private void send() {
        requested = false;
        handOver();
        context.flush();
    }

    private void handOver() {
        ByteBuf full = pack;
        if (full != null) {
            pack = null;
            usualPackBytes = Math.max(full.readableBytes(), usualPackBytes - usualPackBytes / 8);
            handOver(full);
        }
    }

    private void handOver(ByteBuf bytes) {
        int size = bytes.readableBytes();
        handedOverBytes += size;
        context.write(bytes).addListener(_ -> sentBytes += size);
    }
}
