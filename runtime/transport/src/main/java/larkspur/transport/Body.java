package larkspur.transport;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** A body that arrives in pieces. The usual one, of a single piece, is copied once. */
final class Body {
    private byte[] bytes = HttpRequest.NO_BODY;
    private int size;

    void append(ByteBuf piece) {
        bytes = append(bytes, size, piece);
        size += piece.readableBytes();
    }

    /** Copies the piece behind the bytes that are used. Returns the same array, or a longer one. */
    static byte[] append(byte[] bytes, int used, ByteBuf piece) {
        int needed = used + piece.readableBytes();
        byte[] room = needed > bytes.length ? Arrays.copyOf(bytes, Math.max(needed, 2 * used)) : bytes;
        piece.getBytes(piece.readerIndex(), room, used, needed - used);
        return room;
    }

    int size() {
        return size;
    }

    /** It gives up its spare room, since it may be kept for as long as the result is. */
    byte[] toBytes() {
        if (size != bytes.length) {
            bytes = Arrays.copyOf(bytes, size);
        }
        return bytes;
    }
}
