package larkspur.transport;

import java.io.ByteArrayOutputStream;

/** Gathers a body from a writer that has a buffer of its own. The usual one, of a single piece, is copied once. */
public final class BodyBytes extends ByteArrayOutputStream {
    public BodyBytes() {
        super(0);
    }

    /** Nothing may be written afterwards. */
    public byte[] finish() {
        return count == buf.length ? buf : toByteArray();
    }
}
