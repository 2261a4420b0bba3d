package larkspur.storage;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import larkspur.platform.Disk;

/** Writes a {@link SortedFile}, from rows that come in order. */
final class SortedFileWriter implements AutoCloseable {
    private static final int BUFFER_BYTES = 128 << 10;

    /** Otherwise the log's sync would wait behind a whole file that is written out at once. */
    private static final int BYTES_BETWEEN_SYNCS = 1 << 20;

    private final Disk.File file;
    private final Block.Packing packing;
    private final EffectBuffer encoder = new EffectBuffer();
    private final Shape shape;
    private final SectionBuilder section;
    private final List<Section.Place> sections = new ArrayList<>();
    private final DeletedRanges ranges = new DeletedRanges();
    private final CRC32C blockChecksums = new CRC32C();
    private byte[] block = new byte[2 * Block.USUAL_BYTES];
    private int blockBytes;
    private ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    private long writtenBytes;
    private long syncedBytes;
    private long rowsOverOlder;
    private long rowsInRanges;
    private long deadBytes;

    SortedFileWriter(Disk.File file, Block.Packing packing) {
        this(file, packing, Shape.ORDINARY);
    }

    SortedFileWriter(Disk.File file, Block.Packing packing, Shape shape) {
        this.shape = shape;
        this.section = new SectionBuilder(shape);
        this.packing = packing;
        this.file = file;
    }

    void add(Effect effect) {
        add(encoder.only(effect));
    }

    void add(EffectReader row) {
        if (row.kind() == Effect.Kind.DELETE_RANGE) {
            ranges.add(row.effect());
            return;
        }
        if (section.endsBefore(row, sizeBytes())) {
            endSection();
        } else if (shape.isFullEnough(blockBytes) && section.startsPrefix(row)) {
            endBlock();
        }
        section.add(row, blockBytes == 0, sizeBytes());
        int length = row.valueEnd - row.effectAt;
        if (length > block.length - blockBytes) {
            block = Arrays.copyOf(block, blockBytes + length + Block.USUAL_BYTES);
        }
        System.arraycopy(row.bytes, row.effectAt, block, blockBytes, length);
        if (shape != Shape.ORDINARY) {
            // Whether a row came as an insert or as a put depends on when its replica checkpointed.
            block[blockBytes] = Effect.Kind.INSERT.number;
        }
        blockBytes += length;
        rowsOverOlder += row.kind() == Effect.Kind.INSERT ? 0 : 1;
        if (shape.isFull(blockBytes)) {
            endBlock();
        }
    }

    Key lastKey() {
        return section.lastKey();
    }

    /** Notes about how many rows of older files the deleted ranges hide. */
    void countHidden(long rows) {
        rowsInRanges += rows;
    }

    /** Notes about how many bytes of older files its rows and ranges make useless. */
    void countDead(long bytes) {
        deadBytes += bytes;
    }

    /**
     * Makes the file durable.
     *
     * @param oldest whether no file lies below it, so that it replaces nothing
     */
    void finish(boolean oldest) {
        if (!section.isEmpty()) {
            endSection();
        }
        byte[] directory = directory(oldest ? 0 : rowsOverOlder);
        reserve(directory.length + Checksummed.CHECKSUM_BYTES + Integer.BYTES);
        int start = buffer.position();
        Checksummed.end(buffer.put(directory), start).putInt(directory.length + Checksummed.CHECKSUM_BYTES);
        flush();
        file.sync();
    }

    private byte[] directory(long replacingRows) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataOutputStream out = new DataOutputStream(bytes)) {
            out.writeByte(SortedFile.VERSION);
            out.writeLong(replacingRows);
            out.writeLong(rowsInRanges);
            out.writeLong(deadBytes);
            out.writeInt((int) blockChecksums.getValue());
            out.writeInt(sections.size());
            for (Section.Place place : sections) {
                place.writeTo(out);
            }
            Effects.encode(ranges.effects()).writeTo(out);
        } catch (IOException e) {
            throw new AssertionError("an array can't fail to be written", e);
        }
        return bytes.toByteArray();
    }

    private void endBlock() {
        reserve(Block.mostStoredBytes(blockBytes));
        Block.store(block, blockBytes, packing, buffer);
        blockChecksums.update(buffer.slice(buffer.position() - Checksummed.CHECKSUM_BYTES, Checksummed.CHECKSUM_BYTES));
        blockBytes = 0;
        section.endBlock(sizeBytes());
    }

    private void endSection() {
        if (blockBytes > 0) {
            endBlock();
        }
        sections.add(
                section.finish(sizeBytes(), index -> reserve(index.remaining()).put(index)));
    }

    long sizeBytes() {
        return writtenBytes + buffer.position();
    }

    private ByteBuffer reserve(int bytes) {
        if (bytes > buffer.remaining()) {
            flush();
            if (bytes > buffer.capacity()) {
                buffer = ByteBuffer.allocate(bytes);
            }
        }
        return buffer;
    }

    private void flush() {
        long end = sizeBytes();
        file.write(writtenBytes, buffer.flip());
        buffer.clear();
        writtenBytes = end;
        if (writtenBytes - syncedBytes >= BYTES_BETWEEN_SYNCS) {
            file.sync();
            syncedBytes = writtenBytes;
        }
    }

    @Override
    public void close() {
        file.close();
    }
}
