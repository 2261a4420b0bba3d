package larkspur.simulators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.zip.CRC32C;

/**
 * Finds the blocks that may hold a key, in about five bytes for each row. It keeps too little of a hash to move it to a larger table, so a
 * full table stays as it is, and the next one begins.
 */
final class HashIndex {
    private static final int BLOCK_BITS = 20;
    private static final int BLOCK_MASK = (1 << BLOCK_BITS) - 1;
    private static final int FEWEST_SLOTS = 1 << 12;
    private static final int MOST_SLOTS = 1 << 24;
    private static final int GROWTH = 16;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    /** A slot is zero, or holds some bits of a hash above the distance of a block from {@code base}. It is probed linearly. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Table(int[] slots, int base) {
        int first(long hash) {
            return (int) Math.unsignedMultiplyHigh(hash, slots.length);
        }

        int after(int slot) {
            return (slot + 1) & (slots.length - 1);
        }
    }

    private final List<Table> tables = new ArrayList<>(List.of(new Table(new int[FEWEST_SLOTS], -1)));
    private int slotsTaken;

    /** Blocks come in order. */
    void add(byte[] key, int block) {
        Table table = tables.getLast();
        boolean full = slotsTaken >= table.slots.length / 4 * 3;
        if (full || block - table.base > BLOCK_MASK) {
            table = new Table(new int[Math.min(MOST_SLOTS, table.slots.length * (full ? GROWTH : 1))], block - 1);
            tables.add(table);
            slotsTaken = 0;
        }
        long hash = hash(key);
        int entry = tagOf((int) hash) | (block - table.base);
        int slot = table.first(hash);
        while (table.slots[slot] != 0 && table.slots[slot] != entry) {
            slot = table.after(slot);
        }
        table.slots[slot] = entry;
        slotsTaken++;
    }

    NavigableSet<Integer> blocksOf(byte[] key) {
        long hash = hash(key);
        NavigableSet<Integer> blocks = new TreeSet<>();
        for (Table table : tables) {
            for (int slot = table.first(hash); table.slots[slot] != 0; slot = table.after(slot)) {
                if (tagOf(table.slots[slot]) == tagOf((int) hash)) {
                    blocks.add(table.base + (table.slots[slot] & BLOCK_MASK));
                }
            }
        }
        return blocks;
    }

    private static int tagOf(int bits) {
        return bits & ~BLOCK_MASK;
    }

    /** A slot and a tag take more bits than either hash has. */
    private static long hash(byte[] key) {
        CRC32C crc = new CRC32C();
        crc.update(key);
        long both = crc.getValue() << Integer.SIZE | Integer.toUnsignedLong(Arrays.hashCode(key));
        return both * GOLDEN_RATIO ^ Math.unsignedMultiplyHigh(both, GOLDEN_RATIO);
    }
}
