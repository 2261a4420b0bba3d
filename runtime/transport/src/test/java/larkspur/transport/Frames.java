package larkspur.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;

/** Raw HTTP/2 frames, for playing a peer that a library would not. */
final class Frames {
    static final int DATA = 0;
    static final int HEADERS = 1;
    static final int RST_STREAM = 3;
    static final int SETTINGS = 4;
    static final int PING = 6;
    static final int GOAWAY = 7;
    static final int WINDOW_UPDATE = 8;
    static final int HEADER_TABLE_SIZE = 1;
    static final int MAX_CONCURRENT_STREAMS = 3;
    static final int INITIAL_WINDOW_SIZE = 4;
    static final int MAX_HEADER_LIST_SIZE = 6;
    static final int REFUSED_STREAM = 7;
    static final int LAST = 1;
    static final int HEAD_ONLY = 4;
    static final int WHOLE_REQUEST = 5;
    // Entries of HPACK's static table.
    static final byte[] GET_ROOT = {(byte) 0x82, (byte) 0x86, (byte) 0x84};
    static final byte[] GET_INDEX = {(byte) 0x82, (byte) 0x86, (byte) 0x85};
    static final byte[] STATUS_200 = {(byte) 0x88};
    static final byte ACCEPT_ENCODING = (byte) 0x90;

    private static final byte[] PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII);

    private final DataInputStream in;
    private final DataOutputStream out;

    /** In all the frames read so far. */
    int dataBytes;

    /** Of the last frame read. */
    byte[] payload = {};

    private final int[] counts = new int[256];
    private int flags;

    Frames(Socket socket) throws IOException {
        in = new DataInputStream(socket.getInputStream());
        out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    }

    /** Plays a server that takes so many streams at once. */
    static Frames greet(Socket socket, int maxStreams) throws IOException {
        return greet(socket, MAX_CONCURRENT_STREAMS, maxStreams);
    }

    static Frames greet(Socket socket, int setting, int value) throws IOException {
        Frames frames = new Frames(socket);
        frames.in.skipNBytes(PREFACE.length);
        frames.write(
                SETTINGS,
                0,
                0,
                ByteBuffer.allocate(6).putShort((short) setting).putInt(value).array());
        return frames;
    }

    static byte[] ints(int... values) {
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES * values.length);
        bytes.asIntBuffer().put(values);
        return bytes.array();
    }

    void writePreface() throws IOException {
        out.write(PREFACE);
        write(SETTINGS, 0, 0, new byte[0]);
    }

    void write(int type, int flags, int stream, byte[] payload) throws IOException {
        out.writeInt(payload.length << 8 | type);
        out.writeByte(flags);
        out.writeInt(stream);
        out.write(payload);
    }

    void flush() throws IOException {
        out.flush();
    }

    /** How many frames of that type have been read. */
    int count(int type) {
        return counts[type];
    }

    /** Reads all that the peer has to say to what has been written. */
    void roundTrip() throws IOException {
        write(PING, 0, 0, ints(0, 0));
        do {
            await(PING);
        } while (flags == 0);
    }

    /** Flushes, skips to the next frame of that type and returns its stream. */
    int await(int type) throws IOException {
        flush();
        while (true) {
            int lengthAndType = in.readInt();
            flags = in.readUnsignedByte();
            int stream = in.readInt();
            payload = in.readNBytes(lengthAndType >>> 8);
            counts[lengthAndType & 0xff]++;
            dataBytes += (lengthAndType & 0xff) == DATA ? lengthAndType >>> 8 : 0;
            if ((lengthAndType & 0xff) == type) {
                return stream;
            }
        }
    }
}
