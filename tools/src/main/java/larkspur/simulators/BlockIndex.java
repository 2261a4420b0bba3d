package larkspur.simulators;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedMap;
import larkspur.simulators.Store.Row;
import larkspur.simulators.Store.Table;
import org.jspecify.annotations.Nullable;

/** What a {@link FileStore} keeps in memory: the small tables whole, and the places of the others' rows. Any thread may use it. */
final class BlockIndex {
    /** A capture reads the key of its authorization, which is a few seconds old. In a sale this many blocks cover that time. */
    private static final int BLOCKS_AT_HAND = 8_192;

    private final SequencedMap<Integer, RowBlock> latestWithKeys = new LinkedHashMap<>();
    private final MemoryStore smallTables = new MemoryStore();
    private final HashIndex keys = new HashIndex();
    private final HashIndex orders = new HashIndex();
    private final PositionIndex positions = new PositionIndex();

    /** Where each block starts in the file, and where the next one will. */
    private long[] starts = new long[2];

    /** For each block, the number of the last ledger line before it. */
    private long[] linesBefore = new long[2];

    private int blocks;

    synchronized void add(List<BlockFile.Stored> batch) {
        for (BlockFile.Stored stored : batch) {
            int block = blocks++;
            if (blocks == starts.length) {
                starts = Arrays.copyOf(starts, 2 * blocks);
                linesBefore = Arrays.copyOf(linesBefore, 2 * blocks);
            }
            starts[blocks] = stored.end();
            linesBefore[blocks] = linesBefore[block];
            RowBlock.Cursor row = stored.rows().cursor();
            while (row.next()) {
                switch (row.table()) {
                    case LEDGER ->
                        linesBefore[blocks] = ByteBuffer.wrap(row.key()).getLong();
                    case KEYS -> {
                        keys.add(row.key(), block);
                        latestWithKeys.putIfAbsent(block, stored.rows());
                    }
                    case ORDERS -> orders.add(row.key(), block);
                    case POSITIONS -> positions.add(row.key(), block);
                    case STOCK_LEDGER, STOCK, COUNTERS, TOTALS, CALLERS ->
                        smallTables.put(row.table(), row.key(), row.value());
                }
            }
            if (latestWithKeys.size() > BLOCKS_AT_HAND) {
                latestWithKeys.pollFirstEntry();
            }
        }
    }

    /** Null if the block must be read from the file. */
    synchronized @Nullable RowBlock atHand(int block) {
        return latestWithKeys.get(block);
    }

    synchronized int blocks() {
        return blocks;
    }

    synchronized long startOf(int block) {
        return starts[block];
    }

    /** The first block that may hold this ledger line or a later one. */
    synchronized int blockOfLine(long seq) {
        int low = 0;
        for (int high = blocks; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (linesBefore[middle] < seq) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    synchronized NavigableSet<Integer> blocksOfKey(byte[] key) {
        return keys.blocksOf(key);
    }

    synchronized NavigableSet<Integer> blocksOfOrder(byte[] order) {
        return orders.blocksOf(order);
    }

    synchronized List<PositionIndex.Run> positionsFrom(byte[] key) {
        return positions.runsFrom(key);
    }

    synchronized List<Row> scanSmallTable(Table table, byte[] from, int limit) {
        return smallTables.scan(table, from, limit);
    }
}
