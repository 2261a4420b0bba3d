package larkspur.intake.waits;

import java.util.Comparator;
import java.util.List;
import larkspur.events.Decision;
import larkspur.intake.orders.ErasedParts;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.recovery.Ledger;
import larkspur.intake.v1.Amendment;
import larkspur.intake.v1.Pass;
import larkspur.intake.v1.WaitList;
import larkspur.spi.Bytes;

/** Brings an order's amendment in line with the notes of its passes. */
final class RecoveredAmendments {
    /** The ids of real addresses are odd. */
    private static final long UNKNOWN_ADDRESS = 2;

    private RecoveredAmendments() {}

    /** It needs neither the order's basket nor its waits, since a booked order that has lost them is still charged the amended total. */
    static void take(StoredOrder order, Ledger ledger) {
        WaitList stored = order.state().waits;
        Amendment noted = ledger.notes(Decision.PASSED).stream()
                .map(note -> Bytes.decode(Pass.parser(), note.getMemo()).getAmendment())
                .max(Comparator.comparingInt(Amendment::getReceiptsCount))
                .orElse(Amendment.getDefaultInstance());
        if (noted.getReceiptsCount() > stored.getAmendment().getReceiptsCount()) {
            Amendment whole = withKnownAddress(noted, List.of(stored.getPendingAmendment(), stored.getAmendment()));
            order.change(state -> Amendments.putIntoEffect(state, whole));
        }
        Amendment pending = stored.getPendingAmendment();
        if (stored.hasPendingAmendment()
                && (noted.getReceiptsCount() >= pending.getReceiptsCount()
                        || ledger.note(Decision.PASSED, pending.getPlace()).isPresent())) {
            dropPending(order, ledger, pending.getPlace());
        }
    }

    /**
     * A total that payment shows to be lower than the order's comes from an amendment whose note a restored adapter has lost. Its lines and
     * address are unknown. So the order keeps no address, and no goods are booked from what it has.
     *
     * @param suspected such an amendment may have been lost even if the total is the same
     */
    static void takeUnnoted(StoredOrder order, Ledger ledger, boolean suspected) {
        OrderState stored = order.state();
        long total = Math.min(stored.total, ledger.lowestTotal().orElse(stored.total));
        if (suspected || total < stored.total) {
            Amendment.Builder known = stored.waits.hasAmendment()
                    ? stored.waits.getAmendment().toBuilder()
                    : Amendment.newBuilder().setOriginalTotal(stored.total);
            Amendment lost = known.addReceipts(Amendment.Receipt.getDefaultInstance())
                    .setTotal(total)
                    .setAddressId(UNKNOWN_ADDRESS)
                    .clearShipTo()
                    .build();
            order.change(state -> Amendments.putIntoEffect(state, lost));
        }
    }

    /** The notes have either carried it out, or show that the cluster had dropped it. Its pass must not go on without it. */
    private static void dropPending(StoredOrder order, Ledger ledger, int place) {
        WaitList.Builder list = order.state().waits.toBuilder().clearPendingAmendment();
        if (ledger.note(Decision.PASSED, place).isEmpty()) {
            list.getWaitsBuilder(place).clearAwaitsNote().clearEnd();
        }
        order.change(state -> state.waits = list.build());
    }

    private static Amendment withKnownAddress(Amendment noted, List<Amendment> copies) {
        for (Amendment copy : copies) {
            if (ErasedParts.removedFrom(copy).equals(noted)) {
                return copy;
            }
            if (copy.hasShipTo() && copy.getAddressId() == noted.getAddressId()) {
                return noted.toBuilder().setShipTo(copy.getShipTo()).build();
            }
        }
        return noted;
    }
}
