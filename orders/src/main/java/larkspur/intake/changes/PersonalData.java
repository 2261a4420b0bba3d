package larkspur.intake.changes;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import larkspur.events.v1.Refund;
import larkspur.intake.keys.ClientKeys;
import larkspur.intake.orders.Baskets;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.recovery.Withholding;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.Refusal;
import larkspur.intake.waits.Waits;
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
        if (!order.state().erased) {
            remove(order);
            ErasureNotes.ask(order);
        }
    }

    static void remove(StoredOrder order) {
        if (!order.state().erased) {
            order.change(state -> {
                state.erased = true;
                state.refunds = removedFrom(state.refunds);
                state.waits = Waits.withoutNotes(state.waits);
            });
            ClientKeys.forgetContent(order.tx(), order.ref(), order.state().keyDigest);
        }
    }

    public static boolean isErased(ByteString row) {
        return Bytes.decode(OrderRow.parser(), row).getErased();
    }

    /** An archived row as {@link #erase} would leave it. A restored shard may read this one, so its version rises too. */
    public static ByteString removedFromRow(ByteString encoded) {
        OrderRow row = Bytes.decode(OrderRow.parser(), encoded);
        if (row.getErased()) {
            return encoded;
        }
        OrderRow.Builder erased = row.toBuilder()
                .setBasket(Baskets.withoutPersonalData(row.getBasket()))
                .clearRefunds()
                .addAllRefunds(removedFrom(row.getRefundsList()))
                .setErased(true)
                .setVersion(row.getVersion() + 1);
        return (row.hasWaits() ? erased.setWaits(Waits.withoutNotes(row.getWaits())) : erased)
                .build()
                .toByteString();
    }

    public static List<Refund> removedFrom(List<Refund> refunds) {
        return refunds.stream()
                .map(refund -> refund.toBuilder().clearReason().clearMetadata().build())
                .toList();
    }
}
