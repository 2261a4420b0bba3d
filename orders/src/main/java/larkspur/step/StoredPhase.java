package larkspur.step;

import static java.util.Objects.requireNonNull;

import larkspur.spi.Call;
import larkspur.spi.CallKey;
import larkspur.spi.UnreadableException;
import larkspur.step.Phase.Calling;
import larkspur.step.Phase.Done;
import larkspur.step.Phase.FollowingUp;
import larkspur.step.Phase.Parked;
import larkspur.step.Phase.Reversing;
import larkspur.step.v1.StepRow;
import org.jspecify.annotations.Nullable;

/** A {@link Phase} as records and rows have it, with the same fields for every kind. */
record StoredPhase(
        StepRow.Phase kind,
        @Nullable CallKey made,
        @Nullable Call next,
        @Nullable Call refused) {
    static StepRow.Phase kindOf(Phase phase) {
        return switch (phase) {
            case Calling _ -> StepRow.Phase.CALLING;
            case Done _ -> StepRow.Phase.DONE;
            case FollowingUp _ -> StepRow.Phase.FOLLOWING_UP;
            case Parked _ -> StepRow.Phase.PARKED;
            case Reversing reversing ->
                reversing.resumes() ? StepRow.Phase.REVERSING_TO_RESUME : StepRow.Phase.REVERSING;
        };
    }

    Phase toPhase() {
        return switch (kind) {
            case CALLING -> new Calling();
            case DONE -> new Done(requireNonNull(made, "a step that is done has no key"));
            case FOLLOWING_UP, MARKING -> new FollowingUp(made, refused);
            case PARKED -> new Parked(made, requireNonNull(next, "a parked step has no call"));
            case REVERSING, REVERSING_TO_RESUME ->
                new Reversing(
                        made,
                        requireNonNull(next, "a reversing step has no call"),
                        refused,
                        kind == StepRow.Phase.REVERSING_TO_RESUME);
            case UNRECOGNIZED -> throw new UnreadableException("a phase that this version doesn't know");
        };
    }
}
