package larkspur.transport;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2Error.FLOW_CONTROL_ERROR;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;

/**
 * Sends a connection's bodies within the peer's windows (RFC 9113, section 6.9). Those that don't fit take turns, a frame each.
 * They also wait while the socket is full, since here they can still be dropped.
 */
final class FlowControl {
    /** A piece of a body that has yet to pass. A stream has at most one. */
    static final class Queued {
        private final Chain.Link<Queued> turn = new Chain.Link<>(this);
        private final Http2Stream<?> stream;
        private final ByteBuf bytes;
        private final boolean last;
        private final Runnable done;

        private Queued(Http2Stream<?> stream, ByteBuf bytes, boolean last, Runnable done) {
            this.stream = stream;
            this.bytes = bytes;
            this.last = last;
            this.done = done;
        }
    }

    private final Channel channel;
    private final Http2Writer writer;
    /** Leaves out those that wait for their own stream's window. */
    private final Chain<Queued> turns = new Chain<>();

    private int connectionWindow = DEFAULT_WINDOW_SIZE;
    private int firstStreamWindow = DEFAULT_WINDOW_SIZE;

    FlowControl(Channel channel, Http2Writer writer) {
        this.channel = channel;
        this.writer = writer;
    }

    int firstStreamWindow() {
        return firstStreamWindow;
    }

    /** Whether a body may go past the queue. It overtakes none that could leave. */
    boolean fits(Http2Stream<?> stream, int length) {
        return length <= Math.min(Outflow.PACK_BYTES, Math.min(connectionWindow, stream.sendWindow))
                && turns.isEmpty()
                && channel.isWritable();
    }

    /** Sends a whole body that {@link #fits}, from the start of the array. */
    void sendAtOnce(Http2Stream<?> stream, byte[] bytes, int length) {
        take(stream, length);
        stream.sending = false;
        writer.wholeBody(stream.id, bytes, length);
    }

    /** Takes over the buffer. The task runs once the bytes have passed or been dropped, perhaps inside this call. */
    void queue(Http2Stream<?> stream, ByteBuf bytes, boolean last, Runnable done) {
        Queued queued = new Queued(stream, bytes, last, done);
        stream.queued = queued;
        if (bytes.isReadable()) {
            turns.add(queued.turn);
            sendQueued();
        } else {
            sendFrame(queued, 0);
        }
    }

    /** Drops what is left of the stream's queued piece. */
    void release(Http2Stream<?> stream) {
        Queued queued = stream.queued;
        if (queued != null) {
            stream.queued = null;
            queued.turn.remove();
            queued.bytes.release();
            queued.done.run();
        }
    }

    void sendQueued() {
        while (!turns.isEmpty() && connectionWindow > 0 && channel.isWritable()) {
            Queued next = turns.removeFirst();
            int room = Math.min(Http2Writer.MAX_FRAME_BYTES, Math.min(connectionWindow, next.stream.sendWindow));
            if (room > 0) {
                sendFrame(next, Math.min(room, next.bytes.readableBytes()));
            }
        }
    }

    void widenConnection(int bytes) throws Http2Exception {
        connectionWindow = widened(Http2CodecUtil.CONNECTION_STREAM_ID, connectionWindow, bytes);
    }

    void widen(Http2Stream<?> stream, int bytes) throws Http2Exception {
        stream.sendWindow = widened(stream.id, stream.sendWindow, bytes);
        Queued queued = stream.queued;
        if (queued != null) {
            queued.turn.remove();
            turns.add(queued.turn);
        }
    }

    /** The peer's new setting applies to the streams that are open, too. */
    void setFirstStreamWindow(int bytes, StreamTable<?> open) throws Http2Exception {
        int change = bytes - firstStreamWindow;
        if (change == 0) {
            return;
        }
        firstStreamWindow = bytes;
        try {
            for (Http2Stream<?> stream : open.after(0)) {
                widen(stream, change);
            }
        } catch (Http2Exception overflow) {
            throw Http2Exception.connectionError(FLOW_CONTROL_ERROR, overflow, "A setting overflows a window");
        }
    }

    private void sendFrame(Queued queued, int length) {
        Http2Stream<?> stream = queued.stream;
        boolean whole = length == queued.bytes.readableBytes();
        take(stream, length);
        stream.sending = !(whole && queued.last);
        writer.data(stream.id, queued.bytes, length, !stream.sending);
        if (whole) {
            release(stream);
        } else {
            turns.add(queued.turn);
        }
    }

    private void take(Http2Stream<?> stream, int length) {
        connectionWindow -= length;
        stream.sendWindow -= length;
    }

    /** With the id of the connection, the error is the connection's. */
    private static int widened(int streamId, int window, int bytes) throws Http2Exception {
        if ((long) window + bytes > Integer.MAX_VALUE) {
            throw Http2Exception.streamError(streamId, FLOW_CONTROL_ERROR, "A window overflows");
        }
        return window + bytes;
    }
}
