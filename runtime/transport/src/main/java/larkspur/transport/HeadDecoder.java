package larkspur.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName;
import io.netty.util.AsciiString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Netty's HPACK decoder, which is spared the plain heads. Those have only references to HPACK's table, and short values without Huffman's
 * code under names from it (RFC 7541, sections 6.1, 6.2.2 and 6.2.3). They leave the table as it was, so Netty is asked once what each reference
 * means, and the same bytes mean the same head again. Every other head, and every one that may be wrong, is Netty's to judge.
 */
final class HeadDecoder extends DefaultHttp2HeadersDecoder {
    /**
     * A head over the limit must still be decoded, or HPACK's table would be out of step. So it gets a 431, and costs no other request
     * its connection, only if it may be collected in full. This is more than the usual proxies pass on.
     */
    private static final int MOST_COLLECTED_BYTES = 256 << 10;

    private static final int MOST_PLAIN_BYTES = 256;
    /** What a field counts for beside its name and value (RFC 9113, section 6.5.2). */
    private static final int FIELD_OVERHEAD_BYTES = 32;

    // A number that fills its prefix goes on in the next byte (RFC 7541, section 5.1).
    private static final int FULL_PREFIX = 0x7f;
    private static final int FULL_NAME_PREFIX = 0x0f;
    private static final int INDEXED = 0x80;
    private static final int FIRST_THAT_CHANGES_TABLE = 0x20;

    /** A head has pseudo-headers of one kind, and then ordinary fields. */
    private enum Kind {
        OF_REQUEST,
        OF_RESPONSE,
        ORDINARY,
        UNUSUAL
    }

    private final int maxHeadBytes;
    private final Head head = new Head();
    private final @Nullable TableEntry[] table = new TableEntry[FULL_PREFIX];
    private byte[] block = new byte[MOST_PLAIN_BYTES];
    private byte[] lastBlock = new byte[MOST_PLAIN_BYTES];
    /** Negative unless the head is that of the last block. */
    private int lastLength = -1;

    private boolean knowsEntries;
    private @Nullable TableEntry wanted;

    HeadDecoder(int maxHeadBytes) {
        super(true, maxHeadBytes);
        this.maxHeadBytes = maxHeadBytes;
    }

    @Override
    public long maxHeaderListSizeGoAway() {
        return MOST_COLLECTED_BYTES;
    }

    @Override
    protected Http2Headers newHeaders() {
        return wanted == null ? head.reset() : wanted;
    }

    @Override
    public Http2Headers decodeHeaders(int streamId, ByteBuf encoded) throws Http2Exception {
        int start = encoded.readerIndex();
        int length = encoded.readableBytes();
        return decode(streamId, encoded.skipBytes(length), start, length);
    }

    /** Returns its one head. */
    Head decode(int streamId, ByteBuf in, int start, int length) throws Http2Exception {
        if (length > MOST_PLAIN_BYTES || !decodePlain(in, start, length)) {
            lastLength = -1;
            if (knowsEntries) {
                knowsEntries = false;
                Arrays.fill(table, null);
            }
            super.decodeHeaders(streamId, Unpooled.wrappedBuffer(copyOf(in, start, length)));
        }
        return head;
    }

    /** Netty reads byte by byte, and each byte of a socket's buffer lies behind three layers of checks. */
    private static byte[] copyOf(ByteBuf in, int start, int length) {
        byte[] copy = new byte[length];
        in.getBytes(start, copy);
        return copy;
    }

    private boolean decodePlain(ByteBuf in, int start, int length) {
        byte[] bytes = block;
        in.getBytes(start, bytes, 0, length);
        if (length == lastLength && Arrays.equals(bytes, 0, length, lastBlock, 0, length)) {
            return true;
        }
        block = lastBlock;
        lastBlock = bytes;
        lastLength = length;
        return isPlain(bytes, length) && readFields(bytes, length);
    }

    private static boolean isPlain(byte[] bytes, int length) {
        int at = 0;
        while (at < length) {
            int first = bytes[at++];
            if (first >= 0) {
                int lengthAt = (first & FULL_NAME_PREFIX) == FULL_NAME_PREFIX ? at + 1 : at;
                if (first >= FIRST_THAT_CHANGES_TABLE
                        || lengthAt >= length
                        || bytes[at] < 0
                        || Byte.toUnsignedInt(bytes[lengthAt]) >= FULL_PREFIX) {
                    return false;
                }
                at = lengthAt + 1 + bytes[lengthAt];
            }
        }
        return at == length;
    }

    private boolean readFields(byte[] bytes, int length) {
        head.reset();
        Kind last = null;
        int headBytes = 0;
        for (int at = 0; at < length; ) {
            int first = bytes[at++];
            int index = first & (first < 0 ? FULL_PREFIX : FULL_NAME_PREFIX);
            TableEntry entry = entry(first >= 0 && index == FULL_NAME_PREFIX ? index + bytes[at++] : index);
            if (entry.kind == Kind.UNUSUAL || (last != null && entry.kind != last && entry.kind != Kind.ORDINARY)) {
                return false;
            }
            last = entry.kind;
            AsciiString value = entry.value;
            if (first >= 0) {
                value = new AsciiString(bytes, at + 1, bytes[at], true);
                at += 1 + value.length();
            }
            headBytes += entry.name.length() + value.length() + FIELD_OVERHEAD_BYTES;
            try {
                head.add(entry.name, value);
            } catch (IllegalArgumentException _) {
                return false;
            }
        }
        return headBytes <= maxHeadBytes;
    }

    private TableEntry entry(int index) {
        if (index >= table.length) {
            return new TableEntry();
        }
        TableEntry known = table[index];
        return known != null ? known : lookUp(index);
    }

    private TableEntry lookUp(int index) {
        TableEntry entry = new TableEntry();
        wanted = entry;
        try {
            super.decodeHeaders(1, Unpooled.wrappedBuffer(new byte[] {(byte) (INDEXED | index)}));
        } catch (Http2Exception _) {
            entry.kind = Kind.UNUSUAL;
        }
        wanted = null;
        knowsEntries = true;
        table[index] = entry;
        return entry;
    }

    /** An entry of HPACK's table. Netty's decoder fills it in, as if it were a head of one field. */
    private static final class TableEntry extends DefaultHttp2Headers {
        AsciiString name = AsciiString.EMPTY_STRING;
        AsciiString value = AsciiString.EMPTY_STRING;
        Kind kind = Kind.UNUSUAL;

        TableEntry() {
            super(false, 0);
        }

        @Override
        public Http2Headers add(CharSequence name, CharSequence value) {
            defaultHtt2NameValidator().validateName(name);
            this.name = (AsciiString) name;
            this.value = (AsciiString) value;
            PseudoHeaderName pseudo = PseudoHeaderName.getPseudoHeader(name);
            if (pseudo != null) {
                kind = pseudo.isRequestOnly() ? Kind.OF_REQUEST : Kind.OF_RESPONSE;
            } else if (!HttpHeaderNames.TE.equals(this.name)) {
                // Only that field's validity depends on its value.
                kind = Kind.ORDINARY;
            }
            return this;
        }
    }
}
