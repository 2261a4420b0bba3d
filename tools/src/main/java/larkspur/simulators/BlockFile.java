package larkspur.simulators;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.jspecify.annotations.Nullable;

/**
 * A file that only grows, by batches of compressed blocks. A stored block has its own length and that inverted, the length of its rows, a byte that says
 * whether it ends a batch, the rows in LZ4's format, and a checksum. One thread appends, and any may read.
 */
final class BlockFile implements Closeable {
    private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
    private static final LZ4SafeDecompressor DECOMPRESSOR =
            LZ4Factory.fastestInstance().safeDecompressor();
    private static final int ROWS_LENGTH_AT = 2 * Integer.BYTES;
    private static final int ENDS_BATCH_AT = 3 * Integer.BYTES;
    private static final int HEADER_BYTES = ENDS_BATCH_AT + 1;
    private static final int FRAMING_BYTES = HEADER_BYTES + Integer.BYTES;

    /** A block, and the place in the file at which it ends. */
    record Stored(RowBlock rows, long end) {}

    private final Path path;
    private final FileChannel file;
    private long end;

    BlockFile(Path path) throws IOException {
        this.path = path;
        this.file = FileChannel.open(path, CREATE, READ, WRITE);
        if (!tryLock()) {
            file.close();
            throw new IOException("another simulator holds the lock on " + path);
        }
    }

    private boolean tryLock() throws IOException {
        try {
            return file.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    /** Hands over each whole batch, and cuts off what a crash has left of the next. */
    void recover(Consumer<List<Stored>> batches) throws IOException {
        long size = file.size();
        List<Stored> batch = new ArrayList<>();
        for (long at = 0; size - at >= FRAMING_BYTES; ) {
            ByteBuffer header = bytesAt(at, HEADER_BYTES);
            // A damaged length must not pass for a block that was cut short.
            int length = header.getInt(0) == ~header.getInt(Integer.BYTES) ? header.getInt(0) : FRAMING_BYTES;
            if (length > size - at) {
                break;
            }
            ByteBuffer stored = bytesAt(at, length);
            RowBlock rows = unpack(stored);
            if (rows == null) {
                // After a power cut, the end of the file may have its size and not yet its bytes.
                if (bytesAt(size - Long.BYTES, Long.BYTES).getLong(0) != 0) {
                    throw damagedAt(at);
                }
                break;
            }
            at += length;
            batch.add(new Stored(rows, at));
            if (stored.get(ENDS_BATCH_AT) != 0) {
                batches.accept(batch);
                batch = new ArrayList<>();
                end = at;
            }
        }
        file.truncate(end);
    }

    /** On return the batch survives the process, though not yet a power cut. */
    List<Stored> append(List<RowBlock> batch) throws IOException {
        int room = 0;
        for (RowBlock rows : batch) {
            room += FRAMING_BYTES + COMPRESSOR.maxCompressedLength(rows.length());
        }
        byte[] bytes = new byte[room];
        ByteBuffer out = ByteBuffer.wrap(bytes);
        List<Stored> stored = new ArrayList<>();
        for (RowBlock rows : batch) {
            int start = out.position();
            int packed = COMPRESSOR.compress(rows.bytes(), 0, rows.length(), bytes, start + HEADER_BYTES);
            stored.add(new Stored(rows, end + start + FRAMING_BYTES + packed));
            out.putInt(FRAMING_BYTES + packed)
                    .putInt(~(FRAMING_BYTES + packed))
                    .putInt(rows.length())
                    .put((byte) (stored.size() == batch.size() ? 1 : 0));
            out.position(out.position() + packed).putInt(checksum(out.slice(start, HEADER_BYTES + packed)));
        }
        for (out.flip(); out.hasRemaining(); ) {
            end += file.write(out, end);
        }
        return stored;
    }

    RowBlock read(long start, long blockEnd) throws IOException {
        RowBlock rows = unpack(bytesAt(start, (int) (blockEnd - start)));
        if (rows == null) {
            throw damagedAt(start);
        }
        return rows;
    }

    long sizeBytes() {
        return end;
    }

    void sync() throws IOException {
        file.force(false);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private ByteBuffer bytesAt(long offset, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        while (bytes.hasRemaining()) {
            if (file.read(bytes, offset + bytes.position()) < 0) {
                throw new EOFException(path + " has been cut short");
            }
        }
        return bytes;
    }

    /** Null if the checksum fails. */
    @SuppressWarnings("ByteBufferBackingArray") // The buffer spans its whole array.
    private static @Nullable RowBlock unpack(ByteBuffer stored) {
        int checked = stored.capacity() - Integer.BYTES;
        if (checksum(stored.slice(0, checked)) != stored.getInt(checked)) {
            return null;
        }
        byte[] rows = new byte[stored.getInt(ROWS_LENGTH_AT)];
        DECOMPRESSOR.decompress(stored.array(), HEADER_BYTES, checked - HEADER_BYTES, rows, 0);
        return new RowBlock(rows, rows.length);
    }

    private static int checksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }

    private IOException damagedAt(long offset) {
        return new IOException(path + " is damaged at byte " + offset);
    }
}
