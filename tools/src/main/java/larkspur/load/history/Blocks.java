package larkspur.load.history;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;

/**
 * A file of protobuf records: a magic number, a version, then blocks, each a length and a checksummed Zstandard frame
 * of whole records. A block stands alone, so a file that was cut short reads up to its last whole block.
 */
public final class Blocks implements Closeable {
    private static final int MAGIC = 0x4c4b4853;
    private static final int VERSION = 1;
    private static final int FULL_BYTES = 4 << 20;
    private static final int LONGEST_FRAME_BYTES = 64 << 20;

    interface RecordReader {
        void readOne(CodedInputStream records) throws IOException;
    }

    private final OutputStream file;
    private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(1).setChecksum(true);
    private final ByteArrayOutputStream pending = new ByteArrayOutputStream();

    public Blocks(Path path) throws IOException {
        file = Files.newOutputStream(path, StandardOpenOption.CREATE_NEW);
        file.write(ByteBuffer.allocate(8).putInt(MAGIC).putInt(VERSION).array());
    }

    /** Buffers the record. If flushes have fallen behind, the caller pays for one, which bounds the buffer. */
    public void add(MessageLite record) throws IOException {
        boolean full;
        synchronized (pending) {
            record.writeDelimitedTo(pending);
            full = pending.size() >= FULL_BYTES;
        }
        if (full) {
            flush();
        }
    }

    public synchronized void flush() throws IOException {
        byte[] records;
        synchronized (pending) {
            records = pending.toByteArray();
            pending.reset();
        }
        if (records.length > 0) {
            byte[] frame = zstd.compress(records);
            file.write(ByteBuffer.allocate(4 + frame.length)
                    .putInt(frame.length)
                    .put(frame)
                    .array());
        }
    }

    @Override
    public synchronized void close() throws IOException {
        try (file;
                zstd) {
            flush();
        }
    }

    public static <T extends MessageLite> void read(Path path, Parser<T> parser, Consumer<? super T> each)
            throws IOException {
        forEach(path, records -> each.accept(records.readMessage(parser, ExtensionRegistryLite.getEmptyRegistry())));
    }

    static void forEach(Path path, RecordReader each) throws IOException {
        try (InputStream in = new BufferedInputStream(Files.newInputStream(path))) {
            ByteBuffer head = ByteBuffer.wrap(in.readNBytes(8));
            if (head.remaining() < 8) {
                return;
            }
            if (head.getInt() != MAGIC) {
                throw new IOException(path + " is not part of a load's history");
            }
            int version = head.getInt();
            if (version != VERSION) {
                throw new IOException(
                        "%s has history format %d, and this build reads format %d".formatted(path, version, VERSION));
            }
            for (byte[] prefix = in.readNBytes(4); prefix.length == 4; prefix = in.readNBytes(4)) {
                int length = ByteBuffer.wrap(prefix).getInt();
                if (length <= 0 || length > LONGEST_FRAME_BYTES) {
                    throw new IOException(path + " is damaged: a block claims " + length + " bytes");
                }
                byte[] frame = in.readNBytes(length);
                if (frame.length < length) {
                    return;
                }
                CodedInputStream records = CodedInputStream.newInstance(Zstd.decompress(frame));
                while (!records.isAtEnd()) {
                    each.readOne(records);
                }
            }
        } catch (ZstdException e) {
            throw new IOException(path + " is damaged: " + e.getMessage(), e);
        }
    }
}
