package larkspur.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import larkspur.platform.Network;
import org.jspecify.annotations.Nullable;

/**
 * What nodes send each other: a mark, the protocol's version and the frame's type, a byte each; the payload's length and a
 * CRC-32C of type and payload, four bytes each; then the payload. The type of a message is its topic's number.
 */
@SuppressWarnings("ArrayRecordComponent")
record Frame(int type, byte[] payload) {
    /** Releases 0.1.0 to 0.3.0 speak versions 1 to 3. Later ones all greet each other in this one, and compare their cluster versions. */
    static final int VERSION = 4;

    static final int MAX_PAYLOAD_BYTES = Network.MOST_MESSAGE_BYTES;

    static final int HELLO = 0xf0;
    static final int PROOF = 0xf1;
    static final int ALIVE = 0xf2;
    static final int PING = 0xf3;
    static final int PONG = 0xf4;
    static final int DUPLICATE = 0xf5;
    static final int GOODBYE = 0xf6;

    private static final byte MARK = 'L';
    private static final int HEADER_BYTES = 11;

    static byte[] encode(int type, MessageLite message) {
        byte[] frame = new byte[sizeOf(message)];
        encode(type, message, frame);
        return frame;
    }

    static int sizeOf(MessageLite message) {
        int size = message.getSerializedSize();
        if (size > MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException(
                    "a message of " + size + " bytes is over the limit of " + MAX_PAYLOAD_BYTES);
        }
        return HEADER_BYTES + size;
    }

    /** Fills the start of the array. */
    static void encode(int type, MessageLite message, byte[] frame) {
        int size = message.getSerializedSize();
        try {
            message.writeTo(CodedOutputStream.newInstance(frame, HEADER_BYTES, size));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        ByteBuffer.wrap(frame)
                .put(MARK)
                .put((byte) VERSION)
                .put((byte) type)
                .putInt(size)
                .putInt(checksum(type, frame, HEADER_BYTES, size));
    }

    /** Returns null, and consumes nothing, until a whole frame has come. */
    static @Nullable Frame decode(ByteBuf in, int maxPayloadBytes) throws ProtocolException {
        if (in.readableBytes() < HEADER_BYTES) {
            return null;
        }
        in.markReaderIndex();
        if (in.readByte() != MARK) {
            throw new ProtocolException("it is not a Larkspur node's peer port");
        }
        int version = in.readUnsignedByte();
        if (version != VERSION) {
            throw new VersionMismatch(
                    "it runs %s release (protocol version %d, and this node version %d). The two can't work together: stop all nodes, and upgrade them together"
                            .formatted(version < VERSION ? "an earlier" : "a later", version, VERSION));
        }
        int type = in.readUnsignedByte();
        long size = in.readUnsignedInt();
        int checksum = in.readInt();
        if (size > maxPayloadBytes) {
            throw new ProtocolException("it sent a frame of over " + maxPayloadBytes + " bytes");
        }
        if (in.readableBytes() < size) {
            in.resetReaderIndex();
            return null;
        }
        byte[] payload = new byte[(int) size];
        in.readBytes(payload);
        if (checksum != checksum(type, payload, 0, payload.length)) {
            throw new ProtocolException("it sent a frame with a wrong checksum");
        }
        return new Frame(type, payload);
    }

    private static int checksum(int type, byte[] bytes, int from, int length) {
        CRC32C crc = new CRC32C();
        crc.update(type);
        crc.update(bytes, from, length);
        return (int) crc.getValue();
    }
}
