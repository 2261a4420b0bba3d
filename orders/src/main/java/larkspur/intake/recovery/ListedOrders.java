package larkspur.intake.recovery;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import larkspur.events.OrderRef;
import larkspur.intake.keys.ClientKeys;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.LateEvents;
import larkspur.intake.v1.ListedOrder;
import larkspur.spi.RecoveryRules.ListedCall;
import larkspur.spi.Transaction;

/**
 * Orders that a provider has listed, that are not on the nodes, and that are older than some archived one. Such an order may be archived, or be of
 * another history than the one that was restored. It is withheld until the archive has said which.
 */
public final class ListedOrders {
    private ListedOrders() {}

    /** @param key the digest that the call names, which may be empty */
    static void askArchive(Transaction tx, OrderRef order, ListedCall call, ByteString key) {
        LateEvents.Builder waiting =
                Tables.LATE_EVENTS.getOrEmpty(tx, order.key()).toBuilder().setMayLackChanges(true);
        ListedOrder.Builder listed = waiting.getListedBuilder();
        if (listed.getKeyDigest().isEmpty() && !key.isEmpty()) {
            listed.setTotal(call.amount()).setCurrency(call.currency()).setKeyDigest(key);
        }
        Tables.LATE_EVENTS.put(tx, order.key(), waiting.build());
    }

    static Optional<OrderRef> firstAwaitingArchive(Transaction tx, ByteString prefix) {
        List<OrderRef> first = new ArrayList<>();
        Tables.LATE_EVENTS.scan(
                tx,
                prefix,
                ByteString.EMPTY,
                (order, waiting) -> !(waiting.hasListed() && first.add(new OrderRef(order))));
        return first.stream().findFirst();
    }

    /** Leaves the order's decision until the archive has answered. Returns nothing if it has not been asked. */
    static Optional<ListedOrder> postpone(Transaction tx, OrderRef order) {
        LateEvents.Builder waiting = Tables.LATE_EVENTS.getOrEmpty(tx, order.key()).toBuilder();
        if (!waiting.hasListed()) {
            return Optional.empty();
        }
        waiting.getListedBuilder().setUndecided(true);
        Tables.LATE_EVENTS.put(tx, order.key(), waiting.build());
        return Optional.of(waiting.getListed());
    }

    /**
     * Takes the archive's answer.
     *
     * @param archived whether the shard's slices had the order, which is then on the nodes again
     */
    public static void resolve(Transaction tx, OrderRef ref, ListedOrder listed, boolean archived) {
        ByteString key = listed.getKeyDigest();
        StoredOrder order = StoredOrder.find(tx, ref)
                .orElseGet(() -> OrderRecovery.bringBack(tx, ref, listed.getTotal(), listed.getCurrency(), key));
        if (!key.isEmpty()) {
            if (!archived && ClientKeys.holderOf(tx, ref, key).isEmpty()) {
                ClientKeys.takeBack(tx, ref, key);
            }
            if (ClientKeys.holderOf(tx, ref, key).equals(OptionalLong.of(ref.stamp()))) {
                // So that the key expires once the order has left the nodes.
                order.change(state -> state.keyDigest = key);
            }
        }
        if (!archived || listed.getUndecided()) {
            UndecidedOrders.takeForChanges(tx, ref);
        }
    }
}
