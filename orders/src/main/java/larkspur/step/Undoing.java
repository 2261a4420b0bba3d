package larkspur.step;

import java.util.Set;
import larkspur.events.CallRequest;
import larkspur.events.OrderEvent.RefusalConfirmed;
import larkspur.events.OrderEvent.RefusalQueried;
import larkspur.events.Steps;
import larkspur.events.v1.Reason;
import larkspur.spi.Call;
import larkspur.spi.CallKey;
import larkspur.step.Phase.Calling;
import larkspur.step.Phase.Done;
import larkspur.step.Phase.FollowingUp;
import larkspur.step.Phase.Parked;
import larkspur.step.Phase.Reversing;
import org.jspecify.annotations.Nullable;

/** Takes a step's effect back when its order ends, and goes on from an undo that has been made. */
record Undoing(OpenStep step) {
    void end() {
        step.tx.takeParked(step.subject.key());
        switch (step.phase()) {
            case null -> announceUndone(step.replay, null);
            case Done done -> step.undo(done.made());
            case Parked parked
            when parked.next().inDoubt() -> step.undo(parked.next().key());
            case Parked _ -> finish(step.replay, null);
            // An operator may be dismissing it by now. A cancellation has removed its letter, so it is announced again.
            case FollowingUp(var _, Call refused)
            when refused != null && !refused.inDoubt() ->
                step.announceFollowUpParked(
                        Reason.PROVIDER_REFUSED, refused.operation().word() + " was refused");
            case Reversing _, FollowingUp _ -> {
                step.retryRefused();
                step.enterAtEnd(new FollowingUp(step.existing().phase().made(), null));
            }
            case Calling _ -> throw new IllegalStateException("an order ended during its forward call");
        }
    }

    void confirmRefusal(RefusalQueried query) {
        // A replay that has failed here, and is to be tried again, was sent before the question.
        Set<Integer> replay = Set.of(Steps.replayedKind(step.rules.step()).getNumber());
        if (query.step() == step.rules.step()
                && step.phase() instanceof FollowingUp(var _, Call refused)
                && refused != null
                && !refused.inDoubt()
                && !step.tx.isRetrying(step.subject.key(), replay)) {
            step.publish(step.replay, new RefusalConfirmed(query.step(), query.letter()));
        }
    }

    /** Forgets the follow-up that waits for an operator, unless a replay has sent it again meanwhile. */
    void dismiss(Phase phase) {
        if (step.hold.confirmed()) {
            if (phase.refused() != null || phase instanceof Parked) {
                step.remove();
            }
        } else if (phase.refused() != null && phase instanceof FollowingUp) {
            step.rules.dismissed().ifPresent(event -> step.publish(step.replay, event));
            step.remove();
        }
    }

    void undone(@Nullable CallKey takenBack) {
        if (!(step.phase() instanceof Reversing reversing)) {
            finish(Math.max(step.replay, step.existing().endedInReplay()), takenBack);
        } else if (reversing.resumes()) {
            step.submit(reversing.next());
            step.enter(new Calling());
        } else {
            step.amend(new Parked(reversing.made(), reversing.next()));
            // This is news of the parked call. The undo may belong to a later replay, whose call is yet to come.
            // One that has no card yet is not announced, since the event could cross the shopper's next card.
            if (!CallRequest.in(reversing.next()).paymentToken().isEmpty()
                    || !Challenging.isInteractive(step, reversing.next())) {
                announceUndone(reversing.next().replay(), takenBack);
            }
        }
    }

    private void finish(int inReplay, @Nullable CallKey takenBack) {
        step.remove();
        announceUndone(inReplay, takenBack);
    }

    /** A confirmed order never says that it has no hold, since a replay may give it one. */
    private void announceUndone(int inReplay, @Nullable CallKey takenBack) {
        if (!step.hold.confirmed()) {
            step.rules.undone(takenBack).ifPresent(event -> step.publish(inReplay, event));
        }
    }
}
