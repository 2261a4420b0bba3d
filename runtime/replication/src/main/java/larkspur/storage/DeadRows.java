package larkspur.storage;

import java.util.BitSet;
import java.util.List;

/** Estimates what a checkpoint's effects make useless in a database's older files, and notes that in its new file. */
final class DeadRows {
    /** Looking up every replaced row would cost a read of the disk each. So one in this many stands for the small ones. */
    private static final int SAMPLE = 32;

    /** A block that is larger ends with a large row. A few of those can be most of a store, so all are looked up. */
    private static final int LARGE_BLOCK_BYTES = 2 * Block.USUAL_BYTES;

    private final FileSet files;
    private final SortedFileWriter writer;
    private final Block block = new BlockPool().take();

    /** As of the checkpoint's start. A merge that ends meanwhile adds no large row. */
    private final BitSet tablesWithLargeBlocks = new BitSet(Key.TABLES);

    DeadRows(FileSet files, SortedFileWriter writer) {
        this.files = files;
        this.writer = writer;
        for (SortedFile file : files.files()) {
            for (Section section : file.sections) {
                if (section.longestBlock > LARGE_BLOCK_BYTES) {
                    tablesWithLargeBlocks.set(section.table);
                }
            }
        }
    }

    void count(EffectReader effect) {
        if (effect.kind() == Effect.Kind.INSERT) {
            return;
        }
        if (effect.kind() != Effect.Kind.DELETE_RANGE
                && !tablesWithLargeBlocks.get(effect.table())
                && !isSampled(effect.toKey())) {
            return;
        }
        List<SortedFile> newestFirst = files.acquire();
        try {
            if (effect.kind() == Effect.Kind.DELETE_RANGE) {
                Key to = Key.of(effect.value());
                for (SortedFile file : newestFirst) {
                    writer.countHidden(file.rowsBetween(effect.toKey(), to));
                    writer.countDead(file.bytesBetween(effect.toKey(), to));
                }
                writer.countHidden(files.sealed().rowsWithin(effect.toKey(), to));
            } else {
                writer.countDead(bytesUnder(effect.toKey(), newestFirst));
            }
        } finally {
            files.release();
        }
    }

    private static boolean isSampled(Key key) {
        return Math.floorMod(Checksum.of(key.bytes()), SAMPLE) == 0;
    }

    private long bytesUnder(Key key, List<SortedFile> newestFirst) {
        long hash = BloomFilter.hash(key.bytes(), 0, key.bytes().length);
        boolean sampled = isSampled(key);
        for (SortedFile file : newestFirst) {
            int stored = file.blockBytesOf(key, hash);
            boolean large = stored > LARGE_BLOCK_BYTES;
            if (stored > 0 && !large && !sampled) {
                return 0;
            }
            if (stored > 0 && file.find(key, key.head(), hash, block)) {
                return (large ? 1 : SAMPLE) * block.shareOfRow(stored);
            }
        }
        return 0;
    }
}
