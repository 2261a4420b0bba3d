package larkspur.intake.changes;

import com.google.protobuf.ByteString;
import java.util.Optional;
import larkspur.intake.keys.ClientKeys;
import larkspur.intake.orders.Baskets;
import larkspur.intake.orders.ErasedParts;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.recovery.Withholding;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.Refusal;
import larkspur.spi.Bytes;

/** The parts of an order that an erasure removes: the address, the return URL, all metadata, the refunds' reasons, the notes of passes, and the payment token's digest. */
public final class PersonalData {
    private PersonalData() {}

    /** A capture that has failed may be replayed with the order's token, until it is dismissed. */
    public static Optional<Refusal> whyStillNeeded(StoredOrder order) {
        if (Withholding.holdsUp(order.tx(), order.ref())) {
            return Optional.of(Refusal.NOT_RECONCILED);
        }
        OrderState state = order.state();
        boolean unpaid = state.charge == Charge.FAILED && !state.trouble.dismissed();
        return state.isFinished() && !unpaid ? Optional.empty() : Optional.of(Refusal.NOT_ERASABLE);
    }

    public static void erase(StoredOrder order) {
        boolean wasErased = order.state().erased;
        remove(order);
        if (!wasErased) {
            ErasureNotes.ask(order);
        }
    }

    static void remove(StoredOrder order) {
        if (!order.state().erased) {
            order.change(state -> {
                state.erased = true;
                ErasedParts.clearIn(state);
            });
            ClientKeys.forgetContent(order.tx(), order.ref(), order.state().keyDigest);
        } else if (hasLeftovers(Tables.ORDERS.getOrEmpty(order.tx(), order.ref().key()))) {
            // The state never has them, so writing it is enough. The archive tells its copies apart by their versions.
            order.change(state -> state.version++);
        }
    }

    /** Whether an erasure has taken the order. Only {@link #isClean} tells whether that has left nothing. */
    public static boolean isErased(ByteString row) {
        return Bytes.decode(OrderRow.parser(), row).getErased();
    }

    /** Whether an erasure would leave the row as it is. */
    public static boolean isClean(ByteString encoded) {
        OrderRow row = Bytes.decode(OrderRow.parser(), encoded);
        return row.getErased() && !hasLeftovers(row);
    }

    /** An earlier release erases only the fields that it knows, and marks the order as erased all the same. */
    private static boolean hasLeftovers(OrderRow row) {
        return row.getErased() && !erased(row).build().equals(row);
    }

    /** An archived row as {@link #erase} would leave it. A restored shard may read this one, so its version rises too. */
    public static ByteString removedFromRow(ByteString encoded) {
        OrderRow row = Bytes.decode(OrderRow.parser(), encoded);
        OrderRow.Builder erased = erased(row);
        return erased.build().equals(row)
                ? encoded
                : erased.setVersion(row.getVersion() + 1).build().toByteString();
    }

    private static OrderRow.Builder erased(OrderRow row) {
        OrderRow.Builder erased = row.toBuilder()
                .setBasket(Baskets.withoutPersonalData(row.getBasket()))
                .clearRefunds()
                .addAllRefunds(ErasedParts.removedFrom(row.getRefundsList()))
                .setErased(true);
        return row.hasWaits() ? erased.setWaits(ErasedParts.removedFrom(row.getWaits())) : erased;
    }
}
