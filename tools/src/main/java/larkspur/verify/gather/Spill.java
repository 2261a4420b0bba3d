package larkspur.verify.gather;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import larkspur.load.Part;
import larkspur.platform.Buckets;
import larkspur.simulators.CallStream;

/**
 * Encoded records on disk, split into slices by customer, so that all of one customer's can be read back with only a slice in
 * memory. A slice is a range of a part's buckets. Any thread may add, and a customer's records come back in that order.
 */
final class Spill<T extends MessageLite> {
    private static final int BUFFERED_BYTES = 32 << 20;

    private final Path stem;
    private final Part part;
    private final Parser<T> parser;
    private final ByteArrayOutputStream[] buffers;

    /** Takes messages whose first field is the customer. */
    Spill(Path stem, Part part, int slices, Parser<T> parser) {
        this.stem = stem;
        this.part = part;
        this.parser = parser;
        this.buffers = new ByteArrayOutputStream[slices];
        Arrays.setAll(buffers, _ -> new ByteArrayOutputStream());
        for (int slice = 0; slice < slices; slice++) {
            file(slice).toFile().deleteOnExit();
        }
    }

    /** Drops a record of another part. */
    void add(byte[] record) {
        int place = Buckets.of(CallStream.customerOf(record, 0, record.length)) - part.firstBucket();
        int buckets = part.endBucket() - part.firstBucket();
        if (place < 0 || place >= buckets) {
            return;
        }
        int slice = (int) ((long) place * buffers.length / buckets);
        synchronized (buffers[slice]) {
            buffers[slice].writeBytes(
                    ByteBuffer.allocate(Integer.BYTES).putInt(record.length).array());
            buffers[slice].writeBytes(record);
            try {
                if (buffers[slice].size() >= BUFFERED_BYTES / buffers.length) {
                    flush(slice);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Call it only once nothing more is added. */
    Slice<T> read(int slice) throws IOException {
        synchronized (buffers[slice]) {
            flush(slice);
        }
        try (InputStream file = new ZstdInputStream(Files.newInputStream(file(slice)))) {
            return new Slice<>(file.readAllBytes(), parser);
        }
    }

    /** Reads the slice for the last time, and frees its disk. */
    Slice<T> take(int slice) throws IOException {
        Slice<T> records = read(slice);
        Files.delete(file(slice));
        return records;
    }

    /** No file stays open, since there may be thousands. */
    private void flush(int slice) throws IOException {
        Files.write(
                file(slice),
                Zstd.compress(buffers[slice].toByteArray(), 1),
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
        buffers[slice].reset();
    }

    private Path file(int slice) {
        return stem.resolveSibling(stem.getFileName() + "-" + slice);
    }
}
