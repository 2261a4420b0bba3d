package larkspur.transport;

import java.io.ByteArrayOutputStream;

/** Gathers bodies from a writer that has a buffer of its own. The usual one, of a single piece, is copied once. */
public final class BodyBytes extends ByteArrayOutputStream {
    public BodyBytes() {
        super(0);
    }

    /** Holds the body at its start, until the next write. */
    byte[] array() {
        return buf;
    }

    /** Hands over what has been written, and starts the next body. */
    public byte[] take() {
        byte[] body = count == buf.length ? buf : toByteArray();
        buf = HttpRequest.NO_BODY;
        count = 0;
        return body;
    }
}
