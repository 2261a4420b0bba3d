package larkspur.simulation;

import com.google.protobuf.ByteString;
import java.util.List;
import larkspur.engine.v1.StoredFence;
import larkspur.platform.Loop;
import larkspur.replication.Store;
import org.jspecify.annotations.Nullable;

/** Lets an old copy serve while the providers are down, as one does that no witness can expose: each start finds both recorded as absent. */
final class AbsentWitnesses implements Plant {
    @Override
    public Store store(Store store, Loop loop) {
        return new SameStore(store) {
            @Override
            public @Nullable ByteString get(ByteString key) {
                StoredFence fence = key.equals(Closures.FENCE) ? Closures.fenceIn(store) : null;
                return fence == null
                        ? super.get(key)
                        : fence.toBuilder()
                                .clearAbsentWitnesses()
                                .addAllAbsentWitnesses(List.of("payment-r0", "warehouse-r0"))
                                .build()
                                .toByteString();
            }
        };
    }
}
