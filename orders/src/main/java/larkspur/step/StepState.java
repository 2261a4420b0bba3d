package larkspur.step;

import java.util.Objects;
import larkspur.events.CallRequest;
import larkspur.events.Operation;
import larkspur.spi.Call;
import larkspur.spi.CallKey;
import larkspur.step.v1.StepRow.Cancellation;
import larkspur.step.v1.StepRow.Phase;
import org.jspecify.annotations.Nullable;

/**
 * What a step remembers of an order until the order has ended. step.proto describes the phases.
 *
 * @param made the key under which the forward call succeeded, or that is being undone
 * @param request in {@code DONE}, the forward call's request, if the step may have to make it again
 * @param parked the forward call that was given up, or that waits for a reversal
 * @param refused a follow-up that waits for an operator. It is in doubt if its answer could not be used
 * @param hold only payment's changes
 */
record StepState(
        Phase phase,
        @Nullable CallKey made,
        @Nullable CallRequest request,
        @Nullable Call parked,
        @Nullable Call refused,
        int endedInReplay,
        Tries tries,
        Hold hold,
        Cancellation cancellation) {
    /**
     * What decides whether a hold is made again, and what follows then.
     *
     * @param heldInReplay the replay in which the latest hold was made. Each replay may make one
     * @param confirmed the order stands, so it can neither be stuck nor rejected, and a new hold is captured at once
     * @param reversalFailingSince since when the void that a replay waits for has been failing, on the store's elapsed time, or 0
     */
    record Hold(int heldInReplay, boolean confirmed, long reversalFailingSince) {
        static final Hold NONE = new Hold(0, false, 0);

        Hold heldIn(int replay) {
            return replay == heldInReplay ? this : new Hold(replay, confirmed, reversalFailingSince);
        }

        Hold ofConfirmedOrder() {
            return new Hold(heldInReplay, true, reversalFailingSince);
        }

        Hold failingSince(long millis) {
            return new Hold(heldInReplay, confirmed, millis);
        }
    }

    /** How many keys each of a step's operations has had. No replay resets them. */
    record Tries(int forward, int undo, int capture) {
        static final Tries NONE = new Tries(0, 0, 0);

        int of(Operation operation) {
            return switch (operation) {
                case AUTHORIZE, RESERVE, BOOK -> forward;
                case VOID, RELEASE, UNBOOK -> undo;
                case CAPTURE -> capture;
                case CHECK -> 0;
                case REFUND -> throw new IllegalArgumentException("each refund counts its own keys");
            };
        }

        Tries atLeast(Operation operation, int used) {
            int count = Math.max(of(operation), used);
            return switch (operation) {
                case AUTHORIZE, RESERVE, BOOK -> new Tries(count, undo, capture);
                case VOID, RELEASE, UNBOOK -> new Tries(forward, count, capture);
                case CAPTURE -> new Tries(forward, undo, count);
                case CHECK -> this;
                case REFUND -> this;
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
