package larkspur.node;

import larkspur.replication.Limits;

/**
 * Divides the memory that a node may use. The kernel ends a process that takes more without a word, so a node that can't fit refuses to start.
 *
 * @param totalBytes its share of the container's limit, or else of the machine's memory
 */
record NodeMemory(long totalBytes, long heapBytes) {
    /** The launcher allows 384 MiB of buffers, and the JVM takes the rest for its code, threads and collector. */
    private static final long BESIDE_HEAP_BYTES = 640L << 20;

    /** The other parts of what is left are for the kernel, and for its cache of the files. */
    private static final int PARTS_FOR_INDEXES = 4;

    private static final long LEAST_INDEX_BYTES = 16L << 20;

    /** Nodes may share a large machine, and a page that is not cached still comes quickly from the kernel's cache there. */
    private static final long MOST_INDEX_BYTES = 2L << 30;

    /** For requests, log entries and calls, which shrink less than the heap does. */
    private static final long HEAP_BESIDE_ROWS_BYTES = 512L << 20;

    private static final int PARTS_FOR_ROWS = 8;
    private static final long LEAST_ROWS_BYTES = 24L << 20;

    static NodeMemory ofThisProcess() {
        return new NodeMemory(MachineShare.memoryBytes(), Runtime.getRuntime().maxMemory());
    }

    /**
     * The limits for this heap. While the disk is behind, recent rows take four times their allowance: twice that for those that are being
     * written, and as much again for later ones.
     */
    Limits fit(Limits full) {
        long rowsBytes = Math.clamp(
                (heapBytes - HEAP_BESIDE_ROWS_BYTES) / PARTS_FOR_ROWS, LEAST_ROWS_BYTES, full.recentRowsBytes());
        return new Limits(
                full.segmentBytes(),
                full.keptSegments(),
                rowsBytes,
                full.checkpointAge(),
                full.chunkBytes(),
                full.snapshotBytesPerSecond(),
                full.logIsApart());
    }

    /** @throws IllegalArgumentException if the node does not fit */
    long indexBytes() {
        long leastBytes = heapBytes + BESIDE_HEAP_BYTES + PARTS_FOR_INDEXES * LEAST_INDEX_BYTES;
        if (totalBytes < leastBytes) {
            throw new IllegalArgumentException(
                    ("this machine or container has %d MiB of memory, and a node with a heap of %d MiB needs %d."
                                    + " Give it 4 GiB, or at least 1.25, and remove any -Xmx from LARKSPUR_JAVA_OPTS")
                            .formatted(totalBytes >> 20, heapBytes >> 20, leastBytes >> 20));
        }
        return Math.min(MOST_INDEX_BYTES, (totalBytes - heapBytes - BESIDE_HEAP_BYTES) / PARTS_FOR_INDEXES);
    }
}
