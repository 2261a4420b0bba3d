package larkspur.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One connection to a server, whatever its protocol: tells which it is by the first bytes, and limits its time and memory. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Caller extends ByteToMessageDecoder {
    static final int REQUEST_SECONDS = 20;
    static final int STALLED_SECONDS = 60;
    static final int IDLE_SECONDS = 300;

    /** "PRI ", with which HTTP/2 begins. */
    private static final int HTTP2_PREFACE = 0x50524920;

    /** The part of a connection that depends on its protocol. */
    interface Protocol {
        /** Refuses the requests that began before that second and are still incomplete. */
        void refuseRequestsOlderThan(long second);

        boolean isIdle();

        /** The server is draining. After the last notice it may refuse further requests. */
        void dismiss(boolean lastNotice);

        /** How many requests are read while it waits its turn as a stranger. More than one only helps if they can overtake each other. */
        int requestsAhead();

        /** Reads the connection if it has room for more, unless the caller {@linkplain Caller#isResting is resting}. */
        void updateReading();
    }

    final HttpServer server;
    final Channel channel;
    final Outflow outflow;

    private @Nullable Protocol protocol;
    private boolean lacksTls;
    private boolean vouchedFor;
    private boolean onlyMonitors = true;
    private long requests;
    private long keyedBodyBytes;
    private boolean resting;

    /** While it waits its turn as a stranger, its requests that offer no key and its answers to false ones. Otherwise null. */
    private @Nullable List<Runnable> postponed;

    private long heldBytes;
    private long heldUnsentBytes;
    private long heldUndecodedBytes;
    private long activeSecond;
    private long progressSecond;
    private long sentBytesAtProgress;
    private long sentBytesSweepBeforeLast;

    Caller(HttpServer server, Channel channel) {
        this.server = server;
        this.channel = channel;
        this.outflow = new Outflow(server.loop, channel, this::holdUnsent);
        this.activeSecond = server.seconds();
        this.progressSecond = server.seconds();
    }

    @Override
    protected void decode(ChannelHandlerContext ctx, ByteBuf in, List<Object> out) {
        if (in.readableBytes() < Integer.BYTES) {
            return;
        }
        lacksTls = server.identity != null && !Tls.isOn(channel);
        if (in.getInt(in.readerIndex()) == HTTP2_PREFACE) {
            Http2ServerConnection http2 = new Http2ServerConnection(this);
            ctx.pipeline().addLast(http2);
            protocol = http2;
        } else {
            protocol = Http1ServerConnection.install(this);
        }
        ctx.pipeline().remove(this);
        if (server.isDraining()) {
            dismiss(false);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext ctx, Throwable cause) {
        Sockets.closeOnError(ctx, cause);
    }

    /** Then it may learn what is wrong, and nothing else. */
    boolean lacksTls() {
        return lacksTls;
    }

    void vouch() {
        vouchedFor = true;
    }

    boolean isVouchedFor() {
        return vouchedFor;
    }

    void noteRequest(String target) {
        requests++;
        onlyMonitors = onlyMonitors && server.isReserved(target);
    }

    /** Whether it has asked at the {@linkplain HttpServer#reserveFor reserved paths}, and nowhere else. */
    boolean isMonitor() {
        return requests > 0 && onlyMonitors;
    }

    /** From now on, a request that offers no key is not handled. */
    void beginWaiting() {
        postponed = new ArrayList<>(1);
    }

    boolean isWaiting() {
        return postponed != null;
    }

    /** A server that is stopping may be gone before the wait ends. */
    boolean mustPostpone() {
        return isWaiting() && !vouchedFor && !server.isDraining();
    }

    void postpone(Runnable handling) {
        Objects.requireNonNull(postponed).add(handling);
    }

    void endWaiting() {
        List<Runnable> due = postponed;
        postponed = null;
        if (due != null) {
            setResting(false);
            due.forEach(Runnable::run);
        }
    }

    void noteKeyedBody(int bytes) {
        keyedBodyBytes += bytes;
    }

    /** Of all its requests that have offered a key, true or not. */
    long keyedBodyBytes() {
        return keyedBodyBytes;
    }

    int requestsAhead() {
        return Objects.requireNonNull(protocol).requestsAhead();
    }

    /** How many have been read whole. */
    long requests() {
        return requests;
    }

    boolean isResting() {
        return resting;
    }

    void setResting(boolean rests) {
        resting = rests;
        Objects.requireNonNull(protocol).updateReading();
    }

    void switchTo(Protocol next) {
        protocol = next;
    }

    void dismiss(boolean lastNotice) {
        if (protocol != null && channel.isOpen()) {
            protocol.dismiss(lastNotice);
            endWaiting();
        }
    }

    void closeIfIdle() {
        if ((protocol == null || protocol.isIdle()) && outflow.unsentBytes() == 0) {
            channel.close();
        }
    }

    /** Whether a whole second has passed without a request. */
    boolean isQuiet() {
        return server.seconds() - activeSecond > 1;
    }

    boolean hasNeverSpoken() {
        return protocol == null;
    }

    void noteActivity() {
        activeSecond = server.seconds();
    }

    long heldBytes() {
        return heldBytes;
    }

    /**
     * What it holds beyond what it has taken in the last second or two. A busy storefront holds a tick's answers, which may be more
     * than any one of many stalled callers does.
     */
    long arrearsBytes() {
        return heldBytes - (outflow.sentBytes() - sentBytesSweepBeforeLast);
    }

    /** Counts memory that is tied up for this caller, or with a negative number freed. It may close the connection. */
    void hold(long bytes) {
        if (bytes != 0 && channel.isOpen()) {
            heldBytes += bytes;
            server.hold(bytes);
        }
    }

    /** Sets how much the protocol holds of input that is not yet a whole head or frame. */
    void holdUndecoded(long bytes) {
        long change = bytes - heldUndecodedBytes;
        heldUndecodedBytes = bytes;
        hold(change);
    }

    void enforceTimeLimits() {
        long now = server.seconds();
        holdUnsent();
        sentBytesSweepBeforeLast = sentBytesAtProgress;
        if (heldBytes == 0 || outflow.sentBytes() != sentBytesAtProgress) {
            progressSecond = now;
            sentBytesAtProgress = outflow.sentBytes();
        }
        if (protocol != null) {
            protocol.refuseRequestsOlderThan(now - REQUEST_SECONDS);
            if (!protocol.isIdle()) {
                noteActivity();
            }
        }
        if (now - progressSecond > STALLED_SECONDS) {
            outflow.abort();
        } else if (now - activeSecond > (protocol == null ? REQUEST_SECONDS : IDLE_SECONDS)) {
            channel.close();
        }
    }

    void holdUnsent() {
        long change = outflow.unsentBytes() - heldUnsentBytes;
        heldUnsentBytes += change;
        hold(change);
    }
}
