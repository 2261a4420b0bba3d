package larkspur.platform;

/** How many requests a shard's leader has had, for each half of the shard's buckets. Use it on the loop. */
public final class RequestCounts {
    private long lowerHalf;
    private long upperHalf;
    private long refused;

    public void add(ShardRange range, int bucket) {
        if (bucket < range.middle()) {
            lowerHalf++;
        } else {
            upperHalf++;
        }
    }

    /** One of the requests that were added has been turned away, since the node had no time for it. */
    public void addRefused() {
        refused++;
    }

    public long refused() {
        return refused;
    }

    public long lowerHalf() {
        return lowerHalf;
    }

    public long upperHalf() {
        return upperHalf;
    }
}
