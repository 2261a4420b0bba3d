package larkspur.storage;

import com.google.protobuf.ByteString;
import java.util.zip.CRC32C;

/** CRC-32C, which processors compute at the speed of memory. */
public final class Checksum {
    private Checksum() {}

    /** It makes no copy of the bytes. */
    public static int of(ByteString bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.asReadOnlyByteBuffer());
        return (int) crc.getValue();
    }

    public static int of(byte[] bytes) {
        return of(bytes, 0, bytes.length);
    }

    static int of(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
