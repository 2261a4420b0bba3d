package larkspur.transport;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2Error.FRAME_SIZE_ERROR;
import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;
import static io.netty.handler.codec.http2.Http2Flags.END_HEADERS;
import static io.netty.handler.codec.http2.Http2Flags.END_STREAM;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameListener;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.util.function.LongConsumer;

/**
 * Reads a connection's preface, and then its frames with Netty's reader. A whole head or a piece of a body that has no padding or
 * priority goes past that reader, which would take four objects and two atomic instructions to find nothing in it to check.
 */
final class Http2Reader {
    // Where the parts of a frame's header lie (RFC 9113, section 4.1). The length comes first.
    private static final int TYPE_OFFSET = 3;
    private static final int FLAGS_OFFSET = 4;

    private final boolean server;
    private final Http2FrameListener listener;
    private final LongConsumer tableSizes;
    private final HeadDecoder heads = new HeadDecoder(Http2Endpoint.MAX_HEAD_BYTES);
    private final DefaultHttp2FrameReader frames = new DefaultHttp2FrameReader(heads);
    private boolean prefaceRead;
    /** A head goes on in further frames, and Netty's reader must see whatever comes next. */
    private boolean continuing;

    private int continuedBytes;
    private int leftBytes;

    /** @param tableSizes gets each header table size in a frame of settings. The listener gets only the last */
    Http2Reader(boolean server, Http2FrameListener listener, LongConsumer tableSizes) {
        this.tableSizes = tableSizes;
        this.server = server;
        this.listener = listener;
    }

    /** Reads the frames that are whole. After an error of a stream its frame has been skipped, and reading may go on. */
    void read(ChannelHandlerContext ctx, ByteBuf in) throws Http2Exception {
        prefaceRead = prefaceRead || readPreface(in);
        while (prefaceRead && in.readableBytes() >= FRAME_HEADER_LENGTH) {
            int lengthAndType = in.getInt(in.readerIndex());
            int length = lengthAndType >>> Byte.SIZE;
            if (length > Http2Writer.MAX_FRAME_BYTES) {
                throw connectionError(FRAME_SIZE_ERROR, "A frame is too large");
            }
            if (in.readableBytes() < FRAME_HEADER_LENGTH + length) {
                break;
            }
            readFrame(ctx, in, length, (byte) lengthAndType);
            continuedBytes = continuing ? continuedBytes + length : 0;
        }
        leftBytes = in.readableBytes();
    }

    /** The part of a frame, and the frames of a head, that wait for the rest. */
    int unfinishedBytes() {
        return continuedBytes + leftBytes;
    }

    /** Frees a head that is half read. */
    void close() {
        frames.close();
    }

    private void readFrame(ChannelHandlerContext ctx, ByteBuf in, int length, byte type) throws Http2Exception {
        int start = in.readerIndex();
        long endOfHeader = in.getLong(start + FRAME_HEADER_LENGTH - Long.BYTES);
        int flags = (byte) (endOfHeader >>> Integer.SIZE);
        int id = (int) endOfHeader;
        boolean last = (flags & END_STREAM) != 0;
        boolean plain = !continuing && id > 0;
        in.skipBytes(FRAME_HEADER_LENGTH + length);
        if (plain && type == Http2FrameTypes.DATA && (flags & ~END_STREAM) == 0) {
            listener.onDataRead(ctx, id, in.slice(start + FRAME_HEADER_LENGTH, length), 0, last);
        } else if (plain && type == Http2FrameTypes.HEADERS && (flags & ~END_STREAM) == END_HEADERS) {
            listener.onHeadersRead(ctx, id, heads.decode(id, in, start + FRAME_HEADER_LENGTH, length), 0, last);
        } else {
            continuing = (flags & END_HEADERS) == 0
                    && (type == Http2FrameTypes.HEADERS
                            || type == Http2FrameTypes.PUSH_PROMISE
                            || type == Http2FrameTypes.CONTINUATION);
            if (type == Http2FrameTypes.SETTINGS) {
                readTableSizes(in.slice(start + FRAME_HEADER_LENGTH, length));
            }
            frames.readFrame(ctx, in.slice(start, FRAME_HEADER_LENGTH + length), listener);
        }
    }

    private void readTableSizes(ByteBuf entries) {
        while (entries.isReadable(Http2CodecUtil.SETTING_ENTRY_LENGTH)) {
            char id = entries.readChar();
            long value = entries.readUnsignedInt();
            if (id == Http2CodecUtil.SETTINGS_HEADER_TABLE_SIZE) {
                tableSizes.accept(value);
            }
        }
    }

    /** Section 3.4: a client begins with a fixed text, and then both sides with their settings. */
    private boolean readPreface(ByteBuf in) throws Http2Exception {
        ByteBuf text = server ? Http2CodecUtil.connectionPrefaceBuf() : Unpooled.EMPTY_BUFFER;
        int length = text.readableBytes();
        if (!ByteBufUtil.equals(in, in.readerIndex(), text, 0, Math.min(length, in.readableBytes()))) {
            throw connectionError(PROTOCOL_ERROR, "The preface is wrong");
        }
        if (in.readableBytes() <= length + FLAGS_OFFSET) {
            return false;
        }
        int frame = in.skipBytes(length).readerIndex();
        if (in.getByte(frame + TYPE_OFFSET) != Http2FrameTypes.SETTINGS
                || (in.getByte(frame + FLAGS_OFFSET) & Http2Flags.ACK) != 0) {
            throw connectionError(PROTOCOL_ERROR, "The first frame is not SETTINGS");
        }
        return true;
    }
}
