package larkspur.platform;

/** How many requests a shard's leader has had in its term, for each half of the shard's buckets. Use it on the loop. */
public final class RequestCounts {
    private long lowerHalf;
    private long upperHalf;

    public void add(ShardRange range, int bucket) {
        if (bucket < range.middle()) {
            lowerHalf++;
        } else {
            upperHalf++;
        }
    }

    public long lowerHalf() {
        return lowerHalf;
    }

    public long upperHalf() {
        return upperHalf;
    }
}
