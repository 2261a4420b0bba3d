package larkspur.backup;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import larkspur.engine.Saga;
import larkspur.engine.fence.GroupFence;
import larkspur.replication.GroupId;
import larkspur.replication.Store;

/** A group during one of this node's terms as its leader. Its store must not be used once the term is over. */
public record LedGroup(GroupId id, Store store, GroupFence fence, BooleanSupplier isCurrent) {
    /** Call it once the saga has begun to lead the group. Each term has a fence object of its own. */
    public static LedGroup of(Saga saga, GroupId id, Store store) {
        Optional<GroupFence> fence = saga.fenceOf(id);
        return new LedGroup(
                id, store, fence.orElseThrow(), () -> saga.fenceOf(id).equals(fence));
    }
}
