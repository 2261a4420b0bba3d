package larkspur.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Gathers the index of a {@link Section} while its rows are written. One object serves for a file's sections in turn. */
final class SectionBuilder {
    /** The hashes then take under 512 KiB, at which the collector would give them a region, and the filter stays in the CPU's cache. */
    private static final int MOST_HASHES = 60_000;

    /** Keeps a block's place within an int, whatever the size of the rows. */
    private static final int MOST_BYTES = 64 << 20;

    private final Shape shape;
    private final List<byte[]> separators = new ArrayList<>();
    private final List<Integer> blockEnds = new ArrayList<>();
    private long[] hashes = new long[16];
    private int hashCount;
    private int rows;
    private long blocksAt;
    private byte[] lastKey = new byte[0];
    private int lastKeyLength;

    SectionBuilder(Shape shape) {
        this.shape = shape;
    }

    Key lastKey() {
        return new Key(Arrays.copyOf(lastKey, lastKeyLength));
    }

    /** Whether the row's prefix is not that of the row before. */
    boolean startsPrefix(KeyView row) {
        return Arrays.mismatch(lastKey, 0, lastKeyLength, row.bytes, row.keyAt, row.keyEnd) < Key.PREFIX_BYTES;
    }

    boolean isEmpty() {
        return rows == 0;
    }

    /** Whether the section must end before this row. */
    boolean endsBefore(KeyView row, long fileBytes) {
        return rows > 0
                && (row.bytes[row.keyAt] != lastKey[0]
                        || hashCount + 2 > MOST_HASHES
                        || fileBytes - blocksAt > MOST_BYTES);
    }

    void add(KeyView row, boolean startsBlock, long fileBytes) {
        int length = row.keyEnd - row.keyAt;
        int shared = Arrays.mismatch(lastKey, 0, lastKeyLength, row.bytes, row.keyAt, row.keyEnd);
        requireOrder(row, shared);
        if (rows++ == 0) {
            blocksAt = fileBytes;
        }
        if (startsBlock) {
            // The first is the section's whole first key.
            separators.add(Arrays.copyOfRange(row.bytes, row.keyAt, rows == 1 ? row.keyEnd : row.keyAt + shared + 1));
        }
        if (hashCount + 2 > hashes.length) {
            hashes = Arrays.copyOf(hashes, Math.min(MOST_HASHES, 16 * hashes.length));
        }
        // A key that is no longer than a prefix is its own.
        if (shape.filtersKeys || length <= Key.PREFIX_BYTES) {
            hashes[hashCount++] = BloomFilter.hash(row.bytes, row.keyAt, row.keyEnd);
        }
        if (shape.filtersPrefixes && length > Key.PREFIX_BYTES && (rows == 1 || shared < Key.PREFIX_BYTES)) {
            hashes[hashCount++] = BloomFilter.hash(row.bytes, row.keyAt, row.keyAt + Key.PREFIX_BYTES);
        }
        if (length > lastKey.length) {
            lastKey = new byte[2 * length];
        }
        System.arraycopy(row.bytes, row.keyAt, lastKey, 0, length);
        lastKeyLength = length;
    }

    /** A file whose rows were out of order would pass every checksum, and hide some of them for good. */
    private void requireOrder(KeyView row, int shared) {
        if (shared < 0
                || row.keyAt + shared == row.keyEnd
                || (shared < lastKeyLength
                        && Byte.compareUnsigned(row.bytes[row.keyAt + shared], lastKey[shared]) < 0)) {
            throw new IllegalArgumentException("The row " + row.toKey() + " is out of order");
        }
    }

    void endBlock(long fileBytes) {
        blockEnds.add(Math.toIntExact(fileBytes - blocksAt));
    }

    /** Hands over the index, which is to lie at this place in the file, and starts the next section. */
    Section.Place finish(long indexAt, Consumer<ByteBuffer> out) {
        int groups = BloomFilter.groupsFor(hashCount);
        int separatorBytes = separators.stream().mapToInt(key -> key.length).sum();
        ByteBuffer index = ByteBuffer.allocate(BloomFilter.bytesOf(groups)
                + separators.size() * Section.ENTRY_BYTES
                + separatorBytes
                + Checksummed.CHECKSUM_BYTES);
        index.asLongBuffer().put(BloomFilter.build(hashes, hashCount));
        index.position(BloomFilter.bytesOf(groups));
        int separatorEnd = 0;
        for (int block = 0; block < separators.size(); block++) {
            byte[] separator = separators.get(block);
            separatorEnd += separator.length;
            index.putLong(Key.head(separator, 0, separator.length))
                    .putInt(blockEnds.get(block))
                    .putInt(separatorEnd);
        }
        separators.forEach(index::put);
        out.accept(Checksummed.end(index, 0).flip());
        Section.Place place = new Section.Place(
                new Key(separators.getFirst()), blocksAt, indexAt, index.capacity(), groups, separators.size(), rows);
        separators.clear();
        blockEnds.clear();
        hashCount = 0;
        rows = 0;
        return place;
    }
}
