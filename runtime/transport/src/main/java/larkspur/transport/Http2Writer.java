package larkspur.transport;

import static io.netty.handler.codec.http2.Http2CodecUtil.CONNECTION_STREAM_ID;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTING_ENTRY_LENGTH;
import static io.netty.handler.codec.http2.Http2Flags.ACK;
import static io.netty.handler.codec.http2.Http2Flags.END_HEADERS;
import static io.netty.handler.codec.http2.Http2Flags.END_STREAM;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;

/**
 * Puts frames (RFC 9113, section 6) straight into a connection's outflow. For a head and a body Netty's writer would take three
 * buffers from its pool and send four writes, each with a promise, down the pipeline.
 */
final class Http2Writer {
    /** Every peer takes frames of this size, and larger ones would save under a thousandth of the bytes. */
    static final int MAX_FRAME_BYTES = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;

    private final Outflow outflow;

    Http2Writer(Outflow outflow) {
        this.outflow = outflow;
    }

    void clientPreface() {
        outflow.pack().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
    }

    void head(int streamId, HeadEncoder head, boolean last) {
        int from = 0;
        do {
            int length = Math.min(MAX_FRAME_BYTES, head.size() - from);
            byte type = from == 0 ? Http2FrameTypes.HEADERS : Http2FrameTypes.CONTINUATION;
            int flags = (from + length == head.size() ? END_HEADERS : 0) | (last && from == 0 ? END_STREAM : 0);
            frame(type, flags, streamId, length).writeBytes(head.bytes(), from, length);
            from += length;
        } while (from < head.size());
    }

    /** The body is the start of the array. */
    void wholeBody(int streamId, byte[] bytes, int size) {
        int from = 0;
        do {
            int length = Math.min(MAX_FRAME_BYTES, size - from);
            frame(Http2FrameTypes.DATA, from + length == size ? END_STREAM : 0, streamId, length)
                    .writeBytes(bytes, from, length);
            from += length;
        } while (from < size);
    }

    void data(int streamId, ByteBuf bytes, int length, boolean last) {
        frame(Http2FrameTypes.DATA, last ? END_STREAM : 0, streamId, length).writeBytes(bytes, length);
    }

    void settings(Http2Settings settings) {
        ByteBuf out = frame(Http2FrameTypes.SETTINGS, 0, CONNECTION_STREAM_ID, SETTING_ENTRY_LENGTH * settings.size());
        settings.entries()
                .forEach(setting ->
                        out.writeChar(setting.key()).writeInt(setting.value().intValue()));
    }

    void settingsAck() {
        frame(Http2FrameTypes.SETTINGS, ACK, CONNECTION_STREAM_ID, 0);
    }

    void ping(boolean ack, long data) {
        frame(Http2FrameTypes.PING, ack ? ACK : 0, CONNECTION_STREAM_ID, Long.BYTES)
                .writeLong(data);
    }

    void windowUpdate(int streamId, int bytes) {
        frame(Http2FrameTypes.WINDOW_UPDATE, 0, streamId, Integer.BYTES).writeInt(bytes);
    }

    void reset(int streamId, Http2Error error) {
        frame(Http2FrameTypes.RST_STREAM, 0, streamId, Integer.BYTES).writeInt((int) error.code());
    }

    void goAway(int lastStreamId, Http2Error error) {
        frame(Http2FrameTypes.GO_AWAY, 0, CONNECTION_STREAM_ID, 2 * Integer.BYTES)
                .writeInt(lastStreamId)
                .writeInt((int) error.code());
    }

    /** Writes a frame's header, and returns the buffer for its payload. */
    private ByteBuf frame(byte type, int flags, int streamId, int length) {
        long allButFirstByte = (long) (length << Short.SIZE | type << Byte.SIZE | flags) << Integer.SIZE | streamId;
        return outflow.pack().writeByte(length >>> Short.SIZE).writeLong(allButFirstByte);
    }
}
