package larkspur.step;

import larkspur.spi.Call;
import larkspur.spi.CallKey;
import org.jspecify.annotations.Nullable;

/**
 * How far a step has got with an order.
 *
 * <pre>
 * start ─▶ Calling ─▶ Done ─▶ FollowingUp ─▶ gone
 *           ▲   │                  ▲
 *    replay │   ▼ budget spent     │ cancel
 *           Parked ◀─ Reversing ───┘
 * </pre>
 *
 * A replay may also renew a hold, which goes through Reversing to Calling: from Done, or from FollowingUp if the capture found the
 * hold gone.
 */
sealed interface Phase {
    /** The key under which the forward call succeeded, or may have. */
    default @Nullable CallKey made() {
        return null;
    }

    /** The forward call that waits for a replay or an undo. */
    default @Nullable Call next() {
        return null;
    }

    /** A capture or an undo that waits for an operator. It is in doubt if its answer could not be used. */
    default @Nullable Call refused() {
        return null;
    }

    /** The forward call is under way. */
    record Calling() implements Phase {}

    /** The forward call has succeeded. */
    record Done(CallKey made) implements Phase {}

    /** A capture or an undo is under way or has been refused. After it the step forgets the order. */
    record FollowingUp(@Nullable CallKey made, @Nullable Call refused) implements Phase {}

    /** The forward call was given up, and an operator's replay makes the next. A key that it has is one that has been undone. */
    record Parked(@Nullable CallKey made, Call next) implements Phase {
        Parked(Call next) {
            this(null, next);
        }
    }

    /**
     * What the forward call may have made is being undone, before the next is made.
     *
     * @param resumes a replay has asked for that next call already. Otherwise the step is parked after the undo
     */
    record Reversing(
            @Nullable CallKey made, Call next, @Nullable Call refused, boolean resumes) implements Phase {
        Reversing withoutResuming() {
            return new Reversing(made, next, refused, false);
        }
    }

    default Phase withRefused(@Nullable Call followUp) {
        return switch (this) {
            case FollowingUp _ -> new FollowingUp(made(), followUp);
            case Reversing was -> new Reversing(was.made, was.next, followUp, was.resumes);
            case Calling _, Done _, Parked _ -> {
                if (followUp != null) {
                    throw new IllegalStateException("a follow-up was refused in a phase that makes none");
                }
                yield this;
            }
        };
    }
}
