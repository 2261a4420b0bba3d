package larkspur.replication;

/**
 * Names one Raft group, such as {@code orders-3}, which may hold several services' stores. Its text is part of stored keys, so
 * that form never changes.
 */
public record GroupId(String name, int shard) {
    @Override
    public String toString() {
        return name + "-" + shard;
    }
}
