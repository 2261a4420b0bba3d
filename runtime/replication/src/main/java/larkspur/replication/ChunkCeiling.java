package larkspur.replication;

/** The largest chunk to send to one reader. A link that takes longer for a chunk than the reader waits would otherwise never deliver one. */
final class ChunkCeiling {
    private static final int LEAST_BYTES = 8 << 10;

    private long bytes = Integer.MAX_VALUE;
    private String lastPath = "";
    private long lastOffset;

    /** A reader that asks for the same place again did not get it. Each chunk that it did get raises the ceiling by a quarter. */
    long at(String path, long offset) {
        boolean again = path.equals(lastPath) && offset == lastOffset;
        lastPath = path;
        lastOffset = offset;
        bytes = again ? LEAST_BYTES : Math.min(bytes + bytes / 4, Integer.MAX_VALUE);
        return bytes;
    }
}
