package larkspur.engine.transactions;

/** Names one service's store in one shard. The placement says which Raft group holds it. */
public record StoreId(String service, int shard) {
    @Override
    public String toString() {
        return service + "-" + shard;
    }
}
