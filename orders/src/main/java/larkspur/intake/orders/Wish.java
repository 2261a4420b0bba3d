package larkspur.intake.orders;

import java.util.List;
import larkspur.events.Decision;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.v1.OrderRow;
import larkspur.spi.UnreadableException;
import org.jspecify.annotations.Nullable;

/**
 * A decision that has been committed, and that waits for a provider's note.
 *
 * @param steps of a dismissal: those whose dead letters the operator has seen
 * @param reason of a cancellation that nobody asked for
 */
public record Wish(Decision decision, List<Step> steps, Reason reason) {
    public Wish(Decision decision, List<Step> steps) {
        this(decision, steps, Reason.NO_REASON);
    }

    OrderRow.Wish stored() {
        return OrderRow.Wish.newBuilder()
                .setDecision(decision.word())
                .addAllSteps(steps)
                .setReason(reason)
                .build();
    }

    static @Nullable Wish in(OrderRow.Wish stored) {
        if (stored.getDecision().isEmpty()) {
            return null;
        }
        return new Wish(
                Decision.of(stored.getDecision())
                        .orElseThrow(() -> new UnreadableException(
                                "a wish that this version doesn't know: " + stored.getDecision())),
                List.copyOf(stored.getStepsList()),
                stored.getReason());
    }
}
