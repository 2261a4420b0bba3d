package larkspur.intake.letters;

import larkspur.events.OrderEvent.RefusalConfirmed;
import larkspur.events.OrderEvent.RefusalQueried;
import larkspur.events.v1.Step;
import larkspur.intake.orders.StoredOrder;
import larkspur.platform.Feature;

/**
 * Decides whether the letter of a refused undo may be dismissed. The event that files it may have crossed a replay, which has sent the
 * undo again. So intake asks the step whether the refusal still stands, and the step answers after all that intake sent before. Whatever
 * intake sends later to retry the undo also removes the letter.
 */
public final class RefusedUndos {
    private RefusedUndos() {}

    /** Call it when the step's letter has just been filed or numbered anew. */
    public static void query(StoredOrder order, Step step) {
        if (Feature.CONFIRMED_REFUSALS.isOnAt(order.tx().clusterVersion())) {
            DeadLetters.at(order, step).ifPresent(letter -> {
                DeadLetters.replace(order, letter, letter.row().toBuilder().setUnconfirmed(true));
                order.publish(new RefusalQueried(step, letter.row().getNumber()));
            });
        }
    }

    public static void confirmed(StoredOrder order, RefusalConfirmed answer) {
        DeadLetters.at(order, answer.step())
                .filter(letter -> letter.row().getNumber() == answer.letter())
                .ifPresent(letter -> DeadLetters.replace(
                        order, letter, letter.row().toBuilder().clearUnconfirmed()));
    }

    public static boolean isUnconfirmed(StoredOrder order, Step step) {
        return DeadLetters.at(order, step)
                .filter(letter -> letter.row().getUnconfirmed())
                .isPresent();
    }
}
