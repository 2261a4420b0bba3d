package larkspur.step;

import java.util.Objects;
import larkspur.events.CallRequest;
import larkspur.events.Operation;
import larkspur.rules.Call;
import larkspur.rules.CallKey;
import larkspur.step.v1.StepRow.Phase;
import org.jspecify.annotations.Nullable;

/**
 * What a step remembers of an order until the order has ended. step.proto describes the phases.
 *
 * @param made in {@code DONE}, the key under which the forward call succeeded
 * @param request in {@code DONE}, the forward call's request, if the step may have to make it again
 * @param parked the forward call that was given up, or that waits for a reversal
 * @param refused a follow-up that waits for an operator. It is in doubt if its answer could not be used
 * @param incarnation the store's, when this step last knew all that had been done for the order
 */
record StepState(
        Phase phase,
        @Nullable CallKey made,
        @Nullable CallRequest request,
        @Nullable Call parked,
        @Nullable Call refused,
        int endedInReplay,
        Tries tries,
        int incarnation) {
    /** How many keys each of a step's operations has had. No replay resets them. */
    record Tries(int forward, int undo, int capture) {
        static final Tries NONE = new Tries(0, 0, 0);

        int of(Operation operation) {
            return switch (operation) {
                case AUTHORIZE, RESERVE, BOOK -> forward;
                case VOID, RELEASE, UNBOOK -> undo;
                case CAPTURE -> capture;
            };
        }

        Tries atLeast(Operation operation, int used) {
            int count = Math.max(of(operation), used);
            return switch (operation) {
                case AUTHORIZE, RESERVE, BOOK -> new Tries(count, undo, capture);
                case VOID, RELEASE, UNBOOK -> new Tries(forward, count, capture);
                case CAPTURE -> new Tries(forward, undo, count);
            };
        }
    }

    Call parkedCall() {
        return Objects.requireNonNull(parked, "the step has parked no call");
    }

    CallKey madeKey() {
        return Objects.requireNonNull(made, "the step has made nothing");
    }
}
