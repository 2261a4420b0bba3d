package larkspur.step;

import java.util.Objects;
import larkspur.events.CallRequest;
import larkspur.events.Operation;
import larkspur.spi.CallKey;
import larkspur.spi.Prefetchable;
import larkspur.step.Phase.Calling;
import larkspur.step.Phase.Done;
import larkspur.step.Phase.FollowingUp;
import larkspur.step.v1.StepRow.Cancellation;
import org.jspecify.annotations.Nullable;

/**
 * What a step remembers of an order until the order has ended.
 *
 * @param request the forward call's, if it has succeeded and the step may have to make it again
 * @param endedInReplay the replay in which the step heard that the order has ended
 * @param hold only payment's changes
 */
record StepState(
        Phase phase,
        @Nullable CallRequest request,
        int endedInReplay,
        Tries tries,
        Hold hold,
        Cancellation cancellation)
        implements Prefetchable {
    /** An order that meets no trouble has these states in turn, but for payment's request. All orders share them, so they stay in the CPU's cache. */
    private static final StepState CALLING = healthy(new Calling(), Tries.NONE, Hold.NONE);

    private static final StepState DONE = healthy(new Done(CallKey.after(0)), Tries.FIRST, Hold.NONE);
    private static final StepState CAPTURING =
            healthy(new FollowingUp(CallKey.after(0), null), Tries.FIRST, Hold.CONFIRMED);

    /**
     * What decides whether a hold is made again, and what follows then.
     *
     * @param heldInReplay the replay in which the latest hold was made. Each replay may make one
     * @param confirmed the order stands, so it can neither be stuck nor rejected, and a new hold is captured at once
     * @param reversalFailingSince since when the void that a replay waits for has been failing, on the store's elapsed time, or 0
     */
    record Hold(int heldInReplay, boolean confirmed, long reversalFailingSince) {
        static final Hold NONE = new Hold(0, false, 0);
        static final Hold CONFIRMED = new Hold(0, true, 0);

        Hold heldIn(int replay) {
            return replay == heldInReplay ? this : new Hold(replay, confirmed, reversalFailingSince);
        }

        Hold ofConfirmedOrder() {
            return equals(NONE) ? CONFIRMED : new Hold(heldInReplay, true, reversalFailingSince);
        }

        Hold failingSince(long millis) {
            return new Hold(heldInReplay, confirmed, millis);
        }
    }

    /** How many keys each of a step's operations has had. No replay resets them. */
    record Tries(int forward, int undo, int capture) {
        static final Tries NONE = new Tries(0, 0, 0);
        static final Tries FIRST = new Tries(1, 0, 0);

        int of(Operation operation) {
            return switch (operation) {
                case AUTHORIZE, RESERVE, BOOK -> forward;
                case VOID, RELEASE, UNBOOK -> undo;
                case CAPTURE -> capture;
                case CHECK -> 0;
                case REFUND, DISPATCH, RESUME ->
                    throw new IllegalArgumentException("each side call counts its own keys");
            };
        }

        Tries atLeast(Operation operation, int used) {
            int count = Math.max(of(operation), used);
            return switch (operation) {
                case AUTHORIZE, RESERVE, BOOK ->
                    count == 1 && undo == 0 && capture == 0 ? FIRST : new Tries(count, undo, capture);
                case VOID, RELEASE, UNBOOK -> new Tries(forward, count, capture);
                case CAPTURE -> new Tries(forward, undo, count);
                case CHECK -> this;
                case REFUND, DISPATCH, RESUME -> this;
            };
        }
    }

    private static StepState healthy(Phase phase, Tries tries, Hold hold) {
        return new StepState(phase, null, 0, tries, hold, Cancellation.NOT_CANCELLED);
    }

    /** The state of an order that meets no trouble, in a phase of this kind. For a kind that no such order has, it is the first state. */
    static StepState healthyIn(Phase kind, @Nullable CallRequest request) {
        StepState shared = kind instanceof Done ? DONE : kind instanceof FollowingUp ? CAPTURING : CALLING;
        return request == null
                ? shared
                : new StepState(shared.phase, request, 0, shared.tries, shared.hold, shared.cancellation);
    }

    /** Whether its kind of phase and its request say all there is. It may miss a state that was read from a row, which only costs some bytes. */
    @SuppressWarnings("ReferenceEquality")
    boolean isHealthy() {
        StepState shared = healthyIn(phase, null);
        return endedInReplay == 0
                && tries == shared.tries
                && hold == shared.hold
                && cancellation == shared.cancellation
                && Objects.equals(phase, shared.phase);
    }

    /** An equal state that shares with other orders all that it can. */
    StepState shared() {
        return isHealthy() ? healthyIn(phase, request) : this;
    }

    @Override
    public long prefetch() {
        return request == null ? 0 : request.amount();
    }
}
