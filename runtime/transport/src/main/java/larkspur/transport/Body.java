package larkspur.transport;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** A body that arrives in pieces. The usual one, of a single piece, is copied once. */
final class Body {
    private byte[] bytes = HttpRequest.NO_BODY;
    private int size;

    void append(ByteBuf piece) {
        int longer = size + piece.readableBytes();
        if (longer > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(longer, 2 * size));
        }
        piece.getBytes(piece.readerIndex(), bytes, size, longer - size);
        size = longer;
    }

    int size() {
        return size;
    }

    byte[] toBytes() {
        return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
    }
}
