package larkspur.simulation;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import larkspur.backup.v1.LogSegment;
import larkspur.platform.Seal;
import larkspur.spi.Bytes;
import larkspur.storage.Checksum;

/** Reads and writes one copy of a backup's segment, for scripts that play another writer. */
final class SegmentFiles {
    private static final int HEADER_BYTES = 1 + Integer.BYTES;

    private SegmentFiles() {}

    static LogSegment read(Map<String, byte[]> files, String name) {
        byte[] file = files.get(name);
        byte[] compressed = Seal.ofBackupFile(Fleet.CLUSTER_SECRET, name)
                .open(Arrays.copyOfRange(file, HEADER_BYTES, file.length))
                .orElseThrow();
        return Bytes.decode(LogSegment.parser(), ByteString.copyFrom(Zstd.decompress(compressed, (int)
                Zstd.getFrameContentSize(compressed))));
    }

    static void write(Map<String, byte[]> files, String name, LogSegment segment) {
        byte[] sealed = Seal.ofBackupFile(Fleet.CLUSTER_SECRET, name).close(Zstd.compress(segment.toByteArray()));
        files.put(
                name,
                ByteBuffer.allocate(HEADER_BYTES + sealed.length)
                        .put((byte) 1)
                        .putInt(Checksum.of(sealed))
                        .put(sealed)
                        .array());
    }
}
