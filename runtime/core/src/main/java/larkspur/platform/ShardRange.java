package larkspur.platform;

/**
 * The buckets that a shard owns. A split halves them: the shard keeps the lower half, and its child takes the upper. Shards split in the
 * order of their numbers, as in linear hashing, so a child's number alone tells its parent and its first range.
 *
 * @param founded the number of shards that the cluster was founded with
 * @param depth how often the range of a founding shard has been halved to give this one
 * @param end the bucket after the last
 */
public record ShardRange(int founded, int shard, int depth, int first, int end) {
    /** The range that a shard begins with. */
    public static ShardRange ofNew(int founded, int shard) {
        if (shard < founded) {
            return new ShardRange(
                    founded, shard, 0, Buckets.firstOf(shard, founded), Buckets.firstOf(shard + 1, founded));
        }
        return new ShardMap(founded, shard).nextToSplit().upperHalf();
    }

    public boolean contains(int bucket) {
        return first <= bucket && bucket < end;
    }

    public int size() {
        return end - first;
    }

    /** The founding shard that it descends from, which may be itself. */
    public int root() {
        return shard % founded;
    }

    /** The number of the shard that its next split makes. */
    public int nextChild() {
        return shard + (founded << depth);
    }

    public ShardRange lowerHalf() {
        return new ShardRange(founded, shard, depth + 1, first, middle());
    }

    public ShardRange upperHalf() {
        return new ShardRange(founded, nextChild(), depth + 1, middle(), end);
    }

    /** This shard's part of something that the cluster's shards divide among them. The parts add up to the whole. */
    public long partOf(long whole) {
        long part = whole / founded + (root() < whole % founded ? 1 : 0);
        for (int split = 0; split < depth; split++) {
            boolean tookUpperHalf = ((shard / founded) >> split & 1) == 1;
            part = tookUpperHalf ? part / 2 : part - part / 2;
        }
        return part;
    }

    int middle() {
        return (first + end) / 2;
    }
}
