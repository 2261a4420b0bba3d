package larkspur.intake.changes;

import larkspur.events.Decision;
import larkspur.events.OrderEvent.NoteWanted;
import larkspur.events.OrderEvent.Noted;
import larkspur.events.v1.Note;
import larkspur.intake.feed.Partitioning;
import larkspur.intake.orders.PendingChanges;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.waits.Passes;
import larkspur.intake.waits.SpentBudgets;
import larkspur.intake.waits.Timeouts;

/**
 * The one way in which a {@link Decision} outlasts a restore. Intake commits it as a {@linkplain PendingChanges pending change} and asks for a
 * note, a step has its provider store that, and the answer makes the change take effect. A recovery carries out each change that has a note,
 * and asks again for the others. {@link Refunds} and {@link Shipments} do the same under events of their own, which release 0.5.0 reads.
 */
public final class Notes {
    private Notes() {}

    /** A note may be all that a provider has of an order, so it names what a recovery needs to bring that back. */
    public static Note.Builder about(StoredOrder order) {
        return Note.newBuilder()
                .setKeyDigest(Partitioning.acceptanceOf(order))
                .setTotal(order.state().total)
                .setCurrency(order.currency())
                .setFree(order.state().free);
    }

    public static void ask(StoredOrder order, Decision decision, Note.Builder note) {
        order.publish(new NoteWanted(decision, note.build()));
    }

    /** Where both providers take a note, the second answer finds nothing left to do. */
    public static void taken(StoredOrder order, Noted noted) {
        switch (noted.decision()) {
            case PASSED -> Passes.noted(order, noted.number());
            case RENEWAL -> Timeouts.renewalNoted(order, noted.number());
            case STUCK -> SpentBudgets.answered(order, noted.failed());
            case ERASED -> ErasureNotes.noted(order.tx(), order.ref());
            case CANCELLED, DISMISSED, REFUND, SHIPMENT -> {
                if (order.state().wishes(noted.decision())) {
                    Wishes.carryOut(order);
                }
            }
        }
    }
}
