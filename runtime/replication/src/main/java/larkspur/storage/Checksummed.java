package larkspur.storage;

import java.nio.ByteBuffer;
import larkspur.platform.Disk;

/** A piece of a file: some bytes, and then their checksum. */
final class Checksummed {
    static final int CHECKSUM_BYTES = Integer.BYTES;

    private Checksummed() {}

    /** Appends the checksum of what the buffer holds from {@code start} on. */
    static ByteBuffer end(ByteBuffer piece, int start) {
        return piece.putInt(Checksum.of(piece.array(), piece.arrayOffset() + start, piece.position() - start));
    }

    /** Returns the piece that fills the array's first {@code length} bytes, without its checksum. */
    static ByteBuffer check(byte[] bytes, int length, String path) {
        int end = length - CHECKSUM_BYTES;
        ByteBuffer piece = ByteBuffer.wrap(bytes);
        if (end <= 0 || piece.getInt(end) != Checksum.of(bytes, 0, end)) {
            throw new Corruption("A checksum failed in " + path);
        }
        return piece.limit(end);
    }

    static ByteBuffer read(Disk.File file, long offset, int length, String path) {
        return check(file.read(offset, length), length, path);
    }
}
