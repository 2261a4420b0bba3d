package larkspur.platform;

import java.util.stream.IntStream;

/** Which shard owns each bucket, in a cluster that was founded with so many shards and has {@linkplain ShardRange split} them to so many. */
public record ShardMap(int founded, int count) {
    public static ShardMap unsplit(int shards) {
        return new ShardMap(shards, shards);
    }

    public int shardOf(int bucket) {
        int root = Buckets.shardOf(bucket, founded);
        if (count == founded) {
            return root;
        }
        ShardRange range = ShardRange.ofNew(founded, root);
        while (range.nextChild() < count) {
            range = range.lowerHalf().contains(bucket) ? range.lowerHalf() : range.upperHalf();
        }
        return range.shard();
    }

    public ShardRange rangeOf(int shard) {
        ShardRange range = ShardRange.ofNew(founded, shard);
        while (range.nextChild() < count) {
            range = range.lowerHalf();
        }
        return range;
    }

    /** See {@link ShardRange#root}. */
    public int rootOf(int shard) {
        return shard % founded;
    }

    /** The shard whose split makes this one, which must not be a founding one. */
    public int parentOf(int child) {
        return child - founded * Integer.highestOneBit(child / founded);
    }

    public ShardRange nextToSplit() {
        return rangeOf(parentOf(count));
    }

    /** See {@link ShardRange#partOf}. */
    public long smallestPartOf(long whole) {
        return IntStream.range(0, count)
                .mapToLong(shard -> rangeOf(shard).partOf(whole))
                .min()
                .orElseThrow();
    }

    /** With any more, some shard would have no bucket. */
    public int mostShards() {
        return founded * Integer.highestOneBit(Buckets.COUNT / founded);
    }
}
