package larkspur.engine.fence;

import java.util.Optional;
import java.util.random.RandomGenerator;
import larkspur.engine.v1.StoredFence;
import larkspur.platform.ShardMap;
import larkspur.replication.GroupId;
import larkspur.replication.Store;
import larkspur.replication.v1.Fork;
import larkspur.spi.Fence;
import larkspur.spi.Half;

/** The fence of a group between its fork and the entry that divides its rows. The split stays in the fence's row until then. */
public final class ForkedFence {
    private ForkedFence() {}

    /** Present if the group's rows are yet to be divided. */
    public static Optional<Half> undividedHalf(Store store, GroupId id, int foundedShards) {
        int child = store.lastFork().map(Fork::getShard).orElse(0);
        return FenceRow.read(store)
                .filter(row -> row.getSplit().getChildName().startsWith(child + "."))
                .map(_ -> new Half(new ShardMap(foundedShards, child).nextToSplit(), id.shard() == child));
    }

    /**
     * For a term whose first write comes before its {@link GroupFence}. The next leader is not told of a cold start that has committed
     * a write, so that write must hold a new fence, which no region takes if it has heard of a later call.
     */
    public static void noteColdStart(Store store, RandomGenerator random) {
        if (store.isColdStart()) {
            StoredFence stored = FenceRow.read(store).orElseThrow();
            StoredFence row = stored.toBuilder()
                    .setChecked(stored.getChecked() && store.isBirth())
                    .build();
            Fence old = Fence.parse(row.getFence());
            FenceRow.write(store, FenceRow.redrawn(row, old.next(old.timeline(), random), store.lastWrite()));
        }
    }
}
