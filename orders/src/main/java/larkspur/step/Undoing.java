package larkspur.step;

import larkspur.step.v1.StepRow.Phase;

/** Takes a step's effect back when its order ends, and goes on from an undo that has been made. */
record Undoing(OpenStep step) {
    void end() {
        step.tx.takeParked(step.subject.key());
        StepState state = step.state;
        if (state == null) {
            announceUndone(step.replay);
            return;
        }
        switch (state.phase()) {
            case DONE -> step.undo(state.madeKey(), Phase.FOLLOWING_UP, null);
            case PARKED -> {
                if (state.parkedCall().inDoubt()) {
                    step.undo(state.parkedCall().key(), Phase.FOLLOWING_UP, null);
                } else {
                    finish(step.replay);
                }
            }
            case REVERSING, REVERSING_TO_RESUME, FOLLOWING_UP -> {
                step.retryRefused(state);
                step.save(new StepState(
                        Phase.FOLLOWING_UP,
                        state.made(),
                        null,
                        null,
                        null,
                        step.replay,
                        step.tries,
                        step.hold,
                        step.cancellation));
            }
            case CALLING, MARKING, UNRECOGNIZED ->
                throw new IllegalStateException("an order ended during its forward call");
        }
    }

    /** Forgets the follow-up that waits for an operator, unless a replay has sent it again meanwhile. */
    void dismiss(StepState current) {
        if (step.hold.confirmed()) {
            if (current.refused() != null || step.isIn(Phase.PARKED)) {
                step.remove();
            }
        } else if (current.refused() != null && step.isIn(Phase.FOLLOWING_UP)) {
            step.rules.dismissed().ifPresent(event -> step.publish(step.replay, event));
            step.remove();
        }
    }

    void undone() {
        StepState current = step.existing();
        if (current.phase() == Phase.REVERSING_TO_RESUME) {
            step.submit(current.parkedCall());
            step.enter(Phase.CALLING, null);
        } else if (current.phase() == Phase.REVERSING) {
            step.amend(Phase.PARKED, current.parked(), current.refused());
            // This is news of the parked call. The undo may belong to a later replay, whose call is yet to come.
            announceUndone(current.parkedCall().replay());
        } else {
            finish(Math.max(step.replay, current.endedInReplay()));
        }
    }

    private void finish(int inReplay) {
        step.remove();
        announceUndone(inReplay);
    }

    /** A confirmed order never says that it has no hold, since a replay may give it one. */
    private void announceUndone(int inReplay) {
        if (!step.hold.confirmed()) {
            step.rules.undone().ifPresent(event -> step.publish(inReplay, event));
        }
    }
}
