package larkspur.transport;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Builds one head at a time with Netty's HPACK encoder, which is spared the two usual kinds of field. One that it has encoded as a
 * reference to its table is that byte again until the table changes. One whose value varies never enters the table, so it is always
 * the same name followed by the value (RFC 7541, sections 6.1 and 6.2.3).
 */
final class HeadEncoder {
    /** A longer value's length takes more than a byte. */
    private static final int MAX_SHORT_VALUE_BYTES = 126;
    /** A reference of one byte reaches 126 fields, of which a connection's heads use about a dozen. */
    private static final int REFERENCE_SLOTS = 128;
    /** Holds an ordinary head. */
    private static final int USUAL_BYTES = 256;

    private static final long NO_NEW_SIZE = Long.MAX_VALUE;

    private static final byte[][] VARYING_NAMES =
            Headers.VARYING.stream().map(HeadEncoder::encodeName).toArray(byte[][]::new);

    private record Reference(AsciiString name, AsciiString value, byte encoded) {}

    private final DefaultHttp2HeadersEncoder hpack = newHpack();
    private final @Nullable Reference[] references = new Reference[REFERENCE_SLOTS];
    private byte[] bytes = new byte[USUAL_BYTES];
    private int size;
    /** Of the table sizes that the peer has asked for since the last head. */
    private long smallestTableBytes = NO_NEW_SIZE;

    private long lastTableBytes;

    /** Starts the next head. Its first field doesn't vary, so that HPACK can announce a table's new size before it. */
    HeadEncoder begin(AsciiString name, AsciiString value) {
        size = 0;
        if (smallestTableBytes != NO_NEW_SIZE) {
            resizeTable();
        }
        addRepeating(name, value);
        return this;
    }

    HeadEncoder add(Headers fields) {
        AsciiString[] namesAndValues = fields.encoded();
        for (int i = 0; i < namesAndValues.length; i += 2) {
            add(namesAndValues[i], namesAndValues[i + 1]);
        }
        return this;
    }

    HeadEncoder add(AsciiString name, AsciiString value) {
        int varying = Headers.varyingIndex(name);
        if (varying < 0) {
            addRepeating(name, value);
        } else if (value.length() <= MAX_SHORT_VALUE_BYTES) {
            append(VARYING_NAMES[varying], 0, VARYING_NAMES[varying].length);
            append((byte) value.length());
            append(value.array(), value.arrayOffset(), value.length());
        } else {
            byte[] field = encode(hpack, name, value);
            append(field, 0, field.length);
        }
        return this;
    }

    /** Holds the head at its start, until the next begins. */
    byte[] bytes() {
        return bytes;
    }

    int size() {
        return size;
    }

    /** A peer may ask for a smaller table. A larger one is only an offer, and would let the peer decide our memory. */
    void limitTable(long peersBytes) {
        lastTableBytes = Math.min(peersBytes, DEFAULT_HEADER_TABLE_SIZE);
        smallestTableBytes = Math.min(smallestTableBytes, lastTableBytes);
    }

    /** A head announces the smallest size and the last, and no other (RFC 7541, section 4.2). */
    private void resizeTable() {
        try {
            hpack.maxHeaderTableSize(smallestTableBytes);
            hpack.maxHeaderTableSize(lastTableBytes);
        } catch (Http2Exception e) {
            throw new IllegalStateException("Any size up to the default is valid", e);
        }
        smallestTableBytes = NO_NEW_SIZE;
        Arrays.fill(references, null);
    }

    private void addRepeating(AsciiString name, AsciiString value) {
        int slot = (name.hashCode() ^ value.hashCode() >> Byte.SIZE) & (REFERENCE_SLOTS - 1);
        for (Reference known; (known = references[slot]) != null; slot = (slot + 1) & (REFERENCE_SLOTS - 1)) {
            if (known.value.equals(value) && known.name.equals(name)) {
                append(known.encoded);
                return;
            }
        }
        byte[] field = encode(hpack, name, value);
        append(field, 0, field.length);
        if (field.length == 1) {
            references[slot] = new Reference(name, value, field[0]);
        } else {
            Arrays.fill(references, null);
        }
    }

    private void append(byte next) {
        makeRoom(1);
        bytes[size++] = next;
    }

    private void append(byte[] source, int from, int length) {
        makeRoom(length);
        System.arraycopy(source, from, bytes, size, length);
        size += length;
    }

    private void makeRoom(int more) {
        if (size + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, size + more + USUAL_BYTES);
        }
    }

    /** The field with an empty value, less that value's length. */
    private static byte[] encodeName(AsciiString name) {
        byte[] field = encode(newHpack(), name, AsciiString.EMPTY_STRING);
        return Arrays.copyOf(field, field.length - 1);
    }

    /** A peer's limit on heads is only advice, and its 431 says more than a reset would. */
    private static DefaultHttp2HeadersEncoder newHpack() {
        return new DefaultHttp2HeadersEncoder((name, _) -> Headers.varyingIndex(name) >= 0, true);
    }

    private static byte[] encode(DefaultHttp2HeadersEncoder hpack, AsciiString name, AsciiString value) {
        ByteBuf field = Unpooled.wrappedBuffer(new byte[name.length() + value.length() + USUAL_BYTES]);
        try {
            hpack.encodeHeaders(0, ReadOnlyHttp2Headers.trailers(false, name, value), field.clear());
        } catch (Http2Exception e) {
            throw new IllegalStateException("With no limit, any field can be encoded", e);
        }
        return ByteBufUtil.getBytes(field);
    }
}
