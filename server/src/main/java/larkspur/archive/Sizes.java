package larkspur.archive;

import java.time.Duration;

/**
 * How the archive is cut up and checked. A reader needs none of them. Tests shrink them, so that short runs reach merges and splits.
 *
 * @param batchBytes of rows, after which a file of orders ends
 * @param blockBytes of rows, after which a block of orders ends
 * @param fanOut the entries in a block of an index
 * @param sliceKeys past this many, and at least twice the fan-out, a slice is split. That bounds a merge
 * @param betweenChecks from the end of one reading of all a shard's files to the next. Stores may bill each byte that is read
 * @param saleOrdersASecond a node whose shards take more is in a sale. One of twelve takes 250 at the normal load, and 2,083 in a flash sale
 */
public record Sizes(
        int batchBytes, int blockBytes, int fanOut, int sliceKeys, Duration betweenChecks, int saleOrdersASecond) {
    public static final Sizes PRODUCTION = new Sizes(4 << 20, 16 << 10, 128, 1 << 19, Duration.ofDays(7), 1000);
}
