package larkspur.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Passes on the input of a caller that has shown no key, a little at a time, and holds the rest back while it rests. One read may
 * bring a thousand requests, which each new connection would otherwise get for nothing.
 *
 * <p>A caller that has had its share waits its turn. Its next request is still read, and is handled at once if it offers a key, since a
 * proxy may send anybody's request on any connection. Only then does it rest.
 */
final class StrangersInput extends ChannelInboundHandlerAdapter {
    /** A few of the shortest requests. */
    private static final int SLICE_BYTES = 64;

    /** It rests between requests, since the next may have a key, and otherwise only after this much input. */
    private static final int GRACE_BYTES = 16 << 10;

    /** TLS passes nothing of a record on until it has all of it. */
    private static final int RECORD_BYTES = 16 << 10;

    private final Caller caller;
    private final Strangers strangers;
    private final NettyLoop loop;

    /** Buffers, and perhaps the end of the input. */
    private final Queue<Object> held = new ArrayDeque<>();

    /** Since it was last charged. */
    private long passedBytes;

    private long readBytes;
    private long owedNanos;
    private long requestsCharged;
    private long keyedBodyBytesCharged;
    private long chargedUntil;

    private StrangersInput(Caller caller, Strangers strangers) {
        this.caller = caller;
        this.strangers = strangers;
        this.loop = caller.server.loop;
    }

    /** Call it last, so that the time for decrypting counts too. */
    static void install(Caller caller, Strangers strangers) {
        StrangersInput input = new StrangersInput(caller, strangers);
        var pipeline = caller.channel.pipeline();
        pipeline.addBefore(pipeline.context(caller).name(), null, input).addFirst(input.new Meter());
    }

    @Override
    public void channelRead(ChannelHandlerContext ctx, Object bytes) {
        held.add(bytes);
        caller.hold(((ByteBuf) bytes).readableBytes());
        pass(ctx);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext ctx, Object event) {
        if (event instanceof ChannelInputShutdownEvent && !held.isEmpty()) {
            held.add(event);
        } else {
            ctx.fireUserEventTriggered(event);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext ctx) {
        held.forEach(ReferenceCountUtil::release);
        held.clear();
    }

    private void pass(ChannelHandlerContext ctx) {
        while (!held.isEmpty() && !caller.isResting() && caller.channel.isOpen()) {
            if (held.element() instanceof ByteBuf bytes) {
                passSlice(ctx, bytes);
            } else {
                ctx.fireUserEventTriggered(held.remove());
            }
        }
        if (caller.isVouchedFor() && held.isEmpty() && !ctx.isRemoved()) {
            ctx.pipeline().remove(this);
        }
    }

    private void passSlice(ChannelHandlerContext ctx, ByteBuf bytes) {
        int length = caller.isVouchedFor() ? bytes.readableBytes() : Math.min(SLICE_BYTES, bytes.readableBytes());
        ByteBuf slice = length == bytes.readableBytes() ? (ByteBuf) held.remove() : bytes.readRetainedSlice(length);
        caller.hold(-length);
        passedBytes += length;
        ctx.fireChannelRead(slice);
        charge(passedBytes);
    }

    private void charge(long inputBytes) {
        // A key is judged only once its request is whole, so one body's worth is no reason to rest.
        long bytes = inputBytes - Math.min(caller.keyedBodyBytes() - keyedBodyBytesCharged, caller.server.maxBodyBytes);
        long now = loop.nanoTime();
        owedNanos += now - chargedUntil;
        chargedUntil = now;
        long requests = caller.requests() - requestsCharged;
        if (caller.isVouchedFor()) {
            caller.endWaiting();
        } else if (caller.isWaiting()) {
            if (requests >= caller.requestsAhead() || bytes >= GRACE_BYTES) {
                caller.setResting(true);
            }
        } else if (!caller.hasNeverSpoken() && (requests > 0 || bytes >= GRACE_BYTES)) {
            settle(now);
        }
    }

    private void settle(long now) {
        Strangers account = caller.isMonitor() ? caller.server.monitors : strangers;
        Duration rest = account.charge(now - owedNanos, now);
        requestsCharged = caller.requests();
        keyedBodyBytesCharged = caller.keyedBodyBytes();
        owedNanos = 0;
        passedBytes = 0;
        readBytes = 0;
        if (!rest.isZero()) {
            caller.beginWaiting();
            loop.schedule(rest, () -> wake(account));
        }
    }

    private void wake(Strangers account) {
        account.woke();
        chargedUntil = loop.nanoTime();
        caller.endWaiting();
        if (caller.channel.isOpen()) {
            charge(Math.max(passedBytes, readBytes - RECORD_BYTES));
        }
        ChannelHandlerContext ctx = caller.channel.pipeline().context(this);
        if (ctx != null && !held.isEmpty()) {
            pass(ctx);
            ctx.fireChannelReadComplete();
        }
    }

    /** Stands before TLS, and starts the clock for each read. */
    private final class Meter extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext ctx, Object bytes) {
            chargedUntil = loop.nanoTime();
            readBytes += ((ByteBuf) bytes).readableBytes();
            ctx.fireChannelRead(bytes);
            if (caller.isVouchedFor()) {
                ctx.pipeline().remove(this);
            } else {
                charge(readBytes - RECORD_BYTES);
            }
        }
    }
}
