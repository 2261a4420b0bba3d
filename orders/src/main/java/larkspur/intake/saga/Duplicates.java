package larkspur.intake.saga;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import larkspur.events.Decision;
import larkspur.events.OrderEvent.DuplicateBlocked;
import larkspur.events.OrderRef;
import larkspur.events.v1.Reason;
import larkspur.intake.changes.Wishes;
import larkspur.intake.keys.ClientKeys;
import larkspur.intake.keys.KeyEpochs;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Wish;
import larkspur.intake.v1.Status;
import larkspur.spi.RecoveryRow;

/** What it means that a provider has blocked an order's call for the sake of one that stands. The rules are checked in tests/models/rollback.pml. */
final class Duplicates {
    private Duplicates() {}

    static void blocked(StoredOrder order, DuplicateBlocked news) {
        OrderRef other = OrderRef.parse(order.ref().customer(), news.of()).orElse(null);
        if (other == null) {
            return;
        }
        if (other.equals(order.ref())) {
            closeShard(order, news);
            return;
        }
        Optional<Status> status = StoredOrder.find(order.tx(), other).map(StoredOrder::status);
        if (status.isEmpty() && news.ofThisTimeline() && !mayHaveLeft(order, other)) {
            closeShard(order, news);
            return;
        }
        // One that is not confirmed may yet be undone, and the call is tried again meanwhile.
        boolean mayGiveWay = status.isPresent() && status.get() != Status.CONFIRMED;
        if (!mayGiveWay && order.state().isUndecided()) {
            Wishes.make(order, new Wish(Decision.CANCELLED, List.of(), Reason.DUPLICATE));
        }
    }

    /** Whether the other can be an archived order of this history. Its key is then either dropped, or still its own. */
    private static boolean mayHaveLeft(StoredOrder order, OrderRef other) {
        return other.stamp() <= KeyEpochs.droppedStamp(order.tx())
                || ClientKeys.holderOf(order.tx(), order.ref(), order.state().keyDigest)
                        .equals(OptionalLong.of(other.stamp()));
    }

    private static void closeShard(StoredOrder order, DuplicateBlocked news) {
        if (news.ofThisTimeline()) {
            RecoveryRow.change(order.tx(), row -> row.setResumed(true));
        }
        order.tx()
                .closeShard("a provider has a call of " + news.of()
                        + " that this shard does not know of. Either the nodes were"
                        + " resumed from snapshots of their memory, or the adapter has lost data");
    }
}
