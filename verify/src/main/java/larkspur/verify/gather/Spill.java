package larkspur.verify.gather;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.function.Function;
import larkspur.platform.Buckets;

/**
 * Records on disk, split into slices by a key, so that all the records of one key can be read back with only a slice in
 * memory. Any thread may add. Those of one key come back in the order in which they were added.
 */
final class Spill<T extends MessageLite> {
    private static final int BUFFERED_BYTES = 32 << 20;

    private final Path stem;
    private final Parser<T> parser;
    private final Function<T, String> key;
    private final ByteArrayOutputStream[] buffers;

    Spill(Path stem, int slices, Parser<T> parser, Function<T, String> key) {
        this.stem = stem;
        this.parser = parser;
        this.key = key;
        this.buffers = new ByteArrayOutputStream[slices];
        Arrays.setAll(buffers, _ -> new ByteArrayOutputStream());
        for (int slice = 0; slice < slices; slice++) {
            file(slice).toFile().deleteOnExit();
        }
    }

    void add(T record) {
        String under = key.apply(record);
        int size = CodedOutputStream.computeStringSizeNoTag(under) + CodedOutputStream.computeMessageSizeNoTag(record);
        byte[] entry = new byte[size];
        int slice = Buckets.shardOf(Buckets.of(under), buffers.length);
        try {
            CodedOutputStream out = CodedOutputStream.newInstance(entry);
            out.writeStringNoTag(under);
            out.writeMessageNoTag(record);
            synchronized (buffers[slice]) {
                buffers[slice].writeBytes(entry);
                if (buffers[slice].size() >= BUFFERED_BYTES / buffers.length) {
                    flush(slice);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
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
