package larkspur.storage;

/** What a sorted file's filters hold, and where its blocks end. */
enum Shape {
    /** A replica's own file, which may hold any table. */
    ORDINARY(true, true),
    SEALED_LISTS(false, true),
    SEALED_KEYS(true, false);

    /** From here a sealed block ends with its last prefix, so that a short list lies in one block, and the index's separators are short. */
    private static final int SEALED_BLOCK_BYTES = 6 << 10;

    /** With one more row, the block still fits the room that readers keep. */
    private static final int MOST_SEALED_BLOCK_BYTES = 15 << 9;

    final boolean filtersKeys;
    final boolean filtersPrefixes;

    Shape(boolean filtersKeys, boolean filtersPrefixes) {
        this.filtersKeys = filtersKeys;
        this.filtersPrefixes = filtersPrefixes;
    }

    /** Whether a block of this size ends, whatever follows. */
    boolean isFull(int blockBytes) {
        return blockBytes >= (this == ORDINARY ? Block.USUAL_BYTES : MOST_SEALED_BLOCK_BYTES);
    }

    /** Whether a block of this size ends before a new prefix. */
    boolean isFullEnough(int blockBytes) {
        return blockBytes >= SEALED_BLOCK_BYTES;
    }
}
