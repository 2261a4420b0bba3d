package larkspur.storage;

import java.io.DataOutput;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Consecutive blocks of a sorted file, all of one table, and their index. The index is a Bloom filter of the rows' keys and
 * prefixes, an entry for each block, and the blocks' separators. A separator is the shortest key that is after all earlier blocks
 * and not after the block's first row. Indexes grow with the store, so they are kept outside the heap, whose size is fixed.
 */
final class Section {
    static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

    // An entry holds the separator's head, and where the block and the separator end.
    static final int ENTRY_BYTES = 16;
    private static final int BLOCK_END = 8;
    private static final int SEPARATOR_END = 12;

    /** What a file's directory says of a section. */
    record Place(Key firstKey, long blocksAt, long indexAt, int indexBytes, int filterGroups, int blocks, int rows) {
        void writeTo(DataOutput out) throws IOException {
            out.writeInt(firstKey.bytes().length);
            out.write(firstKey.bytes());
            out.writeLong(blocksAt);
            out.writeLong(indexAt);
            out.writeInt(indexBytes);
            out.writeInt(filterGroups);
            out.writeInt(blocks);
            out.writeInt(rows);
        }

        static Place read(ByteBuffer in) {
            byte[] key = new byte[in.getInt()];
            in.get(key);
            return new Place(
                    new Key(key), in.getLong(), in.getLong(), in.getInt(), in.getInt(), in.getInt(), in.getInt());
        }
    }

    final Place place;
    final int table;
    private final MemorySegment index;
    private final int filterGroups;
    private final long entriesAt;
    private final long separatorsAt;

    Section(Place place, MemorySegment index) {
        this.place = place;
        this.table = place.firstKey.table();
        this.index = index;
        this.filterGroups = place.filterGroups;
        this.entriesAt = BloomFilter.bytesOf(filterGroups);
        this.separatorsAt = entriesAt + (long) place.blocks * ENTRY_BYTES;
    }

    boolean mayHold(long hash) {
        return BloomFilter.mayHold(index, filterGroups, hash);
    }

    long firstFilterWord(long hash) {
        return BloomFilter.firstWord(index, filterGroups, hash);
    }

    /** The only block that may hold the key. */
    int blockOf(Key key) {
        long head = key.head();
        int low = 0;
        for (int high = place.blocks - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (compareSeparator(middle, head, key) <= 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    boolean mayStartBefore(int block, Key key) {
        return compareSeparator(block, key.head(), key) < 0;
    }

    long startOf(int block) {
        return place.blocksAt + field(block - 1, BLOCK_END);
    }

    int lengthOf(int block) {
        return field(block, BLOCK_END) - field(block - 1, BLOCK_END);
    }

    private int compareSeparator(int block, long head, Key key) {
        long own = index.get(LONG, entriesAt + (long) block * ENTRY_BYTES);
        if (own != head) {
            return Long.compare(own, head);
        }
        int start = field(block - 1, SEPARATOR_END);
        byte[] separator = new byte[field(block, SEPARATOR_END) - start];
        MemorySegment.copy(index, ValueLayout.JAVA_BYTE, separatorsAt + start, separator, 0, separator.length);
        return Arrays.compareUnsigned(separator, key.bytes());
    }

    private int field(int block, int field) {
        return block < 0 ? 0 : index.get(INT, entriesAt + (long) block * ENTRY_BYTES + field);
    }
}
