package larkspur.replication;

/** Names one Raft group: one service's store in one shard. */
public record StoreId(String service, int shard) {
    @Override
    public String toString() {
        return service + "-" + shard;
    }
}
