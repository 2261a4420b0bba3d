package larkspur.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;

/**
 * Netty's HPACK decoder, which is spared a head that is the same as the last. A provider's answers mostly are. Only a head of a few
 * references to HPACK's table is remembered: it leaves the table as it was, so the same bytes mean the same again.
 */
final class HeadDecoder extends DefaultHttp2HeadersDecoder {
    private static final long NONE = 0;

    /**
     * A head over the limit must still be decoded, or HPACK's table would be out of step. So it gets a 431, and costs no other request
     * its connection, only if it may be collected in full. This is more than the usual proxies pass on.
     */
    private static final int MOST_COLLECTED_BYTES = 256 << 10;

    /** Holds a head whose repeating fields are in HPACK's table. */
    private static final int USUAL_BYTES = 256;

    /** The decoder reads byte by byte, and each byte of a socket's buffer lies behind three layers of checks. */
    private final ByteBuf copy = Unpooled.wrappedBuffer(new byte[USUAL_BYTES]);

    private final Head head = new Head();
    private long lastReferences = NONE;

    HeadDecoder(int maxHeadBytes) {
        super(true, maxHeadBytes);
    }

    @Override
    public long maxHeaderListSizeGoAway() {
        return MOST_COLLECTED_BYTES;
    }

    @Override
    protected Http2Headers newHeaders() {
        return head.reset();
    }

    /** Returns its one {@link Head}. */
    @Override
    public Http2Headers decodeHeaders(int streamId, ByteBuf encoded) throws Http2Exception {
        ByteBuf block =
                encoded.readableBytes() <= copy.capacity() ? copy.clear().writeBytes(encoded) : encoded;
        long references = references(block);
        if (references != NONE && references == lastReferences) {
            block.skipBytes(block.readableBytes());
            return head;
        }
        // A head that fails to decode has overwritten the last.
        lastReferences = NONE;
        super.decodeHeaders(streamId, block);
        lastReferences = references;
        return head;
    }

    /** The block's bytes, if they fit a long and each is an indexed field (RFC 7541, section 6.1). */
    private static long references(ByteBuf block) {
        if (block.readableBytes() > Long.BYTES) {
            return NONE;
        }
        long references = NONE;
        for (int i = block.readerIndex(); i < block.writerIndex(); i++) {
            byte next = block.getByte(i);
            if (next >= 0) {
                return NONE;
            }
            references = references << Byte.SIZE | Byte.toUnsignedLong(next);
        }
        return references;
    }
}
